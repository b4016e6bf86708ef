# Amendments: the chain

## The problem

Nothing that was decided at the founding could change. A new URL for the reserve changed the federation file's fingerprint, and so voided the invite in every backup (fault 144).
`setup move` could move a guardian only by handing every operator and gateway a new file, and wallets never heard of it.

## Where operators' approvals meet

| option | why |
|---|---|
| The reserve's board, as for restarts | Lost. The amendment that moves the reserve would need the reserve, and the reserve would decide between rivals. |
| t approvals are the link | Lost. Operators change their minds, so two rivals can each gather t, and wallets would split. |
| **Ballots are ledger entries** | Chosen. The ledger keeps one for each operator, so the state is bounded, and its order decides between rivals. |

We did not reuse `Approval`. A third party could post an amendment's approval to the reserve's board, where its higher number would withdraw the operator's approval of a restart.

## The receipt

| option | why |
|---|---|
| A statement in a bulletin, gathered by clients | Lost. Every follower would have to gather t answers, and after a roster has changed nobody could sign the old links again. |
| Signatures gossiped like a checkpoint's | Lost. Another channel, another file, and another way to catch up. |
| **Endorsements are ledger entries too** | Chosen. It costs one more ordering round. The links are then in every checkpoint, so an empty disk gets them with the rest, and any one guardian can serve the chain. |

Carrying takes a position, since the gate witnesses only blocks that change the ledger. Without that, guardians from backups could carry a rival.

## Following

`Federation` is in 64 files. Rather than pass a second value beside it, it holds the chain behind a lock, and only ever grows. All holders of one `Arc` see a new link at once: the reserve's client and the dialler read their address at each call.
A clone is a snapshot.

Links travel over HTTP, one to a page, and not as a query of the sessions. One function then serves gateways, wallets, the audit and operators, and a released server's 404 means "none".
A wallet asks while it reads the restore notices, so a command waits no longer. The number that it asks for shows how current it is, which nearly all wallets share.

## Winding down

Our first thought was that the ledger refuses deposits. That loses money: the transfer is made at the reserve first, and would stay in the mint's account.
So the reserve refuses the transfer, and the ledger credits whatever the reserve took.

Keysets and fees are in [key-rotation.md](key-rotation.md).
