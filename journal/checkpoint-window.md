# The checkpoint window

## The problem

Blocks are deleted only behind a checkpoint with t signatures. Let f cheats vote but sign none, and one honest guardian be down.
The mint then runs, and nothing is ever deleted: the log, the tails, the log's index in memory and the time to restart all grow.
At 15,000 requests a second the log alone would gain 100 GB an hour. It takes no members either, since cheats can fill their
own lanes with copies of old requests. In [the test](../lab/testkit/tests/cheats/window.rs), with small copies, each honest disk
gained 105 blocks and 640 KB in ten seconds with no member at work.

## The options

We argued these through, and built only the last.

| | keeps | costs |
|---|---|---|
| Turn requests away while too much is uncertified | every threshold | It is no bound. Cheats' lanes pass no admission. |
| Certify with f+1 signatures | service, while the cheats allow it | Three guardians could hand any state to one that returns, stop all others as diverged, and show the audit a false certificate. |
| Keep t for certificates, and prune behind one's own checkpoint with f+1 | the same, and the audit's evidence | Who returns must still take its state on the word of f+1, since the blocks are gone. It takes two kinds of endorsement. |
| **Vote for no block beyond a window above the newest certificate** | every threshold, and bounds all lanes | The mint pauses until the honest guardian is back. |

We first expected f+1 to lose data. It does not: an honest guardian drops a block only when it holds a later state, so each of the
f+1 honest guardians that stored a block still has the one or the other. The trouble lies elsewhere. A checkpoint with f+1 signatures may be on
just one honest disk, and those who set out to fetch it hang if that disk is lost. One honest guardian with bad memory and f cheats would make a false one.
And once a roster can change, a former guardian and two cheats are f+1.

What would that buy? With one honest guardian down, every block and every receipt needs a cheat's help. So the cheats can stop the mint
at will, and no promise covers that case. If the guardian is only slow, they can hold the mint to its pace by withholding their shares.
**The window gives them no power that they lacked,** and the weaker endorsement would trade safety for service that they can take away.
It is also the oldest answer: PBFT's high water mark.

## What was built

The window is three epochs' worth of blocks or of payload, whichever fills first, and never under 256 blocks or 64 MiB. It is measured
from the log, so a restart opens no new one. By default it holds 12,288 blocks or 1.7 GB, which is a minute at peak. The log
also keeps what lies between the last two certificates: usually one epoch, and at worst another window. Blocks that are under way when the payload limit is reached
may pass it by what the lanes hold in memory. With two epochs, a checkpoint would have only one epoch's time to be written and signed. With four, the usual
log during a pause would come to 2.9 GB of the 3 GB that we allow.

Three things had to change so that the pause ends by itself.

- **A recovering guardian signs.** It used to wait until it voted, and it votes only after a new block, which would have waited for
  its signature. A checkpoint follows from final blocks alone, so forgotten votes do not matter.
- **Guardians sign the oldest 32 epochs that are not certified.** They used to sign the newest few and some round numbers, so that a laggard
  would meet them. The window bounds how many there are, and that rule is gone.
- **The pause is not held against the leader.** Waits stand still meanwhile. Had they been reset, a censor could have used each short pause to clear its record.

## A false signature is a proof

An epoch has one true heading. So a signature on another, beside f+1 on the true one, convicts. With t in place of f+1, a cheat would go
unnamed during the very pause that it causes. A guardian keeps up to two signatures of each peer for each open epoch, so a lie cannot be taken back, and
checks later ones against the last 256 certificates.

Recovering or rolling back changes no heading. Diverging does, and a guardian used to sign first and learn of it afterwards. Now it tells its
peers the heading unsigned, and signs once f+1 of them have told it the same. One of those is honest even if it is not counted among the f itself. That costs
one more network delay for each checkpoint, for which no request waits. The t honest guardians are always enough, since t ≥ f+2.

## What remains

- Silence is no proof, so cheats that merely sign nothing go unnamed. So does a false signature for an epoch that f+1 others never sign, or have not reached
  and are over 32 epochs from. Neither does any harm beyond the pause.
- If a quorum goes back to old disks together, the mint makes a second history, and an honest signature from the first would convict. That is beyond f.
- A guardian that diverges while it serves can still be convicted by the heads in its bulletins.
- With epochs of the real size the pause was [tried once](runs/promise-checks.md#on-one-machine-earlier), and only where they end by their number of blocks.
