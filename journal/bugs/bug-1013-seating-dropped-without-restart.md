# Bug 1013: a wallet dropped a seating that no restart had lost

**Mended,** together with [bug 1017](bug-1017-earlier-restart.md). A separate test of the fixes for changed rosters found it. For additions and removals, release 0.5 did not have it.
A wallet with a later roster's receipt called the founders' images. It dropped its links, and took a token that had been paid since the images.

## The cause

The fix of [bug 1002](bug-1002-lost-seating-strands-clients.md) asked only for the guardians' word on their last link. Images give that word as truly as a restarted mint does.

## The fix

Both wallets and the gateway drop a seating only if the server's verified eras have a restart, signed by the last roster that the client keeps or by a later one. A gateway now passes on `GET /eras`.

That restart may be older than the images. So a wallet also keeps its links while a receipt of its last 16 operations needs them, and no restart has written that receipt off. A gateway did so already. The wallet shows that receipt to nobody.

## What it costs

- Dropping a seating takes one more call, and a gateway of this release.
- After a restart without `--accept-loss`, a wallet with a lost receipt of the lost roster keeps its links, until a restart writes that off.
- A restart may lose two seatings, of which the first is then made again with the same bytes. A client that sleeps through all that finds the restart signed by too early a roster, and keeps its links. That is from reading, and was not run.

## The tests

`a_client_drops_a_seating_only_after_a_signed_restart`, `a_client_takes_no_restart_from_before_a_seating_for_its_loss`, and the two tests "a wallet keeps an addition" in `web/test/replacements.test.ts`.
