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
- [short-absences](short-absences.md): why a guardian that was away for five seconds stayed useless for five more.
- [peer-network](peer-network.md): connections among guardians that heal by themselves.
- [gathering-shares](gathering-shares.md): combining shares, and naming who gave a wrong one.

**Members**

- [wallet-and-reserve](wallet-and-reserve.md): one outcome for every transfer.
- [locked-notes](locked-notes.md): a payment that is final without a network.
- [restore](restore.md): from the 12 words back to the money.
- [web-wallet](web-wallet.md): a second wallet, written from the documents alone.

**Operators**

- [ceremony](ceremony.md): making the keys without a dealer.
- [dashboard](dashboard.md): what a guardian shows, and to whom.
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
- [cheats](cheats.md): what cheating guardians achieved.
- [hostile-clients](hostile-clients.md): floods, forgeries and damaged bytes.
