# Bug 371: a mint that turns every request away says that it is open

**Found by.** A separate test of storage.

**How it showed.** With all disks under the margin, none of 11 requests was served in 20 s. Every `/ready` was 200.

**Cause.** The judge looked only at work that had been admitted.

**Fix.** It asks the function that admits. A short disk is an obstacle at once, and any other shortage once the ledger has stood still under it for 3 s. `GuardianStalled` pages for both.
Such a guardian still signs, so its peers count it, and one with room rightly says that the mint is open. A short one gives the outage as `unknown`.

**Cost.** It caused [bug 440](bug-440-gateway-unready-while-served.md).

**Test.** `readiness::only_a_guardian_with_room_on_its_disk_says_that_the_mint_is_open`, and `turning_requests_away_is_an_obstacle_only_while_none_is_decided`.
