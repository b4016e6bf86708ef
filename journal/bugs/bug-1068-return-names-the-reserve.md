# Bug 1068: a returned transfer was shown as the reserve's own, and sent back to it

**Mended.** Found by a separate review.

**How it showed.** A bank kept the first roles in a return. The list named the reserve, and `send-back` exported a transfer to the reserve's own IBAN.

**The cause.** The other side was picked by the direction alone, and only a member's enrolment checked for the own IBAN.

**The fix.** The other side is the party that is not the reserve. One function, `objection_to`, judges every payee.

**The test.** harbormint: `a_return_that_keeps_the_first_roles_is_not_sent_to_the_reserve_itself`.
