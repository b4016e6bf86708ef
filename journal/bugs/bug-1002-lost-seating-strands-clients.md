# Bug 1002: a restart that lost a seating stranded every client that had followed it

**Mended,** together with [bug 1018](bug-1018-too-few-stayers.md). A separate test of changing a running mint found it on `8c260d9b`. After `--accept-loss` had lost a removal, the gateway and the wallets kept the lost links for good, and no answer verified.

## The cause

A client drops links on the guardians' fresh word about their last link. Both wallets and the gateway checked that word against the numbers and the size of the lost roster.

## The fix

The client first fetches the server's links. A head counts if t of the roster *that it leads to* report it. Former guardians can sign as that roster for ever, so 2f+1 of the signers must also be in the client's own roster.
Any 2f+1 share an honest guardian with the t that have the client's links. `HeadReport::agreed` has the rule, and `isAgreed` in the web wallet.

After several lost seatings the two rosters may share fewer than 2f+1. It then takes all that they share, and more than f, so that one is honest. That one could only mislead if it had missed the changes.
The ledger seats nobody until enough guardians of every earlier roster have pledged to rule that out, and a guardian that has pledged now reports no head.

A gateway used to pass on the first t reports that agreed, which may lack the ones that a client needs. Giving the rest 375 ms more was too little: see [bug 1014](bug-1014-distant-guardian-strands-clients.md).
This fix also let clients follow disk images, which is [bug 1013](bug-1013-seating-dropped-without-restart.md).

## What it costs

While a replacement is pledged and not finished, no client can drop links. The messages are unchanged.

## What cannot be told

Let the rosters share at most f of the client's guardians. In one history a restart has lost the seatings, and the earlier roster is the mint again. In the other nothing is lost, and the earlier roster's members, who are all former guardians or tolerated cheats, lie.
They hold the same keys in both. They can also sign a seal, a new reserve and a restart. The client's other guardians are gone in the first history, and can be cut off in the second. So the client receives the same bytes, and it keeps its links.

A separate review showed that this stands only if the reserve's key is lost too. A reserve that is put back from a backup keeps its key, and countersigns a restart that former guardians cannot make. So the usual case is no limit, but bug 1018.

## The tests

`a_gateway_and_wallets_drop_a_removal_that_a_restart_has_lost` runs real processes. `heads::` in `protocol` and `web/test/replacements.test.ts` have the rule, with the forgeries that it must refuse and the safe default.
