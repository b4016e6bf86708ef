# Bug 1158: a teller's double tap wipes the order to hand out cash

A separate test of the screens found it on `8c260d9b`, at a phone's size. **Next member** appeared where **Enter it** had been, and took the second tap. The member was debited, and the teller never saw "Hand out 5.00 EUR now".

**Cause.** The answer's only button could be pressed from its first moment, and the answer was then shown nowhere.

**Fix.** A button that has just appeared takes no press for 0.7 s, and the counter shows the last entry. We did not rely on the layout, since a heading of one line or two moves each button by its own height. The page had no timer that could do this job.

**Test.** "who taps twice still sees the answer" in `web/browser-test/teller.test.ts`.
