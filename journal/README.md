# The journal

One file for each key decision: the problem, the options with their figures, and what we got wrong.

An entry tells what was true when it was written, and its figures are of the code as it then was.
[`docs/`](../docs) says how things are now. Start with [the architecture](../docs/architecture.md).

**The design**

- [signature-scheme](signature-scheme.md): why a note bears a threshold blind BLS signature.
- [bulletins](bulletins.md): one kind of signed message for all that a guardian says.
- [recovery-tags](recovery-tags.md): how the ledger finds a request again.
- [ordering](ordering.md): lanes, and one long-lived Simplex engine.
- [engines](engines.md): Simplex against AlephBFT, in the real system.
- [waits](waits.md): every wait in ordering, and what ends it.
- [full-links](full-links.md): why a full link stopped the mint, and bounding a lane in time.
- [pacing](pacing.md): why full links stood a third idle, and spacing out a lane.
- [quiet-mint](quiet-mint.md): no views while nothing waits, and a slow disk that becomes needed.
- [failover](failover.md): keeping the stall short when two guardians die.
- [store](store.md): keeping 300 million spent notes.
- [larger-than-memory](larger-than-memory.md): the index on disk, and a filter that fits a memory setting.
- [memory-under-load](memory-under-load.md): why a guardian with 512 MB took 825.
- [catching-up-at-speed](catching-up-at-speed.md): why a guardian never caught up at 50,000 a second.
- [catching-up](catching-up.md): coming back with an old, rotten or empty disk.
- [checkpoint-window](checkpoint-window.md): bounding the log when cheats sign no checkpoint, and naming those who sign a false one.
- [rollbacks](rollbacks.md): an old disk that answered, and why the simulator did not mind.
- [quarantine](quarantine.md): telling damage from another version, a failed read and a torn write, and deleting none but the last.
- [lost-history](lost-history.md): an overdrawn keyset, and guardians that have all forgotten the same thing.
- [the-gate](the-gate.md): why a start waits for a witness from outside its data folder.
- [signed-restart](signed-restart.md): how t operators reopen a mint that stays closed.
- [converting-version-0](converting-version-0.md): how the oldest data folders open, and why that takes a new era.
- [amendments](amendments.md): how t operators change a running mint, and how everybody follows.
- [key-rotation](key-rotation.md): making keys in a running mint, with absentees and cheats.
- [Replacing a guardian](replacing-a-guardian.md): a patch that is not whole yet.
- [eras-in-statements](eras-in-statements.md): why a restart that loses blocks convicts nobody.
- [adoption-shortfall](adoption-shortfall.md): telling the payouts of a lost history from the ledger's own.
- [short-absences](short-absences.md): why a guardian that was away for five seconds stayed useless for five more.
- [peer-network](peer-network.md): connections among guardians that heal by themselves, whatever strangers do.
- [start-without-syncfs](start-without-syncfs.md): a start that waits only for its own files.
- [clocks](clocks.md): timers that no setting of the clock can stop.
- [fair-shares](fair-shares.md): a price and an owner for all that a client can ask.
- [siege](siege.md): attacking those prices on real processes, and the two floods that stopped a gateway.
- [payouts](payouts.md): room for them that no cheat can use up, and paying 10,000 a second.
- [gathering-shares](gathering-shares.md): combining shares, and naming who gave a wrong one.
- [five-signers](five-signers.md): asking five guardians for shares, the spares only when needed, and what a slow one costs.
- [balancing](balancing.md): giving each guardian as much work as it can do, and holding back before any refuses.

**Members**

