"""Ages a new mint through its operators' commands, for `OLD_MINT=1`. See README.md.

The mint is founded under a second loopback address, which forwards to the rig's ports. Newcomers
take the folders and ports of those who leave. So the aged mint fits the rig as a new one does.
Each part gets a copy. The ports are in the ledger, so each part needs a network of its own."""

import asyncio
import fcntl
import os
import pickle
import shutil
import subprocess
import threading
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

from amendment_scenes import amend
from bank_scenes import adopt
from era_scenes import reading
from recovery_scenes import approve
from request_scenes import decode
from rig import GATEWAYS, RESERVE, Rig, local
from stage import EVERYONE, Stage
from verdict import Verdict
from wallet_scenes import Wallet, joined
from wire import H, Key, N, Note, Reader, T, get_json, http, idle, now, u32, vec

FIRST_HOST = "127.0.0.2"
ANNOUNCE, RETIRE = 6, 8
SAVINGS = 6_000
# The parts that are about a ceremony, or the start that follows it.
NEED_A_NEW_MINT = {"first_start_empty", "power_cut_after_setup", "power_cut_in_setup"}
INHERITED = (
    "file",
    "mint",
    "homes",
    "ports",
    "keys",
    "invite",
    "join_numbers",
    "is_old",
    "killed_founders",
)


