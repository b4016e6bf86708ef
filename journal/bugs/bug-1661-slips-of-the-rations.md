# Bug 1661: two slips of the reserve's rations

**Open.** A separate test of the fix of [bug 231](bug-231-one-unit-fills-the-reserve.md) found both, once one member had used the shared ration up. No money is lost or stuck.

- A deposit that was told `busy` stays pending after `deposit all` has emptied the account, so `check` keeps exiting with 3.
- A credit that follows another member's debit at the counter, of the same amount, brings no ration. It is taken for cash that was brought back.

**No test** shows them.
