# Bug 1097: a till's key reads older sales

**Mended.** A separate test of the wallets and the shop found it. A till could read any order by its `id`, and in the first hour of a day the sales of the day before yesterday.

Reading an order had no limit of age, and the sales' limit was 49 hours and not two days. A till now gets error 751 for an order that ended over 49 hours ago, by any call that shows one, and its sales begin with yesterday in the zone that it names.

The test is `a_tills_key_sees_no_order_from_before_yesterday`.
