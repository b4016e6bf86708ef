# Bug 102: With no answer from the mint, the web wallet said that a worthless token could be claimed

**Mended.**

**Who found it.** A separate review of the wallets suspected it, and a developer reproduced it.

**How it showed.** A phone's words were restored on another device, and then no gateway answered the phone. After 5 s it showed a token, and said "Whoever reads it first can claim the money", with no warning. Its notes were spent.

**The cause.** The fix for [bug 97](bug-97-silent-gateways-hide-a-restore.md) gave the warning to the command line alone. The web wallet's `send` took no answer for "not spent".

**The fix.** The payment records that its notes were not checked, and shows the command line's warning until it is seen spent or taken back. A wallet cannot learn more without an answer, and it must be able to pay offline.

**The test.** `a token whose notes could not be checked comes with a warning` in `web/test/restores.test.ts` failed before.

**What it cost.** Every token that a browser makes offline has the warning too, and a late answer of "not spent" does not take it away. The browser's data gains an optional field.

**A separate review** of the fix found a gap, 5 times of 5. A wallet with no note asked nothing, took that for an answer, and paid with notes that came while it waited.
It now asks again after waiting, and no question counts as unchecked. `notes that arrive while a token is being made are checked too` failed before.
Another found the same for notes that came while spent ones were being dropped. It asks again then too: `and so are those that arrive while the spent ones are dropped` failed before.

A third found two more ways: the answer was about a newer note than those that arrived, or about one that had been dropped meanwhile. So the check now returns the note that was called unspent, and that covers only notes that are no older.
`a check of a newer note does not cover older ones…` and `a spent sentinel that is dropped meanwhile…` failed before.

A fourth reran all those cases, which held. It found that notes from before positions were kept counted as the newest, so that a later note vouched for them. They now count as the oldest, as on the command line: `notes of an earlier version…` failed before.
And a sound wallet warned if older notes came during its question. It now asks again.
A fifth found that such a note then vouched for others that were really older. One of unknown age now vouches for none, so such a wallet warns for as long as it holds one: `but they vouch for no other…` failed before.
Its cases were run again, but that last change had no review of its own.

**Since then** [restore notices](../web-wallet-steps.md#noticing-another-device) have replaced the sentinel, with its ages of notes and this warning, which every offline payment showed. A wallet that has read a notice makes no token until it knows what is left. One that is offline still cannot know, and marks the payment "May not be paid" once it does. The tests are in `web/test/notices.test.ts`.
