# Bug 1131: the library cannot pay an amount that takes over about 7,500 notes

**Mended.** A separate test of the wallets found it.

At a mint with a fee, a till had taken 8,400 payments. A lock of most of its balance failed with "You cannot pay that much and the mint's fee as well", with plenty to spare.

A payment had 64 rounds of change, and a round merges 128 notes. A merge of a full request now counts as no round. It leaves the pile smaller, so the rounds still end. The Rust wallet has no such limit.
Each round plays all later ones through, so the time grows faster than the pile: 8,400 notes take about 20 s of one core.

`web/test/piles.test.ts` fails without the fix.
