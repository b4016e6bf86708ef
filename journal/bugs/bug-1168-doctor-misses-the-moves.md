# Bug 1168: `doctor` misses amended addresses that the invite's gateway knows

A separate test of the operator's tools found it on `8c260d9b`. All founders and the reserve had moved, and only the gateway had stayed. `doctor` tried 13 old addresses, while the audit passed with the same invite.

**Cause and fix.** It asked only the guardians and the reserve for amendments. It now asks as the audit does, with `follow_invite`.

**Test.** `the_doctor_learns_of_a_move_that_only_the_invites_gateway_can_tell`.
