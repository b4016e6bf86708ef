# Work that did not land

[refused-work.patch.xz](refused-work.patch.xz) applies to `c2d3a44`, with `xz -dc refused-work.patch.xz | git apply`. It changes 846 files, and its own journal entries are in it.
CI refused it twice, by chance: bugs [330](bug-330-id-in-an-invite.md) and [331](bug-331-acknowledged-out-of-turn.md). Correctness came next, so its features and speed work stayed out.

## What it holds

- **Features:** key rotation, changing and paying out fees, `harbormint shop`, `wallet pay-many` and `--key`, `recover convert` for data folders of `4fccf01`, a Debian package, one set of HTTP options for all servers, and an unfinished replacement of a guardian.
- **Speed work:** curve code for AVX2, one rule for the gateways' limit, pacing of lanes, and faster catching up. Its ramps reached 34,100 reissues a second, and 29,500 with two dead.

## What is known to be worse in it

- `thin_links` had passed, and failed with a p99 of 2,540 ms for 2,000. The gateways' new limit is suspected.
- With a billion notes and a cold cache, the p99 was 1,211 ms, where it had been 683.
- 15,000 a second on one machine failed in three runs of three.
- Its wallets cannot check or restore behind a gateway of `977a911`, and get no notes from that release's guardians.
- One fault test is narrower: `four_untouched_folders_and_two_that_ran_beside_the_restored_lead_back` clears a run file.
- Its constants grew from about 660 to 1,070.

## Bugs of `c2d3a44` that its journal names

| bug | where it is now |
|---|---|
| Two guardians that were behind asked each other | [332](bug-332-asking-each-other.md), with its fix |
| The panic in the workers' queue had no test | [333](bug-333-empty-job.md), with its test |
