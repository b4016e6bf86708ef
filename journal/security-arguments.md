# Why the promises hold

The arguments and lists of tests behind [Security](../docs/security.md) and [Limits](../docs/limits.md), as of release 0.5.
They were in the manual, where they made the guarantees hard to find.

## The promises, and their tests

`cargo xtask test` runs all of these, and `cargo xtask test NAME` runs one.

| suite | folder | runs |
|---|---|---|
| federation | `crates/harbormint/tests/federation` | real processes |
| recovery | `crates/harbormint/tests/recovery` | real processes |
| cheats | `lab/testkit/tests/cheats` | real guardians and attackers, in simulated time |
| simulator | `lab/testkit/tests` | the same, with simulated disks and faults |
| liars | `lab/cli/tests` | real processes, of which one cheats |
| commands | `crates/harbormint/tests/wallet` | the wallet's commands, against real processes |
| history | `lab/testkit/tests/history` | the checker, on doctored records |
| ceremony, client, guardian, ordering, protocol, reserve-server, store, wallet | `crates/SUITE` | that crate |

**1. A note is spent at most once.** A race has one winner, and the losers keep their other notes.

- federation: `one_note_sent_to_every_guardian_at_once_has_one_winner`,
  `of_three_overlapping_pairs_one_wins_and_the_third_note_stays_spendable`,
  `nothing_is_lost_or_spent_twice_when_processes_are_killed_under_traffic`

**2. A request with a receipt is saved,** and its notes can be collected whichever f guardians crash.

- federation: `a_receipt_yields_its_notes_with_any_two_guardians_dead_and_after_all_restart`
- recovery: `all_seven_killed_at_once_under_load_lose_no_receipt`
- ordering: `no_block_is_finalized_or_delivered_on_the_word_of_a_disk_that_has_not_synced_it`

**3. Honest guardians apply one order,** and no client reads a state older than its receipt.

- ordering: `the_chain_never_forks_and_heals_unaided`, `twins_are_convicted_and_cannot_fork_the_chain`
- cheats: `two_equivocators`, `two_stale_readers`, `two_that_tell_the_same_false_outcomes`
- simulator: `two_twins_and_a_partition_cannot_fork_the_ledger`

**4. Notes never exceed deposits minus redemptions.** A deposit is credited once, a redemption paid once.

- federation: `bad_notes_sums_and_points`, `any_five_guardians_give_the_same_signature_and_no_four_do`,
  `a_deposit_claimed_at_every_guardian_at_once_is_credited_once`,
  `a_redemption_is_paid_once_though_the_reserve_was_down_and_all_guardians_restarted`
- federation, for the [audit](../docs/audit.md): `a_busy_mint_is_fully_backed_until_it_is_robbed`,
  `a_young_mint_is_audited_and_a_deposit_that_the_reserve_lost_is_found`,
  `one_coin_is_not_attested_twice_and_the_true_journal_ends_the_pause`,
  `an_adoption_needs_the_shortfall_paid_in_and_voids_the_certificates_of_lost_deposits`,
  `neither_a_lying_gateway_nor_a_liar_on_the_way_hides_a_shortfall`,
  `a_deposit_that_is_not_claimed_does_not_stand_in_for_one_that_the_reserve_lost`
- audit: `no_theft_from_before_the_audit_is_hidden_by_what_thieves_do_during_it`, `a_sound_mint_is_cleared_whatever_f_guardians_say`
- commands: `at_a_mint_with_a_fee_the_wallets_the_books_and_the_audit_agree_to_the_unit`
- cheats: `forged_batches`, `one_that_proposes_forged_notes`
- ordering: `f_cheats_are_not_enough_however_often_they_vouch`,
  `valid_batches_after_a_forged_one_do_not_vouch_it_in`, `fewer_than_t_cheats_cannot_vouch_a_forged_batch_in_and_its_author_is_named`
- simulator: `f_forgers_cannot_vouch_their_notes_in`

