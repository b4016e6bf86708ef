# The web wallet

It was written from `docs/` alone, without reading the Rust client or wallet. So it tests the documents.
The vectors passed at the first run, and so did the first deposit, payment, lock and restore against
real guardians. No byte in the documents was wrong.

## Where the documents fell short

| Place | What was missing | Now |
|---|---|---|
| `reserve.md` | It cited `hash(domain, value)` from `protocol.md`, which has only `H(name, value)` and adds the prefix itself. | It says how the two relate. |
| `reserve.md` | No web page could call the reserve, so no browser could deposit. | It allows any origin, and says so. |
| `protocol.md`, guardians | The way round a bad gateway is plain TCP, which a browser lacks. | Said: a browser needs one honest gateway. |
| `protocol.md`, locked notes | Whether the prefix hashes the tweak before or after it is reduced. | Said: before. The vector agrees. |
| `protocol.md`, text forms | No form for a token that is too long for one QR code. | Added. |
| `wallet.md`, a refusal | A refusal takes f+1 guardians and "unspent" takes t, so the read after a refusal can show nothing spent. | Said: ask again. |
| `wallet.md`, restoring | A restore can find the notes of the wallet's own pending request, which would then count them again. | Said: count a serial once. |

The last two came from reasoning, and were not seen to happen.

## Choices

**One value in one transaction, and no lock.** A Web Lock around each operation would have made an offline
payment wait for another tab's request that cannot finish. Instead each step is one IndexedDB transaction,
and is recorded only if its operation has not changed. Two tabs may send the same request, which is
harmless. The price is that the whole history is rewritten at each step.

**Served apart from the gateway.** One origin would have spared the reserve its CORS header. But whoever
serves the code can take the money, and a gateway must not be trusted with that.

**Plain numbered QR parts.** A missed part costs one more loop, at 4 parts a second, and a token of 7 notes has
3 parts. Fountain codes would help only with much larger tokens. They were not tried.

**The built files are committed.** So cargo needs no Node. A test fails if they are out of date.

## Speed

On one core of a busy server, in Node 20: hashing to G1 took 4.3 ms, a multiplication 2.6 ms, a whole pairing
25 ms, and a Miller loop with a prepared key 6 ms. So notes are verified together under random weights,
with one Miller loop for each denomination.

A restore is mostly Ed25519 public keys, one for every note that the wallet ever had. In Chromium one took
0.40 ms with `@noble/curves` and 0.087 ms with WebCrypto, which the restore now uses where it can.

| 1,000 requests, 17,000 serials, 7 guardians, in Chromium | three runs | load on 32 cores |
|---|---|---|
| `@noble/curves` only | 14.2, 11.4, 12.9 s | about 135 |
| WebCrypto for the serials | 10.4, 9.5, 9.8 s | about 80 |
| the same | 9.2, 11.4, 9.7 s | about 14 |

The time runs from the button to a spendable balance, so it includes reissuing some 120 notes. The
requests were made by the command-line wallet, and had 17 outputs on average, twice the retail shape.
That past was a kind one. [restore.md](restore.md#time) has harder ones, and the workers that came of them.

## What a review found

Each has a test. All but the last were seen to fail before the fix.

- **An invite could add a keyset,** since the mint's id covers only the first. A payer who had a shop scan
  "the mint's new invite" could sign its own notes, and they were final offline. The Rust wallet knew this,
  and the documents did not say it.
- **A shop's own token, already claimed, came back with a green "Done".** It was taken for a take-back that
  the payee had won. It is now a payment like any other, and is refused.
- Gateways that stalled or claimed to be busy could use up the time before an honest one was asked.
- Carrying on with a restore changed the address again, so a payment locked to it was no longer final.
- A token could be worth no more than the fee for claiming it.
- Showing a payment asked every 2 s if it was claimed. That told the gateway whom the member paid, and for
  a locked one showed the guardians its serials just after their issue. It is now a button.

## What the screenshots showed

- The 12 words were broken in the middle, like the codes in the same kind of field. Codes now have one line.
- Payments that had long been claimed said "Tap to check". Checking by itself would tell the gateway who
  paid offline, so there is now one button for it.
- A spent token was listed as "Received", with "Failed" beside it.
- A payment out ended with the same tick and figure as a payment in, and one that was not final was titled
  "Received". Amounts now have a sign, and the titles are "Sent" and "Not received yet".
- The deposit form came before the empty account that it draws on.

## A test that was wrong

The test of a page that dies in mid-request hung once, on two cores. It lifted its hold on the request
before it reloaded, so the answer could arrive and the page move to another screen. A pause of 2 s there
made it fail. The hung run's ledger, with the redemption made once, fits that. Now the page never gets an
answer, and must show the redemption as waiting before it is reloaded.

## Not tested

A real camera: the test gives the scanner pictures of the other page. Any browser but Chromium. A power cut
during a write to IndexedDB: the tests reload the page, and crash the library around each write of a deposit, a locked payment and a restore.
A token of thousands of notes is verified on the page's own thread, which it would hold for many seconds.