- [wallet-and-reserve](wallet-and-reserve.md): one outcome for every transfer.
- [locked-notes](locked-notes.md): a payment that is final without a network.
- [restore](restore.md): from the 12 words back to the money.
- [what-wallets-know](what-wallets-know.md): noticing a restore, and saying no more than is known.
- [restore-notices](restore-notices.md): noticing it with a question that is the same for all.
- [locked-payments-in-a-restore](locked-payments-in-a-restore.md): finding them from the words alone.
- [wallet-defaults](wallet-defaults.md): what the command-line wallet does unasked.
- [payment-requests](payment-requests.md): what makes a payment final offline, and why a shop gets no locked token.
- [put-back-data](put-back-data.md): a browser's old data hands out no spent note, and what it cannot know.
- [shops-and-payrolls](shops-and-payrolls.md): paid exactly once, many at a time, and a wallet whose costs stay flat.
- [web-wallet-crowd](web-wallet-crowd.md): many payments at once in Node.
- [web-wallet-records](web-wallet-records.md): calls that cost the same after 100,000 operations, and the curve in WebAssembly.
- [web-wallet-rotation](web-wallet-rotation.md): keysets that change under an open wallet.
- [web-wallet-steps](web-wallet-steps.md): versioned data and typed steps in the browser.
- [linking](linking.md): what denominations and tags give away, and what hiding that costs.
- [web-wallet](web-wallet.md): a second wallet, written from the documents alone.

**Operators**

- [ceremony](ceremony.md): making the keys without a dealer.
- [dashboard](dashboard.md): what a guardian shows, and to whom.
- [operating](operating.md): packages, the options that all servers share, and trying the guide.
- [readiness](readiness.md): saying truthfully whether the mint serves.
- [fees-and-audit](fees-and-audit.md): fees, rate limits, and checking that the notes are backed.
- [versions](versions.md): telling versions of the protocol apart.

**Speed**

- [measuring](measuring.md): how the benchmark keeps us from fooling ourselves.
- [quic](quic.md): links that lose packets, and the window that starved.
- [real-packets](real-packets.md): losing and queueing them in the benchmark.
- [benchmark-runs-on-one-machine](benchmark-runs-on-one-machine.md): the closing runs on one machine, and what each failure looked like.
- [benchmark-runs-after-the-release](benchmark-runs-after-the-release.md): the runs on the way to twice its rate.
- [benchmark-runs](benchmark-runs.md): the runs up to the first release.
- [earlier-runs](earlier-runs.md): what earlier versions measured, back to the first.
- [ifma](ifma.md): curve arithmetic on eight points at once.
- [curve-work](curve-work.md): why a guardian spends more than the microbenchmarks say, smaller jobs, and a product with fewer multiplications.
- [curves](curves.md): one set of algorithms on three fields, and what each gains.
- [pairings](pairings.md): the fixed cost of a batch.
- [wire-and-batches](wire-and-batches.md): what a request costs besides the curve.
- [gateway-cost](gateway-cost.md): what it costs the gateway and the load generator.
- [sharing-the-work](sharing-the-work.md): verifying less, and signing sooner.
- [late-vouchers](late-vouchers.md): what cheats can do with that.
- [short-of-cores](short-of-cores.md): the slowest requests when the cores are nearly full.
- [pooled-jobs](pooled-jobs.md): large jobs, hints, and spares that breed no work.
- [rate-on-seven-machines](rate-on-seven-machines.md): the highest rate against `977a911`, and what stops it.
- [scaling-out](scaling-out.md): seven guardians with workers, on the way to 100,000 a second, and why whole requests are still ordered.
- [peak-on-many-machines](peak-on-many-machines.md): the peak with loss, faults, floods and overload.
- [closing-runs](closing-runs.md): the last code on many machines, and why it misses what it misses.
- [fast-lanes](fast-lanes.md): why rules for thin links shed load on fast ones.
- [the-core](the-core.md): what a guardian spends outside the curves.
- [workers](workers.md): a guardian on several machines.
- [overload](overload.md): when the cores run out.
- [one-rule-for-the-limit](one-rule-for-the-limit.md): why gateways turned away load that the mint could serve.

**Finding what is wrong**

- [history-checker](history-checker.md): judging a run from bytes and public keys.
- [outside-checker](outside-checker.md): judging it again, with none of our code.
- [promise-checks](promise-checks.md): the runs of the probe and that checker.
- [upgrade-fixtures-and-probe-runs](upgrade-fixtures-and-probe-runs.md): opening released data, and the probe's runs since.
- [rollback-review](rollback-review.md), [wallet-review](wallet-review.md), [review-of-the-faster-mint](review-of-the-faster-mint.md), [review-of-rotation-and-the-shop](review-of-rotation-and-the-shop.md), [closing-review](closing-review.md): separate reviews on real processes.
- [simulator](simulator.md): whole federations under seeded faults, and the bugs that they showed.
- [mutants](mutants.md): planting bugs, to see whether the tests can fail.
- [cheats](cheats.md): what cheating guardians achieved.
- [floods](floods.md): the floods of the benchmark, and what they did to a mint without defences.
- [policing-peers](policing-peers.md): what a cheat's messages can cost the other guardians.
- [hostile-clients](hostile-clients.md): floods, forgeries and damaged bytes.