**5. With more than f unreachable, requests wait.** Nothing forks, and service returns unaided. After reboots that [takes the reserve](#the-price).

- federation: `with_three_guardians_killed_nothing_is_accepted_until_one_is_back`,
  `with_three_guardians_frozen_nothing_is_accepted_until_they_thaw`
- cheats: `progress_resumes_when_every_packet_takes_five_seconds`

**6. Guardians cannot link a note's issue to its spend by its serial or signature,** not even all n. A blinded message is a
uniformly random point whatever its serial. That is mathematics, which no test can show. The checker
looks in every record for a serial or signature that was out in the open.

- history: `an_output_that_was_not_blinded`, `a_serial_shown_as_a_tag`
- wallet, for [all else that a request shows](../docs/security.md#what-can-still-be-learned): `linking::`, `privacy::`, `alike::`, `notices::`, `memos::`, `accounts::`
- commands, for network addresses: `routes::`

**7. Neither a gateway nor f guardians can steal, redirect or block money for ever, or frame anyone.**

- federation: `swapped_outputs_or_a_swapped_payout_account_are_refused`,
  `a_damaged_copy_sent_first_does_not_block_the_original`
- cheats: `a_thief_and_a_framer`, `two_censors`, `a_liar_and_a_withholder`,
  `slow_frozen_dead_and_forgetful_guardians_are_never_named`
- cheats, for a leader that loses its term: `one_that_leaves_out_a_single_lane`,
  `one_that_paces_itself_just_under_the_timeout`
- ordering, for cheats that stall it ([what ends each wait](waits.md)): `crowding::`, `lures::`, `halts::`
- wallet: `the_wallet_goes_past_each_liar`
- liars: `a_lying_gateway_only_delays_a_wallet`
- reserve-server: `cheats_can_neither_redirect_a_payout_nor_speak_for_others`
- for the room for payouts: `a_cheat_fills_only_its_own_room_and_every_accepted_redemption_is_paid` (cheats),
  `flooders_that_outrun_the_reserve_leave_room_for_a_newcomer` (guardian)
- protocol: `honest_shares_cannot_be_made_to_look_bad`, `an_honest_guardian_cannot_be_outvoted`, `what_was_true_in_one_era_convicts_nobody_in_another`

**8. A guardian with an old or empty disk catches up before it votes or answers.**

- federation, for more than f: `gate::`; simulator: `more_than_f_backups_answer_nobody_and_the_true_disks_reopen_the_mint`
- recovery: `an_old_folder_neither_votes_nor_answers_until_it_has_caught_up`,
  `an_empty_folder_is_noticed_and_refilled_under_load`
- recovery: `a_far_guardian_notices_its_rollback_after_a_joint_restart`, `nobody_goes_live_when_all_lack_their_log`
- ordering: `an_empty_or_old_disk_is_noticed_and_never_votes_twice`, `rollbacks::`, `rot::`
- store: `bad_donors_cost_only_time`
- cheats: `a_bad_donor_while_another_guardian_refills_its_disk`,
  `a_late_endorsement_of_a_checkpoint_that_nobody_offers_strands_nobody`, `hoard::`
- simulator: `a_wiped_guardian_never_contradicts_itself`, `nobody_is_answered_during_a_slow_replay`,
  `a_catch_up_gets_past_a_bad_donor_that_hurries_epochs`,
  `a_far_guardian_notices_its_rollback_after_a_joint_restart`, `nobody_answers_when_all_lack_a_folder`

**Besides these, a guardian that signs a lie is named,** with a proof that anyone can check offline, unless it [names an era that has ended](../docs/security.md#what-cannot-be-told).
A batch that makes up a roster, a keyset or a decision to replace the reserve [names nobody](../docs/protocol.md#proofs) either, and is never ordered.

- liars: `a_liar_is_named_through_a_gateway_and_the_proofs_hold_offline`,
  `a_wallet_with_no_gateway_gets_valid_notes_and_names_the_liar`
- cheats: `one_late_lie_is_proved_within_a_second`, `two_whose_errors_cancel_in_the_signature_are_both_named`,
  `equivocation`, `forged_batches`, `false_outcomes`, `stale_reads`
- for a false checkpoint, liars: `a_false_checkpoint_is_a_proof_that_holds_offline`; guardian: `checkpoint::votes::`
- client, for a busy gateway, which asks all guardians about only 50 requests a second, and so sees errors that cancel only in those: `spares::`
- client: `constant_and_rare_liars_spoil_one_batch_each`. What a liar costs in CPU is
  [measured](gathering-shares.md), not tested.

**Fewer than t founders can neither learn nor choose a key,** which is up to four of seven. Each dealer sends
a hash of its commitment before it sees another, and proves that it knows its secret. No share is ever
published. [The journal](ceremony.md#more-than-f-founders-could-choose-the-key) has the sources and the argument.

- ceremony: `rushing::`, `a_guardian_deals_to_nobody_until_it_holds_every_hash`, `a_log_that_reveals_a_share_names_the_dealer`

**Amendments take t operators.** A server can withhold [one](../docs/amendments.md), but cannot forge it. The key of a retired keyset
takes at most what is outstanding in that keyset.

- commands: `amendments::`, `rotations::`

**A payroll pays each row once, and an order at a shop is paid once,** whatever is killed meanwhile, and whichever copy of the shop runs.

- commands: `payrolls::`, `shop_server::`
- [real processes of both wallets](../lab/blackbox/README.md#payments-among-copies), for any request: `cargo xtask test python::test_payments`

A cheat's junk fills neither memory nor disk (cheats: `junk_`), and it cannot stop the pruning by signing
no checkpoint (simulator: `checkpoints_are_certified_`). If an honest guardian is down as well, the mint pauses before
a disk fills, and goes on when that one is back (cheats, ordering and recovery: `window::`). Members are served through crowds and forgeries
(federation: `crowds::`, `forgers::`).
Strangers on the peers' port keep no guardian out (federation: `strangers::`), and a wall clock may
leap by a day (simulator: `wall_clocks_`).
A gateway limits each address (federation: `rates::`) and serves TLS (commands: `a_gateway_serves_tls`).
Only its payee can spend a locked payment (wallet: `locked::`), and the 12 words bring back a lost device's
money (wallet: `restores::`).

`cargo xtask simulate --seeds 0..1000` mixes faults and attackers at random, and holds each run's
record against the promises. Every `harbormint-lab bench` run checks its record too. `cargo xtask fuzz`
feeds damaged bytes to the decoders. [A second checker](../docs/promises.md), which shares no code with the mint,
has judged runs at peak. `cargo xtask mutants` plants some 750 bugs in the protocol, the ledger and the
store, one at a time, and [their own tests must notice each](mutants.md).

## Old disks

A data folder may be put back from a backup, in whole or in part. Three separate rules deal with that.

**Answers.** At every start a guardian puts a batch with a new random name in its lane, and answers
nobody until it has applied the block that orders it. That block is above all that were final before.
So with at most f faulty, no guardian answers from before anything that it has signed for a client,
whether or not it notices the rollback.

**Votes.** A guardian asks its peers for the newest votes and the newest signed height that they have
from it. They write those to disk within 13 ms, and fsync them within a quarter of a second, plus what
their disk takes. If its own disk does not account for them, it *notices*: it says so in its log and
as `lost_disk` in `/status`, and recovers before it votes. It waits for t−1 peers, and a quarter of a
second for the others.

Noticing is certain once f+1 honest peers have saved something that the guardian signed after the copy was made.
(If the log has also rotted, a milestone shows only a later finalization, and not a later block.) A vote that no peer has saved is in the run file, and a fresh block outlives it.
So a guardian can contradict a forgotten vote only if its machine has rebooted onto a disk image while fewer than t others vote. That looks like a crash just before the vote, so it counts towards f until it is live.

A missing `ordering-log/`, `ordering-votes/` or `ordering-standing/` is noticed with no peer's help. Missing segments and
checkpoints are fetched again, and cost no vote. If all lack them, all wait and none answers.

**The gate.** Before it signs anything, it needs [a witness](../docs/architecture.md#the-freshness-check) from outside all data folders. Within f nothing forks even if the reserve lies.
Beyond f, with f cheats besides:

- **Every receipt survives any number of backups that were made of files,** and of emptied folders, even if the reserve was down or goes back too. Neither the rows nor a run file open a copy. The exceptions are [below](#the-window-that-remains).
- **A *secured* receipt survives disk images of all.** It is secured if its honest signers' rows were stored before they signed. While the reserve stores rows within half a second, a guardian signs nothing else.
- **If nobody cheats, one true disk keeps any receipt.** Images open together only once every guardian has answered their roll call.

Tests: federation, `copies::` and `images::`; simulator, `backups_answer_nobody_though_no_pause_and_no_reserve_came_before_them`.

### The window that remains

A receipt can be contradicted only if it is unsecured, **and** no guardian's ledger or run file still holds its block, **and** the old folders pass for originals.
With a cheat, or while the receipt is only partly signed, f+1 such folders and cheats can be enough. These are unsecured:

- receipts given while the reserve is down or late, until it is back. `harbormint_unsecured_blocks` counts their blocks, and `ReceiptsUnsecured` watches it;
- after the reserve goes back to a backup, all since that backup, until a running guardian repeats its row, which takes 2 s. But its rows open nobody while it [knows that it is a copy](../docs/reserve.md#its-folder).

These folders pass for originals:

- a disk image or a snapshot of the file system, which no guardian can tell from a power cut, and the folder that a guardian was moved away from, while it has its `anchor/`;
- a backup of the running guardian's last second, if it is written over the folder in place and the reserve goes back unnoticed, or to a confirmed copy;
- a copy that its operator has confirmed, as `harbormint dev` does for all its folders at every start, or from which t operators [sign a restart](../docs/recovering.md#a-signed-restart) with `--accept-loss` or `--accept-risk`;
- an image of the folder that the ceremony made, if the reserve has lost all but its key too, or is an image from before the first opening. That is a new mint, bit for bit, so t of them open even while the true disks are off. Beside such a reserve an empty folder opens only by a roll call.

In that window only a receipt or a payout from outside [can show the loss](../docs/recovering.md#lost-history).
A guardian that comes back later with the true history finds that the others' checkpoint lacks part of its ledger.
It stops, and deletes nothing. If it can load neither of its checkpoints, it cannot tell:
it keeps its ledger in the quarantine, and follows the others. Its old certificates can also stop the others' ordering.

After such a fork, the rows of one history keep folders of the other at the gate.

**A snapshot with memory counts towards f.** A resumed process meets no gate, and a restored run file vouches for its image. While the reserve answers, it rejects their rows, and they answer nobody.
While it is down they go on, as any guardian does.

### The price

A guardian that has rebooted while fewer than t others vote needs the reserve, and either f+1 open guardians or an answer from all.
So after a joint power cut, the reserve or any one guardian can keep the mint closed, until [operators give their word](../docs/recovering.md#a-guardian-waits). A new mint needs the reserve too.

A guardian that starts on a copy waits unless t others vote, even if the copy is current. Its operator must then [confirm it](../docs/recovering.md#a-copied-folder).
Every answer waits for a round trip to the reserve and one fsync there, which overlap the last hop of consensus. When the reserve hangs, answers wait a second once, and then for the guardian's own disk.

## A signed restart

t operators can end an era, and begin another at a final block ([the steps](../docs/recovering.md#a-signed-restart)). [`lab/models`](../lab/models/src/main.rs) checks these rules exhaustively, for small federations.

- **Nothing is lost up to the reserve's rows.** The seal freezes them. No honest operator signs a block below them, and the reserve countersigns none.
  If the rows hold two histories, operators must accept the loss of the shorter. If more than f rows have a vote for a block that no ledger reaches, they must accept the risk.
- **A later receipt survives** if f+1 of the signers are honest and have never lost or restored their folders. `recover` signs with fewer than f+1 original folders only if its operator accepts the risk. A cheat, a disk image and a guardian that runs `c2d3a44` can each pass for one.
- **Fewer than t operators change nothing.** Guardians act only on what t approved at one moment, as the reserve's countersignature shows. The reserve cannot act without t signatures.
- **An era has one successor, and never goes on beside it,** however many guardians go back to backups. If the reserve goes back or lies too, that holds while at most f guardians do.
- **A cheat cannot strand the new era.** Each operator signs only a block that its own guardian holds.

If every guardian's ordering log has lost the same record, by more than one flipped bit, no ledger reaches the rows. The mint then stays closed until [a backup of that file](../docs/recovering.md#damaged-files) is found.

A reserve that lies can block a restart, or count an approval that was withdrawn. Helped by cheats, it can also countersign two rival restarts. Guardians that have followed the wrong one then need empty folders.

A restart may lose blocks that a guardian had answered from. Every statement names its era, and [no proof spans two](../docs/protocol.md#proofs), so that convicts nobody.
A gateway or a `proof verify` of `977a911` knows no eras, and may still name an honest guardian after such a loss.

A cheat that names an era which has not begun is [convicted of that](../docs/protocol.md#proofs), once t guardians are upgraded. Such a proof can name an honest guardian only if the reserve and every guardian go back to before a restart, or operators confirm such folders.

Tests: federation, `restart::`; client, `a_false_era_hides_no_bad_share_and_saves_nobody_from_a_ban`; simulator, `a_signed_restart_keeps_every_answer_through_crashes_and_partitions`.

## Former guardians

A guardian that is [replaced](../docs/operating.md#replacing-a-guardian) keeps what it knew. So it counts among the f of every roster that it sat in, for ever.
A newcomer gets its seat's shares of all earlier keysets, and so does one that was approved and never seated.

**A leaver adds nothing to f present cheats** ([test](../lab/testkit/tests/cheats/leaver.rs)). Guardians and the reserve take only the newest roster's word, so it attests no deposit, orders no payout and endorses no amendment.
Refusals and reads take t signers, so it cannot deceive even a wallet that has not heard of the change with fewer. A proof convicts a key, and counts only if all its witnesses still have their seats.

**Nor can they carry on the old era** ([test](../lab/testkit/tests/cheats/handover.rs)), although a guardian that was off or cut off at the handover still takes the old roster's word.

1. Once a newcomer is ready, a guardian answers from a block only if the reserve says, after that block has become final, that the era has not ended. Until the handover at most f cheat, so that block is the true ledger's.
2. Each guardian *pledges* this in its lane. It holds across restarts, since it follows from the ledger. It ends with the era, or with a link that calls the replacement off. That link takes t endorsements, which are answers too, so a false history cannot release anybody.
3. The seating waits for the pledges of 2f+1 guardians that stay: five of seven. All the others and f cheats are fewer than t, so a false history gets no receipt and no note.
4. Each further leaver is one more who may cheat in every roster that it sat in. So a seating needs that count in each earlier roster too, or else the pledge of everybody who is left of it.

With guardians that have missed the handover and cannot reach the reserve, they can still order false blocks. Such a guardian then needs an [empty folder](../docs/recovering.md#a-lost-disk).
If it had not pledged, it may also sign statements that convict it.

**What t former guardians can still do,** with present cheats to make up the number:

- **Forge notes of old keysets,** if they hold t different seats' shares of one. That takes at most what is outstanding in that keyset, and then [closes it](../docs/recovering.md#an-overdraft). They have no share of the keyset that follows their leaving. So keep `--notice` short after a theft, and have members move their notes.
- **Pose as the mint** to a program that has not followed the amendments past their roster, if they all sat in it. That is a wallet that joins, restores or has slept, and asks a gateway of theirs. They can show it false receipts, and amendments of their own. A guardian with an empty folder can be shown false eras.
  A wallet keeps no proof of time, so only an honest gateway, or a [mint update](../docs/amendments.md#keysets) from somebody that you trust, rules that out.

They cannot move the reserve's money, change the present ledger or halt it.

Two more things follow from a change:

- `proof verify` knows only the amendments that it is given. Without the newest, f+1 guardians of an earlier roster can make it name an honest one. `proof fetch` saves them beside the proofs.
- Once fewer than f+1 of its signers have their seats, a receipt no longer [halts](../docs/recovering.md#lost-history) a guardian that lacks it. No restart goes back behind a handover, so only a loss from before the handover goes unnoticed by that.

## What a message can cost

Everything that can be asked has a limit on its size, a price, and an owner who pays it.

### What a client can send

One [mechanism](../crates/transport/src/admission/fair/mod.rs) serves guardians, gateways and the reserve. A price is the time that the
work may take on one core, and it is paid before the work begins, in one of two ways:

- **From earnings,** without waiting. A session earns about what its accepted requests took to verify. Earnings fade by a fifth each second.
  Those of a [listed gateway](../docs/operator-reference.md#listed-gateways) begin at 4 s and tend back to that, for all its sessions together.
- **From the free time** that all share. At a guardian that is a sixteenth of its cores. Those who wait for it
  are served fairly by *source*, an IPv4 address or an IPv6 /48, and within a source by connection. Up to half of it goes by *weight*,
  which is how many of the latest accepted requests a source has brought. So a gateway that has just restarted, or is nearly idle, is not lost in a crowd.

So all floods together get the free time and no more, and a gateway does not wait behind them [while its earnings last](#still-open). Strangers' sessions also run on other threads than
votes, the log, applying and the sessions that have earnings. [The journal](fair-shares.md) has the reasons and the measurements.

A guardian's seats are counted by source, and apart for connections that are silent, in a handshake and in a session. The largest such group loses its
longest silent. A handshake is paid for once the client has greeted. So a crowd that stalls before its sessions begin throws out its own, and not a gateway behind the same proxy.
A quarter of the seats go to the first sessions that speak, and are never taken away. Sessions that have brought an accepted request are counted apart too.
So a crowd of sessions can take the seat only of [a gateway that came after it](bugs/bug-69-idle-connections.md#what-is-left), which dials again. A session keeps its seat until it has ended, also when its client has hung up.

**At a guardian.** Each query also pays 5 µs, and its bytes. A *page* is one read of 4 KiB from the index and, if the key is there, one of 16 KiB from a segment. A key that is in memory, or
that the filter rules out, needs none.

Besides the seats, frames, queued work and unread replies share 512 MiB. Sessions that bring a few hundred requests a second have a second 512 MiB, so strangers cannot
push them out. When either is full, the source that holds most loses its oldest session. In the first, what a session with any earnings holds is [not held against its source](bugs/bug-84-gateway-holds-most.md), up to half of it. A question that finds no place is told so: "busy" or "ask again". Redemptions also need
[room for their payout](../docs/recovering.md#payouts-that-wait).

**Over HTTP.** At every server a connection pays 10 ns for each byte before it is read, whether or not that belongs to a call.
In HTTP/2 it is 80 ns, unless it is paid from earnings or proves to be part of a body, beyond the first 128 bytes of each piece.
A call pays 40 µs (in HTTP/2 before its head is decoded), 2 µs for each piece of its body, and 10 ns for each byte out: beforehand for a page that has been long before, and otherwise afterwards.
A TLS handshake pays 300 µs. A head may take 16 KiB.
Only a 500th of a second's budget is under way at a time, so a flood waits in the fair queue and not for the threads.
Calls that are not yet answered and answers that are unread are counted. When they fill their budget, the source that holds most loses its oldest.

The connections' own buffers have a second budget of the same size. One counts 16 KiB in HTTP/1.1 and 64 KiB in HTTP/2, and 16 KiB more with TLS.
In HTTP/2 it grows by what it reads and 1 KiB a call, by 1,280 KiB at most. That growth counts among the calls.
Among sources whose buffers count under 256 KiB, the longest unused makes way.
A connection is read 8 KiB at a time at most, and none is read while those that were turned out still hold an eighth of either budget.

Two things take room but are *excused*: they are not held against their source. One is all that a connection with earnings holds, up to half of a budget.
The other is any connection's growth, up to a quarter. If more is asked for, the source that is excused most loses some.

A call that is turned out is answered: with error 301 or 624 if it has done nothing, with 302 or 640 if it may have, and with a bare 503 at a guardian's pages.
An HTTP/2 connection goes on. One that is itself turned out answers all its calls so, and is closed 2 ms later. Only a call whose head has not been read by then, or an answer
that its caller has not taken, ends with no error number. A wallet takes that for an unknown outcome.

A gateway's member earns there as a session does at a guardian. A call that has waited 1 s for its turn, or 1.6 s for busy guardians, gets error 301.
For ten minutes after a forgery, a gateway [verifies](../crates/gateway/src/screen.rs) every request before it passes it on. For that a member reserves
1.1 ms and 50 µs a note, from a quarter of the gateway's cores. Of that, 12 µs a note comes back only if the request is newly accepted.
A damaged copy of a decided request is then rejected, though the guardians would have given its outcome. Questions wait for their turn at the gateway and not at the guardians: only 50 ms of each kind are under way, each for up to 400 ms. Of those that are
still unanswered then, 3,072 of each kind may wait, and the source that has most makes way. Likewise only 200 ms of calls stand in line for the reserve's book.

- transport: `fair::`, `quota::`; cheats: `strangers::`; federation: `bursts::`, `crowds::`, `forgers::`, `waiting::`
- transport: `no_more_calls_are_taken_in_`, `the_largest_holder_is_told_`, `frames_that_belong_to_no_call_`, `a_call_that_waits_`, `long_pages_`; gateway: `a_flood_of_questions_`, `after_one_forgery_`; reserve: `a_flood_of_dear_calls_`
- `harbormint-lab bench workloads/floods.toml`: [the results](../docs/benchmarks.md#measured-only-on-earlier-versions)

**At the peers' port,** a stranger can send a greeting and one [knock](../crates/transport/src/peer/knock.rs) of 112 bytes, which costs at most one signature check. One task does
all of that. Up to 1,024 callers wait for their knock, each for 20 s, and the source that has most makes way. Only a peer gets a handshake.

**At the UDP ports,** a stranger's datagram costs one read of up to 1,500 bytes and one look-up, in the task that accepts connections, and is never answered ([`door.rs`](../crates/runtime/src/network/quic/door.rs)).
QUIC's parser hears only a peer, a worker, a listed gateway, or one of 32 clients that have brought an accepted request. Each gets one connection with one stream each way, on a socket of its own that the kernel filters by address and port.
Such a client can make a guardian hold 2 MiB in each direction, and the others 8. Clients' QUIC runs on the strangers' runtime. The usual handshake and cipher run inside it.
A false parity packet yields at most one datagram of its own length, which QUIC drops as it does any forgery.
What is left: those parties, and anyone who can forge their address and port, reach the parser, and a panic there stops the guardian. Clients that outwork an unlisted gateway on all 32 links can [keep it on TCP](bugs/bug-850-eight-addresses-take-quic.md).

- packets: `quic::`

### What a guardian can send a client

A gateway or wallet charges each guardian for its replies: 40 µs a frame of up to 1,280 KiB, 10 ns a byte, and 1.3 µs a statement or notice.
Each query earns the guardian the price of its longest answer. Beyond that it has 40 ms a second, or 250 ms at once, and waits alone.
At most 8 of its frames wait to be sorted out. A request or read with more than 8 callers moves on only every 25 ms, however much is said about it.
A guardian that leaves 128 MiB of queries unread is hung up on. The recent requests that a client keeps, to prove a false read, take 48 MiB encoded at most.

- client: `two_that_say_what_nobody_asked_`, `crowds::`, `price::`, `link::`, `receipts::`

### What a peer can send

All that another guardian sends passes one [policer](../crates/transport/src/peer/policer/mod.rs). Each peer has its
own queue on each channel, bounded in bytes, and so is what waits to go to it. Peers are served in turn, each at
no more than the rates below. So in the engine an honest vote waits behind one vote of each cheat, and
behind at most the 256 certificates of its burst, which are dropped unchecked if they are known.

Rates are for one peer. A peer may save up one second of a rate that is marked †. CPU is what **two** cheats at
those rates added to a guardian of seven, in cores, give or take 0.05 ([how it was measured](policing-peers.md)).
A dash means that it was not measured. Signatures are Ed25519.

Besides the queues, a peer can make a guardian hold 16 MiB of its lane (32 with what is fetched, and what the open votes need), 64 of its proposals,
96 answers that wait to be read from the log, and one copy of a checkpoint that is being fetched.

**A peer that sends false signed data is muted** on that channel for 5 s: a vote, a certificate, a batch, or a signature on a checkpoint.
The engine's three channels are muted together, and also for votes that contradict each other. A muted leader's term is given up at once. The log, the metric
`harbormint_policer_peer_mutes_total` and the dashboard name the peer. A muting is no proof, and convicts nobody.
A vote or certificate [names its era](../crates/ordering/src/era_tag.rs). One of another era is dropped unread, and mutes nobody.
`harbormint_policer_peer_ignored_total` counts a muting once for each channel.
Too many messages never mute. Nor do `Dispute`, `Signed` and `Milestone`, which honest guardians keep or pass on unchecked, nor `Proof`.

- transport: `policer::`, `a_peer_is_read_no_faster_than_160_mib_a_second`
- ordering: `floods::`. Every story there that settles also asserts that no honest guardian was muted, named or not.
- federation: `muting::`

## Still open

The open bugs are under [known issues](../README.md#known-issues). These are limits of the design, and attacks that we have not tried.
None is known to lose or make money.

**Cheating guardians** ([journal](cheats.md), and [on ordering](ordering.md))

- A cheat that replays old requests can make epochs end quickly. Catching up outlasts that in the
  [simulator](simulator.md), whose epochs are tiny. We have not tried it with epochs of the
  real size.
- While f cheats sign no checkpoint, the mint keeps the pace of the slowest honest guardian, and
  [pauses](checkpoint-window.md) three epochs after that one has gone down. Withholding a signature proves nothing. Nor
  does a false one for an epoch that f+1 others never sign.
- The window counts blocks and payloads. A cheat's empty batches add 211 bytes each to the log, up to 512 in a block.
- A cheat that claims to be behind makes each peer keep up to 2 GiB of blocks and tails, and one epoch
  more, while its disk has room. An honest guardian needs a link that fetches a checkpoint's tail before that much is written.
- Floods by a cheat slow everyone: `two_cheats.toml` passes, with a p99 of 1.4 s where 2 s is allowed.
- A cheat can have each peer send it 64 MiB of old blocks a second, and can send it 160 MiB of junk. Either fills an
  ordinary link, which votes share. The [limits](#what-a-peer-can-send) are for each peer, so ten cheats of 31 cost five times what two do.
- A cheat's lane passes no admission control, and can take half of its peers' cores.
- A cheat that is named to verify a batch and attests nothing has a spare stand in within 300 ms of the other attestations, and is then seldom named. One that attests but keeps its shares costs the request
  a round trip to the spares. If it tells the gateway that it is a spare, [nobody can tell that it was named](naming-verifiers.md#what-got-worse), so it can go on.
- A leader can hold one lane back for as long as it likes. At 80 ms round trips a batch then [takes 0.9 s, or 1.4 s in bursts](bugs/bug-71-leader-blamed-for-vouchers.md#what-it-cost),
  where 0.25 s is usual. It can have all lanes take 0.45 s, or 0.9 s in bursts, and is held to that only while more than f are busy.
  One that shows guardians blocks which it never has ordered is caught only after some 2.4 s. All of these grow with the timeouts.
  A lane that comes faster than 50 Mbit/s, as a busy one does after a pause, can be held back for [up to 1.3 s more](bugs/bug-65-hindered-repair.md#more-time-for-a-burst).
- In each of its terms, a leader can have a guardian log one chain of up to 13 blocks that are never ordered.
- While one honest guardian's messages take 700 ms longer, f cheats can cost an honest leader its term.
  They tell it alone that they lack a lane. So can one cheat, if the leader is
  [on a link too slow](bugs/bug-65-hindered-repair.md#what-is-left) for 8 MiB of its lane, while others are busy. So can f, if the voters need a second to check one batch.
- A cheat that vouches for nothing delays most lanes by up to 150 ms, until another guardian stands in.
- Proof of a lie among guardians stays with those that saw it.
- After minutes of changing partitions the timeouts are at their longest. In 28 trials service then returned 17 to 51 s after the last had healed.
- A peer's connection ends when neither a message nor 16 KiB of one comes in 10 s, or when a write takes 60 s. By our reading, an answer of 1 MiB therefore needs 0.14 Mbit/s to itself.
  While every packet takes over 10 s, [the mint is closed](bugs/bug-852-ten-seconds-of-delay.md).

**Hostile clients** ([journal](fair-shares.md))

- At 15,000 a second, four floods at once [take the slowest 1% over a second](../docs/benchmarks.md#measured-only-on-earlier-versions). All are still served.
- Members behind one address share its rate limit. A command-line wallet that it stops takes [its payments](../docs/wallet-commands.md#routes-and-proxies) to the guardians directly, unless it uses a proxy.
- Half of the free time is shared by address. So a flood from k addresses leaves as little as 1/(2k+2) of it to a wallet that comes directly, or to a
  new gateway until its first request is accepted. A [listed gateway](../docs/operator-reference.md#listed-gateways) waits so only for its handshake. A client that shares its address with a flood gets one connection's part, and its calls can be turned out
  of memory with the flood's.
- The other half goes by weight, which is free where reissues are. An attacker who brings most of a quiet mint's requests, and floods from
  hundreds of addresses, can so leave a gateway that is not listed too little. Weight fades with later requests and not with time: it halves for every 131,072.
  A guardian forgets it when it restarts, and a cheating one can then race the gateways for it.
- One forgery makes a gateway verify all requests for ten minutes, which adds about a third to its work. Forgers at 256 addresses made members of a
  gateway with one core [wait 2 s](siege.md#the-two-that-stopped-a-gateway). Sound requests that lose a race still cost it its earnings.
- At the reserve, only guardians have [weight](bugs/bug-64-dense-reads.md), each an equal part. In a flood a member has one address's part there,
  as has a caller at a gateway that brings no accepted requests. Whoever can read a guardian's calls to the reserve can take its part.
- Valid reissues to oneself earn like any others, and compete with members on equal terms. Only a fee makes them cost.
- Unless the keeper [charges a fee](../docs/reserve.md#keeping-a-reserve), anyone who has money at the reserve can fill its disk with transfers.
- Prices bound the guardian's time, and not its link. Bytes that arrive unasked can fill that.
- More calls to the peers' port than one core can refuse, about 12,000 a second, still
  [delay a peer's](peer-network.md#strangers). A firewall that admits only the other guardians prevents that.
- Fuzzing covers our decoders, but not our libraries' nor a running guardian.

**Disks** ([journal](catching-up.md))

- Rot in a vote is [noticed or mended](bugs/bug-16-rot-in-the-last-write.md), also if its whole page reads as blank. The exception is a power cut that takes the note of it, after which both its copies read as if their write had been torn or never made. No design can notice that. Such a guardian counts towards f,
  perhaps unknowingly. Rot in what the log wrote shortly before a power cut may pass for a tear, and is fetched again like one.
- Damaged files are [moved aside](../docs/recovering.md#damaged-files), not deleted. But rot that passes for a torn
  write is cut off like one, and a file that is too short to have a header is taken for a new one.
