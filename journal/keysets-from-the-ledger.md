# A guardian takes keysets only from its own ledger

## The problem

A guardian that has not caught up takes amendments from its peers or the reserve, to find guardians that have moved. A signed restart can lose links that the reserve goes on showing.
That was harmless while links only held addresses. With rotation they hold keysets, and a batch is valid only if its keysets are known. By reading, we found two failures:

- Just after the restart, t guardians could accept a request for notes in the lost keyset. It would spend its inputs, and nobody could sign its outputs.
- A guardian that held the lost links could not follow the ledger's. At a replay it would skip a batch in a later keyset as malformed, and its state would differ from the others'.

## The options

| option | verdict |
|---|---|
| Replace the links with the ledger's every 2 s once it has caught up, as for addresses | Too late: the replay comes first. |
| Have the ledger refuse outputs in keysets that it does not know | It mends only the first failure. |
| Two copies of the federation: one for dialling and the pages, and one for verifying that follows only the ledger | Chosen. An honest guardian attests a batch only once its ledger has the keyset, so every replay has it before that batch's block. |

The test is federation: `no_guardian_takes_a_keyset_that_a_restart_has_lost_and_a_later_rotation_works`. Clients had [bug 876](bugs/bug-876-clients-keep-a-lost-rotation.md).
