# Bug 1066: one member's payee could spoil the file that pays everybody

**Mended.** Found by a separate review. No bank was given such a file.

**How it showed.** A SEPA file had a name with Cyrillic letters and an emoji, and a Brazilian IBAN.

**The cause.** Any valid IBAN and any name were taken.

**The fix** is `sepa.rs`. In euros, an enrolment or a `send-back` is refused for an IBAN outside SEPA, and the file spells names in the basic Latin set. Money that waits for such a payee from before goes back to its member's account at the next export.
Refusing other scripts lost: a name is part of a cash-out address, and people must be able to type their own.

**The cost.** A dependency, `deunicode`. The list of countries must follow SEPA's.

**The test.** harbormint: `an_export_has_only_payees_and_letters_that_sepa_takes`.
