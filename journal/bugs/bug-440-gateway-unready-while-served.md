# Bug 440: gateways failed `/ready` while the mint served

**Found by.** The author of the fix of [bug 371](bug-371-open-with-short-disks.md), which caused it.

**How it showed.** With more than f disks short, one guardian with room served every request. Each gateway's `/ready` was 503, so a load balancer would have closed the mint.

**Cause.** The mint needs t guardians that sign and one that admits. A guardian told gateways one bit for both.

| option | verdict |
|---|---|
| the bit means "signs" | Gateways are ready when all disks are short, which is bug 371 again. |
| a gateway is ready if any guardian says so | One cheat could hide any outage. |
| another bit in the reports between guardians | It takes a new protocol version, and a pause for the upgrade. |
| a notice for "signs, but admits nothing" | Chosen. |

**Fix.** A gateway asks for notice 9 with query 15, once in each session. It is ready while t guardians sign and one of them admits.
The query has a frame of its own, which a guardian of `c2d3a44` ignores. A gateway of `c2d3a44` is told whether the guardian signs, as before. No existing query could stand for it, since such a gateway sends those too.

**Cost.** A query and a notice more in the protocol. [Bug 441](bug-441-cheat-claims-room.md) remained. Its fix asks for f+1 with room, and has replaced this test.

**Test.** `readiness::only_a_guardian_with_room_on_its_disk_says_that_the_mint_is_open`.
