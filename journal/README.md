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
- [failover](failover.md): keeping the stall short when two guardians die.
- [store](store.md): keeping 300 million spent notes.
- [catching-up](catching-up.md): coming back with an old, rotten or empty disk.
- [checkpoint-window](checkpoint-window.md): bounding the log when cheats sign no checkpoint, and naming those who sign a false one.
- [rollbacks](rollbacks.md): an old disk that answered, and why the simulator did not mind.
- [quarantine](quarantine.md): telling damage from another version, a failed read and a torn write, and deleting none but the last.
- [lost-history](lost-history.md): an overdrawn keyset, and guardians that have all forgotten the same thing.
- [short-absences](short-absences.md): why a guardian that was away for five seconds stayed useless for five more.
- [peer-network](peer-network.md): connections among guardians that heal by themselves, whatever strangers do.
- [clocks](clocks.md): timers that no setting of the clock can stop.
- [fair-shares](fair-shares.md): a price and an owner for all that a client can ask.
- [siege](siege.md): attacking those prices on real processes, and the two floods that stopped a gateway.
- [payouts](payouts.md): room for them that no cheat can use up, and paying 10,000 a second.
- [gathering-shares](gathering-shares.md): combining shares, and naming who gave a wrong one.

**Members**

- [wallet-and-reserve](wallet-and-reserve.md): one outcome for every transfer.
- [locked-notes](locked-notes.md): a payment that is final without a network.
- [restore](restore.md): from the 12 words back to the money.
- [what-wallets-know](what-wallets-know.md): noticing a restore, and saying no more than is known.
- [linking](linking.md): what denominations and tags give away, and what hiding that costs.
- [web-wallet](web-wallet.md): a second wallet, written from the documents alone.

**Operators**

- [ceremony](ceremony.md): making the keys without a dealer.
- [dashboard](dashboard.md): what a guardian shows, and to whom.
- [readiness](readiness.md): saying truthfully whether the mint serves.
- [fees-and-audit](fees-and-audit.md): fees, rate limits, and checking that the notes are backed.
- [versions](versions.md): telling versions of the protocol apart.

**Speed**

- [measuring](measuring.md): how the benchmark keeps us from fooling ourselves.
- [earlier-runs](earlier-runs.md): what earlier versions measured, back to the first.
- [ifma](ifma.md): curve arithmetic on eight points at once.
- [pairings](pairings.md): the fixed cost of a batch.
- [wire-and-batches](wire-and-batches.md): what a request costs besides the curve.
- [gateway-cost](gateway-cost.md): what it costs the gateway and the load generator.
- [sharing-the-work](sharing-the-work.md): verifying less, and signing sooner.
- [late-vouchers](late-vouchers.md): what cheats can do with that.
- [short-of-cores](short-of-cores.md): the slowest requests when the cores are nearly full.
- [overload](overload.md): when the cores run out.

**Finding what is wrong**

- [history-checker](history-checker.md): judging a run from bytes and public keys.
- [outside-checker](outside-checker.md): judging it again, with none of our code.
- [simulator](simulator.md): whole federations under seeded faults, and the bugs that they showed.
- [mutants](mutants.md): planting bugs, to see whether the tests can fail.
- [cheats](cheats.md): what cheating guardians achieved.
- [floods](floods.md): the floods of the benchmark, and what they did to a mint without defences.
- [policing-peers](policing-peers.md): what a cheat's messages can cost the other guardians.
- [hostile-clients](hostile-clients.md): floods, forgeries and damaged bytes.
