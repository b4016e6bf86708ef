# A reload just as a redemption ended showed an empty form

**Mended.** A separate test of the screens found it.

## How it showed

About 2 of 11 reloads, 200 to 300 ms after the press, showed the form and no outcome. That invites a second redemption.

## The cause

The page noted what it had begun in the history entry's state. The step to the outcome replaced that entry, while the reload had already taken the form's address.

## The fix

The page keeps the note until the member leaves the outcome, and hands it over a reload in the tab's session storage. All forms that move money share it, in `lines.ts`.

## The tests

In `web/browser-test`: `screens.test.ts`, "shows a redemption's outcome after a reload that has overtaken it". It puts the page into the state that the race leaves.

## What it costs

None.
