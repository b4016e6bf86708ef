# Bug 743: A rush silenced a shop for minutes

**Found by** a separate test of the wallets.

**How it showed.** The example shop got 200 deliveries at once, on an overloaded machine. Its first answer came after 133 s, and a `GET /` waited 172 s.

**Cause.** Each delivery began its operation at once. Every step reads and rewrites all pending operations, and they all took their steps side by side, so none ended early.

**Fix.** A wallet reissues eight delivered tokens at a time, and the others wait before they are written down. A repeat or a refusal waits for no turn.
`atOnce` could not do that, since it needs the whole list first. The wait never ends in `pending`: a till that is told `pending` may leave the rest to `resume`, which finds only what is written down.

On the same machine, the first of 200 answers now comes after 21 s, and the slowest `GET /` takes 19 s. All are `paid`, for 69 s of processor time in place of 171.
Each token is still verified as it arrives, so the pause that is left grows in step with the rush.

**Cost.** While the mint is silent, each eight new deliveries take the wallet's patience before the next eight begin. [Bug 801](bug-801-late-for-having-waited.md) has what becomes of one whose request is about to expire.

**Test.** "a shop takes a rush in turns" in `web/test/requests.test.ts`.
