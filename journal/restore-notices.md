# Restore notices and memos: the servers' side

A wallet used to notice a restore by asking about one of its notes, which identified it (bug 30). A restore also could
not rebuild a locked payment without the payee (bug 127). Both needed something in the ledger. Nothing here was timed.

## Where a notice travels

| option | verdict |
|---|---|
| A ledger entry of its own, paid for by a used tag | It needs its own admission, answer and retries. And a notice that comes before the sweep makes the old device look too early. |
| In the request that takes the notes | Chosen. The notice exists exactly if the notes are gone, and costs an accepted request. |

## What the MAC is of

The first plan was a random value that the wallet chose. Anybody could then copy a notice into a request of their own, and
make a wallet ask about all of its notes. Listing each notice only once stops that, but then a gateway can file a copy
*first*: the old device looks, finds its notes unspent, and never hears of the real one. So the ledger hashes the value from
the request's tag, which only its owner can use, and only once. A notice has 24 bytes, and not the planned 16: with an
8-byte id, one of a million notices could be matched in 2^44 tries.

## How the list is read

| option | verdict |
|---|---|
| t equal signatures on the list's length and hash, with unsigned pages | Fewest bytes. But under a stream of notices, t guardians may never stand at the same length. |
| Pages of 256, settled place by place like any read | Chosen. No new rule: f+1 for a notice, t for the end. |

The price is that a wallet gets five to seven signed copies of each page, so at most 43 KB for a full one. At one restore
for each member a year, two million members file 5,500 a day, which is 0.7 to 0.9 MB for a wallet. A larger mint will need
pages that travel once, or a list split by bits of the seed's hash.

## Memos

The wallets wanted the memo as a field of the record. A released gateway hangs up on a statement that it cannot decode, so
anybody could have cut one off by asking it for such a record. Memos have a query of their own instead.
In the store a memo follows its record in the same value, so records without one keep their bytes.