**Bugs**

One file for each bug that was found in commit `4fccf01` or in its mends. All are mended unless they say otherwise.

- [1](bug-01-early-answer.md): the HTTP/2 client dropped an answer that came early.
- [2](bug-02-busy-gateways-test.md): a test of the web wallet failed one run in 27.
- [3](bug-03-chance-in-ci.md): tests that could fail or hang by chance.
- [4](bug-04-missed-rollback.md): a slow guardian misses its own rollback.
- [5](bug-05-last-copy-deleted.md): one failed read, or another format, deletes the last copy.
- [6](bug-06-missing-folders.md): missing logs, and missing votes, go unnoticed.
- [7](bug-07-reserve-unsynced.md): the reserve signed a verdict that was not on its disk.
- [8](bug-08-all-from-backups.md): after all are restored from backups, a note is spent twice.
- [9](bug-09-false-checkpoint.md): a guardian with the true history jumps to a false checkpoint.
- [10](bug-10-status-says-open.md): `status` said that the mint was open while nothing was ordered.
- [11](bug-11-audit-of-an-empty-account.md): the audit called an empty account fully backed.
- [12](bug-12-audit-believes-a-liar.md): one false report hid a theft from the audit.
- [13](bug-13-false-shortfall.md): a bad link raised `ReserveShort` on a sound mint.
- [14](bug-14-chosen-key.md): three founders could choose the whole key.
- [15](bug-15-three-vouchers.md): three vouchers could empty the reserve with one blank request.
- [16](bug-16-rot-in-the-last-write.md): rot in the last write, or in the vote journal, passes unnoticed.
- [17](bug-17-surviving-bugs.md): four planted bugs passed every test.
- [18](bug-18-walked-away.md): A payment that the member walked away from is made later.
- [19](bug-19-failed-but-paid.md): "Failed" is shown for a payout that was made.
- [20](bug-20-a-token-pays-once.md): One token pays two tills that share words.
- [21](bug-21-counted-twice.md): A restore counts a request in flight twice.
- [22](bug-22-backup-shares-its-notes.md): A restored backup shares its notes with tokens that are still out.
- [23](bug-23-unsynced-commit.md): After a kill, the wallet acts on a commit that is not on its disk.
- [24](bug-24-who-claimed-what.md): "Claimed" is said of a payment that was not, and "nobody" of one that was.
- [25](bug-25-dropped-payment.md): "Do not repeat it" is said of a payment that the wallet has dropped.
- [26](bug-26-one-stuck-holds-up-all.md): One stuck restore or deposit keeps later tokens from being reissued.
- [27](bug-27-redeeming-everything.md): Redeeming the whole balance pays fees and then fails.
- [28](bug-28-replayed-page.md): A replayed page from the reserve hides a deposit from a restore.
- [29](bug-29-one-gateway-blocks-a-join.md): One gateway blocks every join.
- [30](bug-30-linking.md): The wallets' habits link issue and spend. Amounts remain, as a limit of the design.
- [31](bug-31-smaller-untruths.md): Smaller untruths.
- [32](bug-32-crowded-out-block.md): a leader kept two guardians from fetching a notarized block.
- [33](bug-33-appeasing-censor.md): a leader censored everything for its whole term.
- [34](bug-34-slow-engine-backlog.md): a slow disk, and later two deaths, stopped the mint for minutes.
- [35](bug-35-lures-fill-memory.md): a leader filled every guardian's memory.
- [36](bug-36-false-certificates.md): two cheats halted the mint with invalid certificates, and were never named.
- [37](bug-37-missed-finalization.md): a guardian that missed the last finalization never got it.
- [38](bug-38-late-endorsement.md): one late endorsement strands a returning guardian.
- [39](bug-39-files-nobody-has.md): after a power cut, all wait for files that only their replay would make.
- [40](bug-40-unsigned-checkpoints.md): a cheat that signs no checkpoint stops issuing, or fills the disks.
- [41](bug-41-clock-set-back.md): a clock that was set back muted a guardian for that long.
- [42](bug-42-short-timeouts.md): f cheats kept the timeouts too short for ever.
- [43](bug-43-three-flipped-bits.md): three flipped bits, or a first start on empty folders, halt the mint for ever.
- [44](bug-44-recovery-without-blocks.md): a wiped guardian never recovered while the leader sent it no blocks.
- [45](bug-45-head-metrics.md): `HEAD /metrics` halts the mint.
- [46](bug-46-http2-burst.md): one burst of HTTP/2 calls takes a guardian or a gateway to 8 GB.
- [47](bug-47-payouts.md): one member, one cheat or a slow link stops the payouts.
- [48](bug-48-read-floods.md): floods of reads halt the mint, and floods of collects stop collecting.
- [49](bug-49-hung-reserve.md): a hung reserve, or made-up transfers, stops deposits and collecting.
- [50](bug-50-stranger-at-the-reserve.md): a stranger stops the reserve, and can fill its memory.
- [51](bug-51-unsigned-notices.md): one cheat stalls every gateway with unsigned notices.
- [52](bug-52-unread-pages.md): a stranger keeps all new connections out of a TLS gateway.
- [53](bug-53-collects-and-watches.md): two addresses switch off `/collect`, and the 33rd watch is dropped without a word.
- [54](bug-54-padded-copies.md): a gateway keeps every padded copy of an old request.
- [55](bug-55-idle-on-the-peers-port.md): idle connections to the peers' port delay a rejoin.
- [56](bug-56-open-files.md): open files grow with the ledger.
- [57](bug-57-unreadable-and-stray-files.md): an unreadable sector, or a stray file, is a crash loop that blames a full disk.
- [58](bug-58-whose-folder.md): another guardian's folder aborts every start, and a second guardian waits.
- [59](bug-59-unwritable-log.md): a server aborted when its log could not be written.
- [60](bug-60-sound-chunks.md): nobody donates a segment that has one bad chunk.
- [61](bug-61-operating-guide.md): steps of the guide failed, and `setup` took addresses that cannot work.
- [62](bug-62-flattering-claims.md): claims that flattered.
- [63](bug-63-slow-return.md): the slowest requests double when a returning guardian goes live.
- [64](bug-64-dense-reads.md): a burst of small HTTP/2 calls holds up the reserve for half a minute.
- [65](bug-65-hindered-repair.md): an author kept honest guardians from fetching its lane. **Partly mended.**
- [66](bug-66-largest-holder.md): strangers at hundreds of addresses can have a busy HTTP client hung up on.
- [67](bug-67-copy-of-a-running-guardian.md): the benchmark copied a folder while its guardian still wrote.
- [68](bug-68-silent-voter.md): a cheat that reported and did not vote cost one honest leader after another its term.
- [69](bug-69-idle-connections.md): idle connections threw out a gateway's session with a guardian.
- [70](bug-70-a-stranger-fills-the-log.md): a stranger fills a server's log.
- [71](bug-71-leader-blamed-for-vouchers.md): once a batch took t vouchers, honest leaders lost their terms.
- [72](bug-72-files-made-in-vain.md): a slow disk made files in vain, and was of no use for 16 s.
- [73](bug-73-two-marks.md): a noticed rollback is forgotten, and a torn mark costs the vote.
- [74](bug-74-rot-at-the-last-true-guardian.md): one flipped bit makes the last true guardian delete its history.
- [75](bug-75-late-request-in-a-restore.md): a restore succeeds without the notes of a request that is ordered meanwhile.
- [76](bug-76-hidden-payout.md): the web wallet's history hides a payout to the member's account.
- [77](bug-77-small-queries.md): queries of one byte take a guardian to 4 GB.
- [78](bug-78-new-gateway.md): in a flood from hundreds of addresses, a new gateway at a busy mint was slow.
- [79](bug-79-hashes-in-the-quarantine.md): a power cut during a joint repair leaves the chunk hashes where nobody looks.
- [80](bug-80-quitter-and-lost-packet.md): while a cheat voted to quit, each lost packet cost a term.
- [81](bug-81-backed-while-busy.md): the dashboard called a robbed mint "fully backed" for as long as it was busy.
- [82](bug-82-free-transfers.md): anybody can fill the reserve's disk. Those who have money still can, unless the keeper charges a fee.
- [83](bug-83-behind-a-receipt.md): queries that wait behind a shown receipt take memory that is not counted.
- [84](bug-84-gateway-holds-most.md): a crowd that fills a guardian's memory throws out a gateway that brings requests.
- [85](bug-85-leader-that-waited.md): a leader that waited for its open proposals lost its term.
- [86](bug-86-refused-take-back.md): the history is wrong about a token that an overdrawn mint did not let be taken back.
- [87](bug-87-reserve-forgets.md): the reserve forgot its answers after one flipped bit, or without one file.
- [88](bug-88-false-all-clear.md): `proof show` gave an all-clear for a receipt that no guardian had seen.
- [89](bug-89-ceremony-without-a-fingerprint.md): a ceremony could end with nobody able to finish it.
- [90](bug-90-damaged-key-file.md): a damaged key file was taken for another federation's.
- [91](bug-91-lost-deposit-hidden.md): the audit cleared a reserve that had lost a credited deposit.
- [92](bug-92-one-version-two-ledgers.md): guardians that kept different books did not refuse each other.
- [93](bug-93-drowned-in-requests.md): a returning guardian drowned in its own repeated requests.
- [94](bug-94-empty-start-spoils-the-folder.md): one start on an empty folder spoiled the true one.
- [95](bug-95-aborted-and-yet-paid.md): the browser called a write aborted, and the payment was made after a reload.
- [96](bug-96-closed-storage.md): after a full disk, an open web wallet never worked again, and did not say so.
- [97](bug-97-silent-gateways-hide-a-restore.md): behind silent gateways, a wallet showed money that was gone, and paid with it.
- [98](bug-98-panics-at-the-start.md): a guardian panicked at a port that was taken, or a folder that it could not write.
- [99](bug-99-old-folder-with-a-rotten-log.md): an old folder with a rotten log was not noticed, and voted twice.
- [100](bug-100-rotten-marks.md): rot in the marks of three guardians closes the mint for good.
- [101](bug-101-parts-with-a-spent-note.md): a redemption in parts began with a note that the wallet had just found spent.
- [102](bug-102-unchecked-token-in-the-browser.md): with no answer from the mint, the web wallet said that a worthless token could be claimed.
- [103](bug-103-tab-outlives-its-wallet.md): a tab that outlived its wallet ran the next one with the old words.
- [104](bug-104-silent-connection-to-the-reserve.md): one silent connection stopped a guardian's payouts until it was restarted.
- [105](bug-105-late-chunks.md): on a slow link a guardian threw away every chunk that it was sent.
- [106](bug-106-recovered-and-taken-again.md): a backup took offline a locked token that had been recovered.
- [107](bug-107-bystanders.md): the guide's way back from a lost history closed the mint for good.
- [108](bug-108-ready-on-a-hung-volume.md): a guardian whose volume hung went on saying that it was ready.
- [109](bug-109-a-halt-without-end.md): a halt for a member's receipt never ends.
- [110](bug-110-rotten-receipt.md): one flipped bit at the reserve made the audit report a shortfall that did not exist.
- [111](bug-111-copies-after-a-thaw.md): guardians that thaw on slow links drown in copies, and the mint stays closed.
- [112](bug-112-sentinel-paid-first.md): the web wallet paid first with the note that it had asked about.
- [113](bug-113-stakes-from-free-time.md): requests at a guardian with little free time waited up to a third longer.
- [114](bug-114-rotten-list-of-transfers.md): after one flipped bit at the reserve, a restore missed a deposit.
- [115](bug-115-draft-without-a-salt.md): after an upgrade, the web wallet never finished a pending request.
- [116](bug-116-old-reserve.md): a reserve that went back to a backup let money be deposited twice.
- [118](bug-118-lucky-seeds.md): tests that passed by the luck of their seed.
- [120](bug-120-full-disks.md): one unit filled every disk.
- [122](bug-122-failed-unlink.md): a failed unlink counted as done.
- [154](bug-154-asking-each-other.md): two guardians that were behind asked each other.
- [Every log damaged](bug-every-log-damaged.md): one flipped bit in each ordering log closed the mint for good.
