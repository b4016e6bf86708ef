# Bug 781: a late approval of a wind-down did not wait for the reserve

**Found by** a separate test of the reserve. It is what the fix of [223](bug-223-deposits-after-wind-down.md) had left.

**How it showed.** A sixth operator was told "It is in force already." A reserve that was cut off then took deposits for 8 s.

**The cause.** That answer came before the step that tells the reserve, or waits.

**The fix.** Both answers follow that step.

**The cost.** The command takes 10 s longer while the reserve is away.

**The test.** federation: `an_operator_who_approves_a_wind_down_late_waits_for_a_silent_reserve_too`.
