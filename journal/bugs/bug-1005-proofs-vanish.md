# Bug 1005: true proofs vanished after a restart or a change of guardians

**Mended.** Separate tests of the core and of changing a running mint found three ways on `8c260d9b`.

| how it showed | the cause | the fix |
|---|---|---|
| A restarted guardian showed no proof about a rotated keyset. | It judged its saved proofs once, before its ledger had loaded the keysets. | A proof that does not hold is judged again whenever the links change. |
| Adding or removing any guardian cleared the convictions of one that stayed. | Saved proofs were judged under the present roster. | They are judged under each roster, and shown against the present seat of the culprit's key. |
| A proof was never saved if an earlier guardian with that number had committed the same offence. | The file was named by number and offence, and a finished file is not written again. | It takes the next free number. Nothing reads the number in the name. |

The files' format is unchanged. `proofs_outlast_a_restart_a_renumbering_and_a_second_cheat_with_the_same_number` shows all three.
