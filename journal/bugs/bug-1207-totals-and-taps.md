# Totals followed the search, and the till took a second tap

**Mended.** A separate test of the screens found it.

## How it showed

The wallet's **Taken** counted only a search's matches, counted the member's own money, and vanished at about 100 payments. Its file had days in UTC, and a screen kept the last one's scroll position. The till's **Takings** stayed on the old day, and its total and file followed the search. A double tap could end a printed code, any fragment erased the key, an error could lie off the screen, and a refused token gave no reason.

## The cause

Totals were sums of the rows on the screen. The till showed each new button at once.

## The fix

The wallet loads whole days, and sums them apart from what it lists. The till asks for the day and for the search separately, and follows midnight. No button of the till takes a tap for 700 ms after its screen has changed, and ending a code asks first.

## The tests

In `web/browser-test`: `screens.test.ts`, "a small screen", and `cashier.test.ts`. `web/test/books.test.ts` loads a day of 250 operations. The reason for a refused token has no test.

## What it costs

A search at the till makes two calls.
