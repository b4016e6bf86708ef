# Bug 1096: by its manual, a shop sells at a hundredth of its prices

**Mended.** A separate test of an operator's year found it. The shop's pages said that 12.50 EUR is `1250`, and the operators' pages recommend four decimals, where that is 0.1250 EUR.

The guide's order now gives a `price`, which means the same at any mint. Both pages and the OpenAPI text say what an `amount` counts, with four decimals first. `the_sale_in_the_manual_works_as_printed` runs the guide.
