# The journal

One file for each key decision: the problem, the options with their figures, and what we got wrong.

An entry tells what was true when it was written, and its figures are of the code as it then was.
[`docs/`](../docs) says how things are now. Start with [the architecture](../docs/architecture.md).

| folder | holds |
|---|---|
| this one | decisions and reviews, listed below |
| [`bugs/`](bugs/README.md) | one file for each bug: its cause, its fix and its test |
| [`runs/`](runs) | records of benchmarks and fault tests, with their data and charts |
| [`patches/`](patches) | attempts that lost, each named after its entry |

**The design**

- [signature-scheme](signature-scheme.md): why a note bears a threshold blind BLS signature.
- [security-arguments](security-arguments.md): why each promise holds, and all its tests.
- [bulletins](bulletins.md): one kind of signed message for all that a guardian says.
- [recovery-tags](recovery-tags.md): how the ledger finds a request again.
- [a-tree-without-circles](a-tree-without-circles.md): giving each stage its own state, and what a count of circles missed.
- [ordering](ordering.md): lanes, and one long-lived Simplex engine.
- [engines](engines.md): Simplex against AlephBFT, in the real system.
- [waits](waits.md): every wait in ordering, and what ends it.
- [full-links](full-links.md): why a full link stopped the mint, and bounding a lane in time.
- [pacing](pacing.md): why full links stood a third idle, and spacing out a lane.
- [quiet-mint](quiet-mint.md): no views while nothing waits, and a slow disk that becomes needed.
- [planned-stops](planned-stops.md): what a guardian does on SIGTERM, and how staged programs are started together.
- [failover](failover.md): keeping the stall short when two guardians die.
- [slow-guardians](slow-guardians.md): a slow disk that is needed, and a slow leader.
- [store](store.md): keeping 300 million spent notes.
- [larger-than-memory](larger-than-memory.md): the index on disk, and a filter that fits a memory setting.
- [memory-under-load](memory-under-load.md): why a guardian with 512 MB took 825.
- [catching-up-at-speed](catching-up-at-speed.md): why a guardian never caught up at 50,000 a second.
- [catching-up](catching-up.md): coming back with an old, rotten or empty disk.
- [checkpoint-window](checkpoint-window.md): bounding the log when cheats sign no checkpoint, and naming those who sign a false one.
- [rollbacks](rollbacks.md): an old disk that answered, and why the simulator did not mind.
- [quarantine](quarantine.md): telling damage from another version, a failed read and a torn write, and deleting none but the last.
- [lost-history](lost-history.md): an overdrawn keyset, and guardians that have all forgotten the same thing.
- [no-folder-vouches-for-itself](no-folder-vouches-for-itself.md): the roll call, rows that go with the vote, block keys and final halts.
- [founding-once](founding-once.md): only the ceremony's own folder begins a ledger on the reserve's word.
- [the-gate](the-gate.md): why a start waits for a witness from outside its data folder.
- [signed-restart](signed-restart.md): how t operators reopen a mint that stays closed.
- [converting-version-0](converting-version-0.md): how the oldest data folders open, and why that takes a new era.
- [amendments](amendments.md): how t operators change a running mint, and how everybody follows.
- [key-rotation](key-rotation.md): making keys in a running mint, with absentees and cheats.
- [Replacing a guardian](replacing-a-guardian.md): peers repair the seat's shares, and the ledger ends its own era.
- [Adding and removing guardians](adding-and-removing-guardians.md): every keyset is shared anew, and why all that stay must take part.
- [Pledges](pledges.md): why a leaver cannot carry on the old era with guardians that missed the handover.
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
- [naming-verifiers](naming-verifiers.md): the author names who verifies and signs each batch, so that load follows speed.
- [balancing](balancing.md): giving each guardian as much work as it can do, and holding back before any refuses.

**Members**

