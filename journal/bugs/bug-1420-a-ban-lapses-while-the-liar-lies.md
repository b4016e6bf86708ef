# Bug 1420: a guardian that never stopped lying was trusted again every 30 s

**Mended.** A separate review of the client's costs found it.

## How it showed

With one guardian giving wrong shares for 70 s, a client had three batches spoiled, and not one. Each time, the requests under way that counted on the liar needed a round trip to a spare.

## The cause

A ban ends after 30 s, so that a repaired guardian becomes useful again. Nothing looked at the liar's shares meanwhile. So the only way to learn that it still lied was to use them.

## The fix

A few requests are asked of all guardians anyway, and their shares are checked against each other. In the last 5 s of a ban, that check includes the banned guardian, and a wrong share bans it anew.
The ban's own timer could not do that, since the test must come before its end.

## The test

client: `a_guardian_that_goes_on_lying_stays_banned_and_one_that_stops_does_not`.

## What it cost

One search for the liar every 25 s, for which nobody waits. A liar that pauses for those 5 s spoils a batch as before.
