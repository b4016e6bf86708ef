# Bug 204: after a power cut of more than f, the mint waits for the reserve

**A limit:** see [no folder vouches for itself](../no-folder-vouches-for-itself.md). What follows is from before that.

**Open.** It costs time, and no money. A separate test showed it on real processes.

**How it shows.** All guardians reboot on whole folders while the reserve is down. They stay at the gate until it is back, and then open unaided.

## Two histories that no guardian can tell apart

| | A | B |
|---|---|---|
| at T | The power fails everywhere. | Each guardian's disk is imaged. |
| after T | | A member spends a note, and its row is stored. Then the power fails, and the images are put back. |
| an hour after T | The guardians start. The reserve, the member and its gateway stay away. | The same. |

The guardians have the same disks, anchors and clocks, and hear the same from each other. If they open in A they open in B, and a *secured* receipt is lost.
So one of the two must give way, and we keep the receipt.

| option | why not |
|---|---|
| An original folder opens without the reserve | It is B. Images of any age would pass in any outage, where [bug 203](bug-203-images-without-rows.md) takes images that hold every row. |
| The same after a timeout | B, with a longer outage. |
| Gateways keep rows too | They are not trusted, and anybody can run one that has none. |

**The test.** federation: `a_power_cut_heals_while_the_reserve_is_down` is expected to fail. The model's case is L6.
