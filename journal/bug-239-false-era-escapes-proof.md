# Bug 239: a cheat that names a false era escapes proof

**Open.** Found by a separate review. No money is at stake: its statements settle nothing, and clients ban it.

**The cause.** No proof spans two [eras](eras-in-statements.md). The same signed statements come from a cheat in a mint that never restarted, and from an honest guardian after a restart that lost the request.
So no rule on today's statements and the federation file can convict the one and spare the other.

| option | verdict |
|---|---|
| compare across eras | It convicts honest guardians, as `what_was_true_in_one_era_convicts_nobody_in_another` shows with the same proofs. |
| the reserve signs its era, with the lie's hash as nonce | A reserve that lies, or has gone back, could frame a guardian. |
| t live guardians sign that their era is not sealed, with the lie's hash as nonce | It looks sound: a later era needs t sealed guardians, and any two quorums share an honest one. |

The last is the one to try. It takes a new query, statement and kind of proof, and a check in the model for guardians that go back. It was not built, for lack of time.

**The test.** protocol: `a_lie_that_names_an_era_which_never_began_convicts`, which is expected to fail.
