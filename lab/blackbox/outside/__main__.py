"""The command line. Status 1 means that a promise was broken."""

import argparse
import sys
import tempfile
from pathlib import Path

from . import probe, record
from .digest import digest, processes
from .judge import judge, report


def main():
    parser = argparse.ArgumentParser(prog="python -m outside")
    commands = parser.add_subparsers(required=True)

    def command(run, *, samples=False):
        options = commands.add_parser(run.__name__.strip("_"), help=run.__doc__)
        options.set_defaults(run=run)
        if run is not _judge:
            options.add_argument("folder", type=Path, help="what `bench --record` was given")
        if samples:
            sampled = "verify the witnesses, notes and outputs of one request in N"
            options.add_argument("--sample", type=int, default=1, metavar="N", help=sampled)
        return options

    command(_check, samples=True)
    command(_digest, samples=True).add_argument("into", type=Path)
    command(_judge).add_argument("digests", type=Path, nargs="+")
    command(_watch)
    command(_revisit)
    command(_visit)
    options = vars(parser.parse_args())
    options.pop("run")(**options)


def _check(folder: Path, sample: int):
    """Digest and judge a record that is all on this machine."""
    with tempfile.TemporaryDirectory() as scratch:
        _digest(folder, Path(scratch, "digest"), sample)
        _judge([Path(scratch, "digest")])


def _digest(folder: Path, into: Path, sample: int):
    """Boil this machine's part of a record down to one file."""
    with processes(per_core=1) as pool:
        digest(folder, into, sample, pool)


def _judge(digests: list[Path]):
    """Hold the digests of all parts against the promises."""
    verdicts, figures = judge(digests)
    print(report(verdicts, figures))
    is_broken = any(verdict.breaches for verdict in verdicts)
    print("\nBROKEN" if is_broken else "\nNo promise was broken.")
    sys.exit(is_broken)


def _watch(folder: Path):
    """During a run, record the guardians' reports and checkpoints, until standard input ends."""
    with probe.watching(folder):
        sys.stdin.read()


def _revisit(folder: Path):
    """After a run, ask the mint again about the requests in this machine's part."""
    # Half of its time goes on waiting for the mint.
    with processes(per_core=2) as pool:
        for part in record.parts(folder):
            probe.revisit(part, pool)


def _visit(folder: Path):
    """Once all generators are done, be a member and a thief, and copy the reserve's journal."""
    probe.visit(record.parts(folder)[0])


if __name__ == "__main__":
    main()
