# Every wait in ordering and in catching up, and what ends it

A separate review found five waits that a cheat or a lost message could make endless (bugs [32](bugs/bug-32-crowded-out-block.md),
[33](bugs/bug-33-appeasing-censor.md), [37](bugs/bug-37-missed-finalization.md), [42](bugs/bug-42-short-timeouts.md) and
[44](bugs/bug-44-recovery-without-blocks.md)). So we went through them all, by reading. The rule: **whatever a guardian waits for, it ends up
asking everyone who has it, or is told again unasked, or gives up and takes another way.**

We assume t honest guardians that reach each other. A *timeout* is the leader timeout then in force: 250 ms, doubling up to 32 s.

| who waits | for what | what ends it | where |
|---|---|---|---|
| a guardian at its start | answers to its probe | It asks every peer that has not answered, 20 times a second. A quorum is enough; the rest get 250 ms. | `standing.rs` |
| a recovering guardian | its new lane's name in a final block | The lane is ordered like any other. A committed block will do if the latest is not here. | `driver.rs` |
| | 12 more final views | Heartbeats. It needs a quorum without it, so it counts towards f meanwhile. | `standing.rs` |
| a voter | a proposal | One timeout. Sooner if a quorum misses the leader, or it is muted. | `engine.rs`, `vigil.rs` |
| | the proposed block, its parent, its batches, and the blocks since its last vote | The leader is asked, then the others in turn. After two timeouts it votes to end the term. | `needs.rs`, `questions.rs` |
| | vouchers for a batch | It checks the batch itself when its turn comes. | `validator.rs` |
| | a *notarized* block and its batches | Never given up before a later view is final. f+1 honest guardians have logged it. The leader is asked, then all in turn, one timeout each for a lane's stretch. What has come is pinned. | `needs.rs`, `fetch.rs` |
| | its head, to come within 64 of that block | The newest finalization, which all repeat during a stall. | `reminder.rs` |
| | a view to become final | Three timeouts, and it votes to end the term. | `engine.rs` |
| | a quorum of votes to end the term | Each repeats its vote, with the certificate that brought it to that view. | Simplex |
| | a certificate that it has missed | A random peer that is up is asked, and another after two timeouts. | Simplex, `bridge.rs` |
| | its own backlog of messages | 16 at most, and then a finalization replaces the rest. Blocks do not wait for it. | `limits.rs`, `lookout.rs` |
| | a muted peer's votes | 5 s. Only a faulty peer is muted. | the policer |
| a leader | something to order | It proposes a heartbeat after 100 ms. | `questions.rs` |
| | vouchers, or a quorum's reports of a scarce lane | Its own verdict after 100 ms. Reports come 20 times a second, and after 250 ms those of guardians that lag count too. | `blocks.rs` |
| | one of six open proposals, to be final | It proposes anyway after three quarters of a timeout, unless it has voted to end its term. | `questions.rs` |
| | its head, to come within 32 of the final height | It hands over at once. | `questions.rs` |
| any guardian | a push that was lost | Any peer's report shows the hole. The peers that report it are asked in turn, each for the whole stretch, and keep what they have reported. A full lane first drops what was fetched in vain. | `needs.rs` |
| | a final block or its batches | The most promising peer is asked, then all in turn. What has come is pinned. Once f+1 have pruned it, the guardian [jumps](catching-up.md). | `fetch.rs` |
| | a peer to have room for such a request | Its answer. One that is silent is still sent one request after a timeout, doubling up to 4 s, or after twice its last round trip, 32 s at most. | `congestion.rs` |
| | its own [full link](bugs/bug-93-drowned-in-requests.md), before any request | Twice as long as all but f peers answer late. A round trip counts for 2 s, or while that peer is excused as above. | `congestion.rs` |
| | a peer's next message | Its allowance on that channel, which only its own messages use up. | the policer |
| | a connection | It dials again and again, and whatever was lost meanwhile is asked for or repeated. | `transport` |
| | its log, to take more blocks | The fsync of the 64 MiB that are waiting. | `blocks.rs` |
| an author | its batch to be proposed | A quorum complains after four timeouts at most, and the term ends. | `complaints.rs` |
| | its batch to be committed | The same after eight, whatever was proposed. | `backlog.rs` |
| | a leader for whom the timeouts are long enough | They double until a term orders what earlier ones left. | `timeouts.rs` |
| | room in its lane | The commit of its earlier batches. | `own_lane.rs` |
| all | room in the window | A certified checkpoint. That is [not ordering's to end](checkpoint-window.md), and no leader is blamed. | `window.rs` |
| the log, the engine | an fsync | Nothing. A guardian whose disk hangs counts towards f. | |
| delivery | the guardian to take a block | Nothing, and nothing else waits for it. Beyond 128 MiB, blocks are read back from the log. | `deliver.rs` |

A second review added the waits of a guardian that starts or catches up. They are in `guardian/src`, unless said otherwise.

| it waits for | what ends it | where |
|---|---|---|
| its data folder's lock | 5 s, and it stops with a message. | `lock.rs` |
| damaged files of its own checkpoint | Any donor. Otherwise it takes a later checkpoint, or tries again with twice the patience. | `catch_up.rs` |
| its own blocks | They are read, with no peer's help. No jump comes before. | `follow.rs` |
| blocks, while a checkpoint is ahead | It jumps if none has come for 2 s, if f+1 have pruned them, if it is very far behind, or if they do not close a gap of four epochs in 2 s, doubling. | `follow.rs` |
| a checkpoint's bytes | All peers are asked at once, again and again. After 3 s, doubling, the blocks get as long. | `download.rs` |
| its files | The same once no byte has come for four times that. Or a later checkpoint has been known for 1 s, doubling. | `catch_up.rs` |
| one chunk | Another donor is asked after 2 s, or at once if the first lacks it. One that has failed goes to the back, and its late answer still counts. | the store's `donors.rs` |
| a damaged segment that is in use | The same, without end. It counts towards f meanwhile. | `catch_up.rs` |
| f+1 peers to compute its heading, and t to sign it | All repeat both for the oldest 32 open epochs, and their newest endorsement. | `notary.rs` |
| the shelf | The catch-up that holds it. Neither signatures nor blocks wait for the shelf. | `notary.rs` |
| the heights of t-1 peers | They are repeated with those. | `follow.rs` |
| a block of this start | Its own empty batch calls for one. If the window is full, its signature opens that. | `follow.rs` |
| to come close to its peers | It does, or it keeps pace and comes no closer, and then it answers too. | `follow.rs` |
| the reserve's latest payouts | After 1 s it serves without, and goes on asking. | `lost_history/reserve.rs` |

## What looks for more

- The simulator's mixed seeds now draw four attacks on progress (`appease`, `stuff`, `juggle`, `abstain`), one slow disk in a tenth of
  the seeds, and storms five times as long in one of 25. These come from a stream of their own, so the rest of each seed is as it was.
- The families `lures`, `far-voter` and `slow-voter` aim at them.
- Two in five mixed seeds lose messages by their kind, on any channel. Half have wall clocks leap by up to a day. Cheats also send false
  certificates, and hoard endorsements while a guardian is away. The families `omissions` and `hoarded` aim at those.
- Every honest guardian must be live and without debts *while the cheats go on*, and no stop is excused but one with a message after a disk error.
- `ordering/src/tests/storms.rs` loses messages by kind too, slows disks down, and then leaves exactly a quorum.

Seeds 0 to 499 of the mix passed, as did 12, 6 and 4 of the three families, and 80 of the storms. 40 of the storms also pass on the
code from before these fixes: chance does not find them, and the directed tests are what guards them.

A separate review then found [more](bugs/bug-65-hindered-repair.md) in the waits for a lost push and for a final block. It also ran 600 other
seeds of the mix before that fix and 500 after it, and 120 storms in which up to f logs rot as well. All passed.

With the omissions and the stricter end, 1,000 new seeds of the mix passed, from 9,100,000 on: 200 before the second fix of bug 65, 600 after it, and 200 after that of
[bug 68](bugs/bug-68-silent-voter.md). So did 124 of each new family, before that last fix. Of the 600, 227 lost a message by its kind, 18 were shown a hoarded endorsement, and 21 had false certificates.
