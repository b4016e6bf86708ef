# Bug 1321: ten checks have become laxer, or fail by chance

**Open.** Separate reviews of the changed tests found these. None is a fault of the product, but each could hide one.

| check | what it no longer checks, or how it fails | found in |
|---|---|---|
| the workload `together` | It kills one gateway fewer, and none in its power cuts. Guardian 1 stops cheating 36 s before it is replaced. | [a review](../review-of-the-last-changes.md#the-changed-tests) |
| simulated changes of size | Since a seed failed, they may replace a silent cheat, and have 120 s for each step. | the same |
| the history's checker in Rust | It takes a refusal with f+1 signers, and any roster's signature at any time. | the same, and [another](../review-of-the-handover.md) |
| the mirror's tests | Two got `unpinned` at a load of 450, while ordering stalled. None has a cheat, pruning or load. | [the mirror](../mirror.md) |
| the simulator | Its members retry `UnattestedDeposit` after any amendment. It excuses a double vote after any unnoticed rollback. Only 400 of 5,000 seeds ran for 0.5. | [a review](../review-of-the-handover.md), [bug 4](bug-04-missed-rollback.md) |
| the model of a start, and the probe | The model does not check that true folders return after copies have run. The probe reboots them, where it killed them. | [a review](../tests-changed-by-the-redesigns.md) |
| ordering's cheats | Lanes may grow to 64 MiB, but cheats meet only windows of 8. `wide_lanes` runs at 60 ms for 40. | the same, and [another](../review-of-the-new-pipeline.md) |
| `many.rs`, and the store | One test does not check that the payee has its 150, and one finds no finished wage. None gives up an `advance` halfway. | [two](../review-of-the-bank-and-upgrades.md) [reviews](../review-of-the-faster-mint.md) |
| the package | No test reads `gateway.toml` or `web-wallet.toml`. The units never ran under systemd, nor the release workflow at all. | [a review](../review-of-the-last-changes.md#the-changed-tests) |
| the probe and the campaigns | On a busy machine `old_disks`, `mixtures`, `stuffing_leader`, `pruning_past_cheats`, `rollbacks` and the rule on `/ready` fail. An assertion of `lost_history` is too narrow. | [the runs](../runs/promise-checks.md) |

The benchmark has a fault of its own, beside [one that is mended](bug-1400-strangers-take-all-files.md). Its operators run `amend propose` once and ignore its status, so one refusal leaves a seat empty.

**No test** is expected to fail for these. The cure for each is a stricter test.
