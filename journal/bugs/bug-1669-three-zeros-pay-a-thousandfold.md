# Bug 1669: with no decimals, one column of wages was read in two ways

**Mended.** A separate test of the clients found it.

**How it showed.** At a mint with no decimals, a payroll had three places behind a decimal comma. `1500,000` paid 1500, and `500,000` paid 500000.

**The cause.** There a comma before three digits parts thousands. But surplus zeros were dropped too, wherever that reading failed.

**The fix.** Both wallets refuse three zeros behind the mark for thousands, unless it does part thousands. A payroll with semicolons, which spreadsheets write where the comma is decimal, also refuses `500,000`.
Typed alone, that is still half a million, as those who count in yen expect.

**The tests.** protocol: `zeros_beyond_the_decimals_are_dropped_unless_they_may_be_thousands`, and its twin in `web/test/unit.test.ts`. harbormint: `with_no_decimals_three_zeros_behind_a_decimal_comma_are_no_thousands`.