async def forward(
    rig: Rig, port: int, is_open: Callable[[], bool] = lambda: True
) -> asyncio.Server:
    async def pump(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        while chunk := await source.read(1 << 18):
            sink.write(chunk)
            await sink.drain()

    async def accept(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if not is_open():
            return writer.close()
        moved = port == RESERVE and rig.flags.get("reserve", {}).get("--listen")
        try:
            far_reader, far_writer = await asyncio.open_connection(
                *(moved or local(port)).split(":")
            )
        except OSError:
            return writer.close()
        await rig.both_ways(
            (writer, far_writer), pump(reader, far_writer), pump(far_reader, writer)
        )

    return await asyncio.start_server(accept, FIRST_HOST, port)


class Years:
    """The steps. Until `renumber`, a guardian goes by the number of the founder whose folder it
    has."""

    def __init__(self, s: Stage) -> None:
        self.s, self.rig, self.mint = s, s.rig, s.mint
        self.names = [it["name"] for it in s.mint.guardians]
        self.seated, self.links, self.rosters = list(EVERYONE), list[bytes](), 0
        self.first_addresses: list[asyncio.Server] = []

    async def wait(self, what: str, holds: Callable[[], Awaitable[Any]]) -> Any:
        held = await self.s.until(holds, 180)
        assert held, f"the mint did not age: it waited in vain until {what}"
        return held

    async def all_are_ready(self) -> None:
        stuck = {g: self.rig.last_words(g) for g in await self.rig.unready(self.seated, 180)}
        assert not stuck, f"the mint did not age: {stuck}"

    async def count(self, kind: int | None = None) -> int:
        """How many links begin with such a change. It is that of the slowest guardian."""

        async def have(number: int) -> bytes:
            ports = [self.rig.ports[g] + 2 for g in self.seated]
            answers = [await http(port, f"/amendments/{number}") for port in ports]
            return bytes(answers[0][1]) * all(it[0] == 200 for it in answers)

        while link := await have(len(self.links) + 1):
            self.links.append(link)
        return sum(kind in (None, link[36]) for link in self.links)

    async def enact(self, *options: object, until: int | None = None) -> None:
        """t operators amend the mint. Waits for the next link, or the next of the kind `until`."""
        before, operators = await self.count(until), self.s.random.sample(self.seated, T)
        proposals = (amend(self.s, g, "propose", *options) for g in operators)
        for code, said in await asyncio.gather(*proposals):
            assert code == 0, said

        async def has_come() -> bool:
            return await self.count(until) > before

        await self.wait(f"{options[0]} had ended", has_come)

    def dismiss(self) -> int:
        """A guardian goes without a word, and destroys its files."""
        self.seated.remove(g := self.s.random.choice(self.seated))
        self.rig.reboot(g)
        for path in Path(self.rig.homes[g]).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        return int(g)

    async def seat(self, g: int, *replaced: str) -> None:
        rig, home, name = self.rig, self.rig.homes[g], f"newcomer{self.rosters}"
        words = ["setup", "join", rig.invite, "--no-serve", f"--run={rig.run_folder(g)}"]
        words += [f"--name={name}", f"--address={rig.host}:{rig.ports[g]}"]
        words += [f"--keys={home}/guardian.keys", f"--data={rig.data(g)}"]
        with open(f"{rig.folder}/{g}.log", "a") as log:
            join = await asyncio.create_subprocess_exec(
                rig.binary, *words, *(f"--replace={it}" for it in replaced), stdout=-1, stderr=log
            )
        assert join.stdout
        code = (await join.stdout.readline()).decode().strip()
        change = ["--replace-guardian", *replaced, "--with"] if replaced else ["--add-guardian"]

        async def start() -> None:
            assert await join.wait() == 0, rig.last_words(g)
            rig.start(g)

        await asyncio.gather(self.enact(*change, code, until=ANNOUNCE), start())
        self.seated.append(g)
        self.names[g], self.rosters = name, self.rosters + 1
        self.mint.era += 1
        # The scenes that forge a guardian's word need its seed, which is somewhere in its key file.
        file, identity = Path(f"{home}/guardian.keys").read_bytes(), decode(code)[:32]
        keys = (Key(file[at : at + 32]) for at in range(len(file) - 31))
        rig.keys[g] = next(it for it in keys if it.public == identity)

    async def replace_a_guardian(self) -> None:
        await self.seat(g := self.dismiss(), self.names[g])

    async def remove_and_add_a_guardian(self) -> None:
        g = self.dismiss()
        await self.enact("--remove-guardian", self.names[g], until=ANNOUNCE)
        self.rosters += 1
        self.mint.era += 1
        await self.all_are_ready()
        await self.seat(g)
        self.rig.join_numbers[g] = N
        self.mint.domain = H("resized", self.mint.id, u32(self.rosters))

    async def move_everything(self) -> None:
        old, self.rig.host = self.rig.host, "127.0.0.1"
        for g in self.seated:
            await self.enact(
                "--move-guardian", self.names[g], "--address", local(self.rig.ports[g])
            )
        await self.enact(
            f"--reserve-url=http://{local(RESERVE)}",
            f"--add-gateway=http://{local(GATEWAYS[0])}",
            f"--remove-gateway=http://{old}:{GATEWAYS[0]}",
        )
        for server in self.first_addresses:
            server.close()

    async def rotate(self, fee: int = 0) -> None:
        await self.enact("--note-fee", fee, "--notice=3s", "--overlap=0s", until=RETIRE)

    async def restart(self, *seal: object) -> None:
        for words in (seal or ("seal", 0), ("restart", 0)):
            assert await approve(self.s, self.s.random.sample(self.seated, T), *words), words
        self.mint.era += 1
        await self.all_are_ready()

    async def replace_the_reserve(self) -> None:
        rig, links = self.rig, await self.count()
        rig.kill("reserve")
        for path in Path(f"{rig.folder}/reserve").iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        key = rig.command("reserve", "--data", "reserve", "--print-identity")
        rig.flags["reserve"] = {"--take-over": True}
        rig.start("reserve")
        del rig.flags["reserve"]
        await self.restart("replace-reserve", f"{key},http://{rig.host}:{RESERVE}")
        self.mint.reserve = bytes.fromhex(key)

        async def is_told() -> bool:
            return await self.count() > links

        await self.wait("an amendment named the new reserve", is_told)
        await adopt(self.s)

    async def redeem(self, wallet: Wallet, amount: int) -> None:
        async def has_ended() -> bool:
            return bool((await wallet("check"))["exit"] == 0)

        await self.wait("a wallet had caught up", has_ended)
        assert (answer := await wallet("redeem", amount))["exit"] in (0, 3), answer
        await self.wait("a redemption had ended", has_ended)

        async def is_paid() -> bool:
            books = [await get_json(self.rig.ports[g] + 2, "/status") for g in self.seated]
            return all(it and not it["unpaid"] for it in books)

        await self.wait("every payout was made", is_paid)

    async def note_the_books(self) -> None:
        """The checker of a group's record goes on from these."""
        mint, nonce = self.mint, os.urandom(32).hex()
        r = Reader((await http(self.rig.ports[0] + 2, f"/report/{nonce}"))[1])
        mint.position, _, mint.redeemed, _, mint.credits = map(r.int, (8, 16, 16, 40, 8))
        mint.settled = r.take(32)
        _, by = await reading(self.s, 0, Note(0, bytes(32), b"", b""))
        assert by.position == mint.position, "the ledger is not at rest"
        mint.head = by.head
        mint.epoch = (await get_json(self.rig.ports[0] + 2, "/status"))["epoch"]
        mint.journal_length = (await get_json(RESERVE, "/journal?after=0"))["statement"]["length"]

    def renumber(self, fee: int) -> None:
        """Gives the rig and the members the mint as it is now. It ends with a rotation."""
        rig, mint = self.rig, self.mint
        seats = sorted(EVERYONE, key=lambda g: rig.keys[g].public)
        for table in (rig.homes, rig.ports, rig.keys, rig.join_numbers, self.names):
            table[:N] = [table[g] for g in seats]
        mint.ids = [it.public for it in rig.keys]
        mint.joined = [g for g in EVERYONE if self.names[g].startswith("newcomer")]
        mint.guardians = [
            {"name": name, "peer_address": local(port)}
            for name, port in zip(self.names, rig.ports, strict=False)
        ]
        r = Reader(next(it[37:] for it in reversed(self.links) if it[36] == ANNOUNCE))
        r.take(1)
        mint.keys = [[*shares, key] for key, shares in r.vec(lambda: (r.take(96), r.rows(96)))]
        mint.keyset, mint.fee = H("keyset", r.data[: r.at])[:8], fee
        mint.links, mint.last_link = len(self.links), H("amendment", self.links[-1][: 37 + 8])


async def age(rig: Rig, fee: int, epochs: dict[str, int]) -> None:
    """Leaves the mint with no notes, and with every payout made."""
    rig.host, rig.is_old = FIRST_HOST, True
    rig.found(0, epochs)
    began, years = now(), Years(s := Stage(rig, 0, ok := Verdict()))
    first_urls = [await forward(rig, port) for port in (RESERVE, GATEWAYS[0])]
    years.first_addresses = [await forward(rig, it + k) for it in rig.ports[:N] for k in range(3)]
    await rig.open()
    spender, sleeper = await asyncio.gather(*(joined(s, it, SAVINGS) for it in "ab"))

    steps = [years.remove_and_add_a_guardian, years.replace_a_guardian, years.move_everything]
    steps += [years.rotate, years.replace_the_reserve, years.restart]
    for step in rig.random.sample(steps, len(steps)):
        await years.redeem(spender, SAVINGS // len(steps))
        await step()
        await years.all_are_ready()
        print(f"   aged by {step.__name__}, after {now() - began:.0f} s", flush=True)
    await years.redeem(sleeper, SAVINGS)
    await years.rotate(fee)
    code, said = await s.run_command("audit", rig.invite)
    assert code == 0 and ok.passed() and not rig.exits, (said, ok.broken, rig.exits)
    _, said = await s.run_command("setup", "invite", f"--gateway=http://{local(GATEWAYS[0])}")
    rig.invite = said.strip()
    # `proof verify` and `proof show` look for this beside their files.
    Path(rig.folder, "amendments").write_bytes(vec(years.links))
    years.renumber(fee)
    await years.note_the_books()
    for server in first_urls:
        server.close()
    print(f"   aged in {now() - began:.0f} s", flush=True)


async def make(rig: Rig, folder: Path, seed: int, fee: int, epochs: dict[str, int]) -> None:
    folder.mkdir()
    first = Rig(rig.binary, str(folder), f"{seed}/{folder.name}", lambda *_: None, relayed=False)
    first.terms = rig.terms
    try:
        await age(first, fee, epochs)
        first.supervisor.cancel()
    finally:
        first.kill(*list(first.running))
        shutil.rmtree(first.run_files)
        idle.clear()
    first.homes = [os.path.basename(it) for it in first.homes]
    (folder / "rig").write_bytes(pickle.dumps({it: getattr(first, it) for it in INHERITED}))


def confirm_the_copy(rig: Rig) -> None:
    rig.command("reserve", "confirm", "--data=reserve")
    for g in EVERYONE:
        options = [f"--keys={rig.homes[g]}/guardian.keys", f"--data={rig.data(g)}"]
        rig.command("guardian", "--confirm-copy", f"--run={rig.run_folder(g)}", *options)


async def take_copy(rig: Rig, seed: int, fee: int, epochs: dict[str, int]) -> None:
    """In place of `Rig.found`. The first part of a run that needs these terms ages the mint."""
    subprocess.run("PATH=$PATH:/usr/sbin:/sbin ip link set lo up", shell=True, check=True)
    name = "-".join(map(str, ["old-mint", fee, *epochs.values(), *rig.terms[1::2]]))
    original = Path(rig.folder).with_name(name)
    with open(f"{original}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not original.exists():
            await make(rig, original, seed, fee, epochs)
    assert (original / "rig").exists(), f"the mint in {name} did not age"
    vars(rig).update(pickle.loads((original / "rig").read_bytes()))
    rig.homes, rig.bad_key = [f"{rig.folder}/{it}" for it in rig.homes], rig.keys[rig.bad]
    others = shutil.ignore_patterns("rig", "*.log", "*.record", "wallet-*", "damaged-*")
    shutil.copytree(original, rig.folder, ignore=others, dirs_exist_ok=True)
    rig.before_opening = lambda: confirm_the_copy(rig)
    # The guides say to keep one old URL alive. That is the reserve's, or else the guardians'.
    # They get a thread, since the part's members may keep its own loop busy.
    threading.Thread(target=(loop := asyncio.new_event_loop()).run_forever, daemon=True).start()
    pages = [forward(rig, it + 2, lambda: "reserve" not in rig.running) for it in rig.ports[:N]]
    for server in [forward(rig, RESERVE), *pages]:
        asyncio.run_coroutine_threadsafe(server, loop).result()
