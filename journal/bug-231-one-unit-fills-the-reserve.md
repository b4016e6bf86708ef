# Bug 231: one unit could fill the reserve's disk

It is what [bug 82](bug-82-free-transfers.md) left under the default `--transfer-fee 0`.

**How it showed.** A holder of one unit transferred it again and again, at about 270 bytes each. On a full disk the reserve stops.

**The cause.** A transfer was free, and the journal is kept for ever.

| option | verdict |
|---|---|
| a default fee of 1 | Nobody could deposit all that was credited, in every mint that is upgraded. |
| a few free transfers for each account | The unit moves on to a new key. |
| a pace for free transfers, or a margin on the disk | The disk fills later, or nearly, and the same holder then keeps honest transfers out. |
| free transfers in proportion to the keeper's credits, and then a fee of 1 | Chosen. Nobody is shut out, and each further movement costs its maker a unit. |

**The fix.** The first 262,144 transfers are free, and as many again for every 8,192 credits. While those are used up, the fee is 1, and `/terms` says so. Wallets read that before each transfer.
The counts follow from the journal, so nothing new is stored. Free transfers come in lots, or the fee would come and go with every credit, between a wallet's quote and its transfer.

**The cost.** A holder of one unit can still waste 70 MB, and 9 kB for each credit, and so make everybody pay 1. So can honest members who make more than 32 transfers for each credit.
The few transfers that were quoted just before the fee begins pay it too, or are refused if they would empty their account.

**The test.** reserve-server: `one_unit_does_not_grow_the_journal_without_end`. It was an expected failure that allowed 100 transfers, and now begins ten before the end of the free ones.
On real processes with default settings, one unit made 262,143 transfers after one deposit, and was then refused. A wallet still deposited and redeemed, and the fee outlasted a restart.
