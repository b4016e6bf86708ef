# Bug 682: one look-up of a deposit kept a new mint closed for good

**Found by** a separate check of clients' records.

**How it showed.** The reserve was behind a proxy, and two guardians had started. A member deposited, and looked the deposit up. All guardians then waited for ever, with "the mint has been open before".

**The cause.** The reserve counted a mint as opened once it had shown a deposit to a guardian, which it knew by its address. One cheat could do the same without a proxy.

**The fix.** It takes the passes of more than f guardians, each on the call itself. A certificate has that many honest signers, and they ask only in an open mint.
A new table, `attesters`, lists them. Memory could not, since the reserve may restart between their calls.

**The cost.** A signature check for each of a mint's first look-ups.

**The test.** reserve-server: `a_mint_without_rows_has_opened_once_it_may_have_credited_a_deposit`.
