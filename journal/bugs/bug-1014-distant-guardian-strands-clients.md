# Bug 1014: one distant guardian stranded clients after a restart had lost a replacement

**Mended.** A separate test of the fixes for changed rosters found it. The gateway of release 0.5 did not have it.
All four guardians ran, and the pages of one took 0.6 s longer. The gateway and its wallets kept the lost links, and could not pay.

## The cause

Reports of the last link were collected until 375 ms after t agreed. The leaver was one of those, and the client needed all three who had stayed.

## The fix

The 375 ms are gone. If t agree, but too few of them are in the client's roster, the client asks again for more reports than it has, with `?over=N` at a gateway. Each guardian then has 6 s.
Waiting for all guardians at once would have let a silent one, whom nobody needs, use up a wallet's patience. The existing 1.5 s could not serve, since messages may be 5 s late.

It costs up to f more rounds of questions, and only while links are dropped.
`a_client_waits_for_a_slow_guardian_whose_word_it_needs` shows it, and "a wallet has the gateway wait for a slow guardian" in `web/test/replacements.test.ts`.
