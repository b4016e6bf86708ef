# A review of the new pipeline

Three changes moved checks that guard money: [a batch is ordered while it is verified](ordering-while-verifying.md), its author names its verifiers (`16179515`),
and guardians ask the reserve about many deposits at once (`37157ffc`). A second model, which wrote none of them, read them, ran them, and read the tests that had changed.

**It found no way to lose or forge money, and no run gave a wrong answer.** One run failed, because its harness is out of date. Two checks had become laxer, and one sentence promised too much.
The runs were not repeated on the commits after `8d04cee1`.

## By reading

This was a short reading, and is no proof.

| attack | what stops it |
|---|---|
| A forgery is logged, and the guardian restarts | Batches above the last commit are judged again. |
| It is fetched for a notarized block | Only a fetch for a final block counts as valid, and its ancestors are followed by hash. |
| A sound child, or a heartbeat, finalizes it | `judge` walks back to a final block. A heartbeat is judged as the block that it repeats. |
| A report vouches for it | A report's tip needs every batch before it valid, and t must report. |
| A signed restart, or a row at the reserve, names it | A restart is at a block that the operator's ledger has applied. Rows carry only votes to finalize. |
| An honest batch is judged invalid after an upgrade or a restart | An old payload names the founders. The roster is known before ordering starts, and an unknown keyset waits. |
| An author names one peer for everything | The lane's quota of cores covers the whole job, signing included. |
| It tells each peer that it is a spare | Spares stand in after 300 ms, or later where cores are short. The list is cut at f. |
| It wants shares for an unchecked output | A spare signs only after t have attested. Shares stay sealed until the ledger accepts the request. |
| A deposit is attested for another transfer, or above the reserve cursor | The reserve signs the answer together with the question. Each item must name its transfer and lie under the cursor, which the journal must extend. |
| A deposit is credited twice | The ledger's rule has not changed. Asking twice gives the same statement. |

## On real processes

The programs are release builds of `8d04cee1`, with seven guardians, 80 ms apart, on one overloaded machine. So the runs judge answers, and not speed.
Each has 200 to 300 requests a second: 55% reissues, 14% deposits, 8% redemptions, 5% races, and reads, retries, replays and bad requests. Each was run once.

| faults | requests | longest stall | `verify-history --full` | outside checker |
|---|---:|---:|---|---|
| A forger and a thief. The leader is killed and paused, then all honest guardians are killed, and then all. | 21,137 | 5.8 s | kept | kept |
| Two withhold, equivocate, lie, frame and censor. Kills, a partition, a paused reserve and a killed gateway. | 21,398 | 6.3 s | kept | kept |
| A forger, with 0.5 to 3% of packets lost. An emptied disk, a slow one, and kills of the leader, of two and of all. | 17,490 | 5.2 s | kept | kept |
| **Four forgers of seven** vouch for each other, while the other three restart. | 11,845 | 5.2 s | kept | not run |
| A forger, through a rotation and a replacement, with two kills of most guardians. | 14,350 | 4.1 s | kept | cannot read it |
| Two forgers, and no other fault. | 12,321 | 0.4 s | kept | not run |
| Two lie about outcomes throughout, and a third is killed for 2 s. | 9,707 | 3.7 s | kept | not run |

All but the sixth have more than f faulty at times. We placed the stalls of the first three and the last, and each began at such a time.
The last run was made to see whether service returns while the two still lie. It does.
The outside checker verified one request's notes in ten, and applied its rules to all.

| [promise](runs/promises-at-5a532f41.md) | what the records show |
|---|---|
| P1, P2, P24 | Each note is spent once, a race has one winner, and a refusal is final. |
| P3, P4, N1, N3 | Each receipt survives the kills, and gives valid signatures. |
| P5, P6, P9, P28, N7 | One head at each position, and no read older than a receipt. |
| P7, N15 | No forged or unbalanced request is accepted, also with t−1 forgers. The books equal the reserve's. |
| P21, P22 | Each deposit is credited once, each redemption is paid once, and nothing is redirected. |
| P8, P13, P23, P32 | Every sound request ends, and the mint heals unaided. |
| P25 | A repeat gets the same outcome and shares. |
| P16, P29 | Liars are named, and no honest guardian is. |
| P30, N2 | An emptied guardian catches up before it answers. |