- [reserve-waits](reserve-waits.md): why the reserve answers only once its guardians have confirmed it.
- [one-meaning-of-confirmed](one-meaning-of-confirmed.md): why every change of the reserve has a line that guardians pin.
- [mirror](mirror.md): why no confirmed entry is lost with the reserve's disk.
- [replacing-the-reserve](replacing-the-reserve.md): a new reserve when its key is lost, while the mint is closed.
- [through-a-bank](through-a-bank.md): how each credit and payout happens once, and what is not built.
- [fine-fees](fine-fees.md): a fee below a cent, with prices that still read 12.50.
- [printed-codes](printed-codes.md): how many customers pay one sign, although a request is paid once.
- [wallet-and-reserve](wallet-and-reserve.md): one outcome for every transfer.
- [locked-notes](locked-notes.md): a payment that is final without a network.
- [restore](restore.md): from the 12 words back to the money.
- [what-wallets-know](what-wallets-know.md): noticing a restore, and saying no more than is known.
- [restore-notices](restore-notices.md): noticing it with a question that is the same for all.
- [locked-payments-in-a-restore](locked-payments-in-a-restore.md): finding them from the words alone.
- [wallet-defaults](wallet-defaults.md): what the command-line wallet does unasked.
- [payment-requests](payment-requests.md): what makes a payment final offline, and why a shop gets no locked token.
- [paying-once](paying-once.md): why a request fixes its payment's tag, and why a pointer comes first.
- [put-back-data](put-back-data.md): a browser's old data hands out no spent note, and what it cannot know.
- [shops-and-payrolls](shops-and-payrolls.md): paid exactly once, many at a time, and a wallet whose costs stay flat.
- [review-of-paying-once](review-of-paying-once.md): what a separate review found in the new payments, and which impossible cases stand.
- [review-of-resizing](review-of-resizing.md): adding and removing guardians, where a false dealing outruns its complaint, and the bounds of the field on AVX2.
- [review-of-the-bank-and-upgrades](review-of-the-bank-and-upgrades.md): bank files, SIGTERM, staged programs and `doctor`, tried as a new operator would.
- [review-of-the-bank-for-members](review-of-the-bank-for-members.md): enrolment, cash-out, tellers, statements and pledges, read and tried. A double credit, and what a restore costs.
- [review-of-the-handover](review-of-the-handover.md): a separate check of replacing a guardian, and a fork by the leaver, f cheats and guardians that missed it.
- [review-of-the-last-changes](review-of-the-last-changes.md): a separate check of resharing, the merged pairing, flow control and the changed tests, and a founding and a change of size by the manual.
- [review-of-the-money-fixes](review-of-the-money-fixes.md): a separate check of the fixes that followed, the probe's runs, and a request that was paid twice across the upgrade.
- [review-of-the-new-pipeline](review-of-the-new-pipeline.md): a separate check of ordering while verifying, named verifiers and batched deposits, and of the tests that they changed.
- [a-shop-is-paid-once](a-shop-is-paid-once.md): cashing cheques and tokens under an order's tag, and one pointer for a page of orders.
- [a-payee-with-no-note](a-payee-with-no-note.md): why a request can take a second tag.
- [what-a-wallet-cannot-know](what-a-wallet-cannot-know.md): why no words restore an open token that was never reissued.
- [return-tags](return-tags.md): how every device learns that a token with a key was taken back.
- [slots](slots.md): how a payee's words find a final token, and what that shows.
- [the-shops-books](the-shops-books.md): books that go back in time, refunds with no amount, and wage files in doubt.
- [web-wallet-crowd](web-wallet-crowd.md): many payments at once in Node.
- [web-wallet-records](web-wallet-records.md): calls that cost the same after 100,000 operations, and the curve in WebAssembly.
- [web-wallet-rotation](web-wallet-rotation.md): keysets that change under an open wallet.
- [web-wallet-steps](web-wallet-steps.md): versioned data and typed steps in the browser.
- [linking](linking.md): what denominations and tags give away, and what hiding that costs.
- [web-wallet](web-wallet.md): a second wallet, written from the documents alone.

**Operators**

- [ceremony](ceremony.md): making the keys without a dealer.
- [dashboard](dashboard.md): what a guardian shows, and to whom.
- [founding-in-six-commands](founding-in-six-commands.md): three steps of `setup`, and a certificate that renews itself.
- [the-manual](the-manual.md): splitting the documents by reader, and what missed its length.
- [review-by-a-newcomer](review-by-a-newcomer.md): finding things in the code by their names, and reading the manual for the first time.
- [operating](operating.md): packages, the options that all servers share, and trying the guide.
- [readiness](readiness.md): saying truthfully whether the mint serves.
- [fees-and-audit](fees-and-audit.md): fees, rate limits, and checking that the notes are backed.
- [versions](versions.md): telling versions of the protocol apart.

