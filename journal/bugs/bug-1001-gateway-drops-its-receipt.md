# Bug 1001: a restarted gateway threw its receipt away after a change of guardians

**Mended.** A separate test of changing a running mint found it on `8c260d9b`. Guardians and the reserve went back to disk images, the gateway showed them nothing, and one token paid twice.

## The cause

The gateway judged its saved receipt before it had loaded its saved links, so it knew only the founders. It took a receipt that did not verify for a false one.

## The fix

The gateway loads the links first, and does not judge the receipt at its start at all: the file of links may be missing or behind. It shows the receipt to the guardians, who do judge it.
Once the gateway has a receipt of its own, a saved one that still does not verify gives way, so a false one hides nothing. One task now saves both files, the links first.

The gateway's sessions begin anew when a guardian is added or removed. They used to be shown the receipt from the gateway's start, and now get the newest.

`a_restarted_gateway_halts_images_with_a_later_rosters_receipt_even_without_its_links` shows it. The start now waits for the file of links, for at most the 10 s that it already waited for the receipt.

## The same mistake elsewhere

| what is saved | when it is judged |
|---|---|
| a guardian's proofs | too early: [bug 1005](bug-1005-proofs-vanish.md) |
| a guardian's halt file and checkpoints | after the folder's eras are entered, under each roster up to that era's |
| the reserve's eras | each step under the roster before it, from the founding file |
| the audit's file | it keeps only entries that were in order, and judges the rest again |
