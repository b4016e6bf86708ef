# Bug 1075: a reversal was taken for certain beside a credit that may be a repeat

**Mended.** Found by a separate test of the bank's files.

**How it showed.** A reversal dismissed the listed repeat of a credit, and the member kept the credit. Where the listed credit was no repeat, its reversal stayed open, and cancelled next month's good transfer without listing it.

**The cause.** A credit that may repeat another has two readings, and the reversal went by one.

**The fix.** A reversal passes over such a credit while a member holds one like it. One that stays open beside it is no longer certain, so the next equal transfer is listed and not cancelled.

**The cost.** That next transfer waits for the keeper. [Bug 1081](bug-1081-reversal-takes-the-earlier-credit.md) is what is left.

**The tests.** reserve-server: `a_reversal_takes_the_credit_and_not_its_listed_repeat` and `a_reversal_that_a_listed_credit_may_answer_swallows_no_later_one`.
