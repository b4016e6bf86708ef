# Merging the late work

[Work on `c2d3a44`](refused-work.md) had key rotation, the shop, payrolls, packages and a faster core. `1de76c81` had meanwhile got 430 commits of fixes.
Of 859 files, 168 conflicted and 129 more were changed by both and merged silently.

## One merge, or a port of each feature

We merged once, committed the conflict markers, and resolved them one folder at a time from the bottom of the crate graph. So the commits from `7435e27e` until the workspace compiles do not build: skip them in a bisection.
A port of each feature would have kept every commit whole. But the work was one squashed commit, and rotation runs through nearly every crate.

## What git did not show

The late work took `c2d3a44` for unreleased, and changed formats without new versions.

| what | would have happened | now |
|---|---|---|
| Rotations were a new field of the trailer's section 3. | No checkpoint with a ballot or an amendment would have opened. | They have section 5. |
| `PEER_VERSION` stayed 3. | Old and new guardians would have misread each other's reports. | It is 4. |
| The wallet's tables changed at version 6. | No released wallet would have had them. | A migration from 9 to 10, and of the web wallet's records from 3 to 4. |
| `Federation::rely_on` swapped the amendments, and the list of keysets only grew. | After a restart that lost a rotation, its notes would have been taken as genuine, and a ledger's new keyset would have been unknown. | It adds and hides keysets. Work that has begun still finds a hidden one, so nothing panics. |
| `parse_amount` was rewritten. | `1.250` would have been refused with three decimals, as in [251](bug-251-amounts-with-three-decimals.md). | It passes both sides' cases. |

## What stayed out

The first two patches apply to `c2d3a44`.

| what | why | where |
|---|---|---|
| The gateways' one rule for the limit, balancing, and the pacing of lanes | `thin_links` failed with it, at 2,540 ms for 2,000. It is to be run against a rival design. The figure of 34,100 a second needs it. | [one-rule-for-the-limit.patch](one-rule-for-the-limit.patch) |
| The tool that draws the figures from reports | Its reports are of code that was never released. | [figures-from-reports.patch](figures-from-reports.patch) |
| Replacing a guardian | It is not whole. | [replacing-a-guardian.patch](replacing-a-guardian.patch), on top of `c3c8d428` |
| `give_back_freed_memory` | `33119515` had tried it, and it cost service. | `c3c8d428` |
| Renaming `_ms` metrics to `_seconds` | It breaks operators' queries. | `c3c8d428` |
| `cargo package`, and a symbolic link to the web wallet | The build scripts read sibling crates, and a copy in place of the link would have served a stale wallet. | `c3c8d428` |
