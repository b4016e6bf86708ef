# Bug 1663: a test of two devices that race failed when they did not

**Mended, in the test.** Found by the full CI.

`two_devices_with_money_of_their_own_that_pay_at_once_pay_each_key_once` demands that one device
loses a race. In 5 of 200 runs none did, and the test failed although each key was paid once. It
now plays the scene again, with every check, until one has lost, and fails after ten plays.