**Speed**

- [measuring](measuring.md): how the benchmark keeps us from fooling ourselves.
- [parity](parity.md): loss that costs no round trip, and why a step from idle collapsed.
- [behind-nat](behind-nat.md): finding closed ports. Relays are not built.
- [quic](quic.md): links that lose packets, and the window that starved.
- [thin-lines](thin-lines.md): ordering's own traffic at a light load.
- [real-packets](real-packets.md): losing and queueing them in the benchmark.
- [tracing-steps](tracing-steps.md): where the wait goes, in each report.
- [benchmark-runs-before-0.5](runs/benchmark-runs-before-0.5.md): ramps, loss and curve work, as the manual had them.
- [benchmark-runs-on-one-machine](runs/benchmark-runs-on-one-machine.md): the closing runs on one machine, and what each failure looked like.
- [benchmark-runs-after-the-release](runs/benchmark-runs-after-the-release.md): the runs on the way to twice its rate.
- [benchmark-runs](runs/benchmark-runs.md): the runs up to the first release.
- [earlier-runs](runs/earlier-runs.md): what earlier versions measured, back to the first.
- [ifma](ifma.md): curve arithmetic on eight points at once.
- [curve-work](curve-work.md): why a guardian spends more than the microbenchmarks say, smaller jobs, and a product with fewer multiplications.
- [fixed-costs](fixed-costs.md): merged pairings, hashes side by side, reading ahead while applying, and what stands between a guardian and twice the rate.
- [guardian-cpu](guardian-cpu.md): a shorter product on AVX2, the size of jobs, and how far a guardian is from its roofline.
- [curves](curves.md): one set of algorithms on three fields, and what each gains.
- [pairings](pairings.md): the fixed cost of a batch.
- [wire-and-batches](wire-and-batches.md): what a request costs besides the curve.
- [a-vanished-gateway](a-vanished-gateway.md): how a wallet tells a gateway that is gone from a slow mint.
- [many-deposits](many-deposits.md): asking the reserve about many deposits in one call.
- [gateway-cost](gateway-cost.md): what it costs the gateway and the load generator.
- [sharing-the-work](sharing-the-work.md): verifying less, and signing sooner.
- [late-vouchers](late-vouchers.md): what cheats can do with that.
- [ordering-while-verifying](ordering-while-verifying.md): what the two votes mean, and when a batch is proposed.
- [short-of-cores](short-of-cores.md): the slowest requests when the cores are nearly full.
- [pooled-jobs](pooled-jobs.md): large jobs, hints, and spares that breed no work.
- [rate-on-seven-machines](runs/rate-on-seven-machines.md): the highest rate against `977a911`, and what stops it.
- [scaling-out](scaling-out.md): seven guardians with workers, on the way to 100,000 a second, and why whole requests are still ordered.
- [peak-on-many-machines](runs/peak-on-many-machines.md): the peak with loss, faults, floods and overload.
- [twice-the-rate](runs/twice-the-rate.md): ramps against `1de76c81`, with workers, and the peak with loss.
- [where-the-time-goes](runs/where-the-time-goes.md): the reissue at full size beside its limits, and what the machines were doing.
- [closing-runs](runs/closing-runs.md): the last code on many machines, and why it misses what it misses.
- [fast-lanes](fast-lanes.md): why rules for thin links shed load on fast ones.
- [the-core](the-core.md): what a guardian spends outside the curves.
- [workers](workers.md): a guardian on several machines.
- [overload](overload.md): when the cores run out.
- [one-rule-for-the-limit](one-rule-for-the-limit.md): why gateways turned away load that the mint could serve.
- [one-window](one-window.md): one rule for overload at gateways and lanes, which is built and did not land.
- [one-door](one-door.md): how a gateway lets work in, and why the throttle stays.
- [review-of-the-door-and-six-limits](review-of-the-door-and-six-limits.md): changed tests, the door, and which arguments about the same bits stand.
- [review-of-the-tilt-and-the-limits](review-of-the-tilt-and-the-limits.md): the defence against a last dealer, and which of twenty-one further limits stand.
- [review-of-the-stricter-checks](review-of-the-stricter-checks.md): the checks that were made strict again, and fourteen that were weaker.
- [review-of-the-last-changed-tests](review-of-the-last-changed-tests.md): nine more checks that were weaker, of which one is back.
- [review-of-the-last-fixes-of-the-clients](review-of-the-last-fixes-of-the-clients.md) and [of the servers](review-of-the-last-fixes-of-the-servers.md): what those fixes could break, their changed tests, and which limits stand.
- [one-request-one-call](one-request-one-call.md): how wallets keep from feeding a crowd, and the calls of a payment.
- [sharing-reads](sharing-reads.md): what wallets' questions cost, and who pays.
- [real-wallets](real-wallets.md): the benchmark's members as real wallets, and where a gateway's time goes for one.
- [the-slowest-guardian](the-slowest-guardian.md): the size of jobs, less overhead in verifying, and why a guardian's time fell so little.
- [first-seconds](first-seconds.md): loans for new sessions, the replay after a power cut, and the floor of a handover.
- [flow-control](flow-control.md): guardians that stall or withhold, the gateway's limit and its hint, and runs that seemed to hang.

