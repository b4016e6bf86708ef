# A double tap also answered the confirmation

**Found by** a separate test of the screens, in Chromium with touch.

**How it showed.** Two taps on "Look at it" paid the request, and two on "Take it back" took the payment back. Nobody had read either question.

**Cause.** A question replaces its form within 100 ms, and its button can appear where the last one was. The guard against double taps held only while one task was busy.

**Fix.** The buttons of every question, and of a restore's offer, wake once it has been shown for 700 ms without a touch. A question that changes begins again.
It needs a timer, since the browser counts a tap on a new element as a first tap, and the busy flag has ended by then. Moving the button would hold for one screen size only.

**Cost.** Each confirmation takes at least 0.7 s.

**Test.** `web/browser-test/taps.test.ts`.
