# Bug 1450: a client that had followed a replacement took answers from the images of those who stayed

**Mended.** It was found by reading, while [bug 1016](bug-1016-gateway-overwrites-its-proof.md) was mended. Release 0.5 has it too.

One of four guardians was replaced, and the founders' disk images were put back. A wallet that had followed the replacement kept its links, and still took a token from the images.

## The cause

The three who stayed are a quorum of both rosters, under the same numbers. A client checked who had signed an answer, and never when.

## The fix

Each seating ends an era, and every answer is signed under a ledger's head, which names its era. A client now takes an answer only from the era of its roster or a later one: `Federation::is_current`, and `isCurrent` in the web wallet.

Its links give a least era, by the count of their seatings. Signed restarts raise the true number, so a client also fetches the handover of its last seating, once, and saves that with its links.
The handover names the ledger's head too, which stays the same until the new era's first change. [Bugs 1017](bug-1017-earlier-restart.md) and [1018](bug-1018-too-few-stayers.md) are mended with the same record.

The check is made where a client takes a fresh answer. It is not in `Attestation::verify`: gateways and workers check deposits with that, and must agree with the ledger. Saved receipts are checked as before.

## What it costs

- One more call for each client after a change of guardians, which a gateway answers from memory. At a gateway of 0.5, a wallet repeats it whenever it asks for amendments.
- A gateway's file of links and a wallet's saved links gain the handovers at their end. Earlier files open unchanged. The web wallet's head gains `handover`.
- An answer that was signed before a handover and arrives after it is asked for again.

## The tests

`a_wallet_that_has_followed_a_replacement_takes_no_token_from_the_images_of_those_who_stayed` runs real processes.
`heads::` in `protocol` and `web/test/replacements.test.ts` have the rule, with the handovers that it must refuse.
