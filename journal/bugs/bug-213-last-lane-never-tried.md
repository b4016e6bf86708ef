# Bug 213: redemptions were turned away while a slow guardian had room

**Who found it.** Two simulated tests, once [anchors](bug-201-paid-twice-in-the-window.md) made a guardian with a slow disk trail the others.

**How it showed.** With the reserve down, a client got error 303 at 8,186 unpaid redemptions, where 10,000 are promised.

**The cause.** A client tries a late guardian last, and gave up once t lanes were full. Our first guess, the half second that a block waits for its row, was wrong.

**The fix.** It also tries the other guardians that it is connected to. If one of those is only busy, so is the answer.
Each silent one delays the error by the client's patience and a second, and a cheat can turn it into "busy".

**The tests.** cheats: `a_client_brings_ten_thousand_and_is_then_told_that_payouts_wait`, `a_member_cannot_wedge_the_payouts_with_the_guardians_word_on_his_oldest_ones`.
