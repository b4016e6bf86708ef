# Bug 649: A rush of deliveries silences a shop for minutes

**Open. Found by** a separate test of the wallets. No fix has been built, and no test shows it.

**How it shows.** On an overloaded machine, 200 deliveries at once took the example shop 171 s of processor time, and the first answer came after 133 s. Four at a time took 53 s. No answer was wrong.

**Cause,** by reading. Every pending operation is in the head, which each step reads and writes whole, and `takeDelivery` has no limit.

**Left to try.** Let only a few deliveries be written down at a time.