The probe's `power_cut_of_all` and `power_cut_twice` passed with seed 7301, on 980 requests. Old disks, wallets, the bank and the other scenes were not tried.

### The run that failed

`campaign.py together` failed, with seed 624131616. Only 471 of about 57,000 requests were accepted, and the mint never came back. No answer was wrong.

- Its first power cut moves every data folder to another file system. All seven guardians then take their folders for copies, and wait for an operator, as they should.
- It restarts the gateways that it kills, and so does the benchmark. One of the two finds the port taken, which ends the plan of outages.

Both the test for copies and the benchmark's restarts were there at `bc73ee15`. The run was not repeated, and the harness is unchanged.
It should put the folders on its disks before the first start, and leave gateways to the workload's `kill_gateway`.

## Finds

| find | state |
|---|---|
| A forger was said to cost one term, once. A false succession or a made-up roster leaves no proof, so a leader forgets it at a restart. | The words are mended. |
| No cheat on real processes sends a batch that nobody can judge. Only ordering's own tests do, with a mock validator. | Open. |
| The outside checker stops at a record with a replacement: "change 11 is not checked here". | Open. |
| `campaign.py together` cannot pass. | Open. |

## The tests that changed

| test | change | verdict |
|---|---|---|
| `steady::batches_are_ordered_in_four_hops` | The limit fell from 250 to 210 ms, but the first second is left out. | **It was laxer for that second.** The old limit is back there, and holds. |
| the history checker's `sample.rs` | A share is skipped if the federation lacks its key. That was a panic. | **Laxer.** It left with the patch that adds and removes guardians, which should report such a share. |
| `strangers::a_new_session_from_where_…` | 512 questions about deposits in a frame, in place of 8. | As strict. The old 728 answers are 8 for each round trip, so the session had not asked for its half. Without merit it would get a tenth of the crowd's. |
| `wide_lanes::wider_windows_carry_more_…` | 60 ms one way, in place of 40. | As strict about windows: equal ones still fail. At 40 ms the wide window now gains only 9%. |
| `steady::each_peers_batches_…`, `a_lone_batch_…` | One hop fewer, and no known bug. | As strict, and stricter. |
| `vouching`, `stragglers`, `withhold_verdicts` | Cheats withhold the new attestations too. | As strict. Without that they would withhold nothing. |
| ordering's other cheats, and its mock validator | Injected pushes name no spares. | As strict. Two new tests cover false names. |
| the client's `spares` and `outcomes` | They count who made shares, and seven queries. | As strict for signing. The mock now picks the verifiers, so they test less of the client. |
| `staged.rs`, both tests | No switch while a fourth is up and has not staged. | Stricter. The old ones demanded the bug. |
| the ledger's `replacement.rs` | Pledges, and new types. | As strict, with the same cases. |
| the browser's `replacements` | It grows to seven before it replaces the founders. | The same assertions, at another size. It left with that patch too. |
| `a_restored_reserve_exports_no_payout_again` | No known bug, and more assertions. | Stricter. |
| `reserve_copies`, two tests | They debit a holding account. | As strict. |
| `rows::a_mint_without_rows_…` | It asks as guardians now do. | Stricter by one assertion. |
| `an_heir_pays_a_key_again_…` | Another status for a token that was partly taken back. | As strict. |
| the generator's test of subgroups | By sums, twice. | It misses once in 2⁶², by its author's count, where the pairings miss once in 2⁶⁴. As strict in practice. |
| the expected failures of 581 and 583 | They are plain assertions. | As strict. |
| the probe's `status_without_quorum` | Each metric is sought at its own server. | Stricter, by reading. |
| the outside checker's `chain.py` | An era never falls, and rises only after more than f disks are lost. | Stricter. It will also refuse the new era of a replacement, once it reads those. |

The changes to the keeper's and the dashboard's tests, the browser's other tests and the fuzz pins were not read. They are no fault tests.

## After the review

- `returning::a_guardian_with_little_free_time_slows_no_request_later_on_either` failed once batches were ordered ahead: one second's slowest request took 348 ms, and the others' 270.
  A guardian's lane counted as scarce for 4 s after its return, although all peers heard it. Now it does so only while one of them misses it. The test is unchanged.
- `wide_lanes` runs at 60 ms where it had 40, with the same load and ratio. A second reader found it as strict: at 40 ms the narrow window no longer binds, so the test compared nothing.