**Finding what is wrong**

- [history-checker](history-checker.md): judging a run from bytes and public keys.
- [outside-checker](outside-checker.md): judging it again, with none of our code.
- [promise-checks](runs/promise-checks.md): the runs of the probe and that checker.
- [upgrade-fixtures-and-probe-runs](runs/upgrade-fixtures-and-probe-runs.md): opening released data, and the probe's runs since.
- [rollback-review](rollback-review.md), [wallet-review](wallet-review.md), [review-of-the-faster-mint](review-of-the-faster-mint.md), [review-of-rotation-and-the-shop](review-of-rotation-and-the-shop.md), [closing-review](closing-review.md), [review-of-the-six-rules](review-of-the-six-rules.md), [review-of-the-mirror](review-of-the-mirror.md): separate reviews on real processes.
- [simulator](simulator.md): whole federations under seeded faults, and the bugs that they showed.
- [mutants](mutants.md): planting bugs, to see whether the tests can fail.
- [cheats](cheats.md): what cheating guardians achieved.
- [floods](floods.md): the floods of the benchmark, and what they did to a mint without defences.
- [policing-peers](policing-peers.md): what a cheat's messages can cost the other guardians.
- [hostile-clients](hostile-clients.md): floods, forgeries and damaged bytes.
- [runs-after-the-fixes](runs/runs-after-the-fixes.md): the probe and the property tests, after bugs 200 to 399.
- [runs-after-bug-500](runs/runs-after-bug-500.md): the probe, before and after bugs 500 to 699.
- [runs-after-bug-640](runs/runs-after-bug-640.md): the probe, the fault workloads and what the fixes cost.
- [last-runs](runs/last-runs.md): the tests ten times under load, and the long checks after bug 873.
- [closing-checks](runs/closing-checks.md): the simulator, fuzzers, planted bugs, aarch64 and the README for 0.5, and the one seed that failed.
- [full-size](runs/full-size.md): races, a liar and a returning guardian with 300 million spent notes.
- [last-caveats](runs/last-caveats.md): five caveats that had no verdict.
- [long-runs](runs/long-runs.md): the bugs' first scripts, the storms, the fault workloads and an upgrade under load.
- [A record against 179 promises](runs/record-against-179-promises.md): the separate tests behind [their table](runs/promises-at-5a532f41.md), and [the first list](runs/first-list-of-promises.md).
- [contradictions](contradictions.md): 26 places where the documents disagreed, and how each stands.
- [refused-work](refused-work.md): features and speed work that landed a release late, and the bugs that they found.
- [merging-the-late-work](merging-the-late-work.md): how that work met 430 commits of fixes, and what stayed out.
- [tests-changed-by-the-redesigns](tests-changed-by-the-redesigns.md): which fault tests became weaker, and the two faults that they hid.
- [ci](ci.md): one pool of tests, seeds for their draws, and where a clean build spends its time.
- [Mistakes in deployment](mistakes-in-deployment.md): blank variables, fees in cents, closed ports, and builds without the lock file.
- [keysets-from-the-ledger](keysets-from-the-ledger.md): why a guardian verifies with no keyset that its own ledger lacks.
