# Bug 1665: the probe has never passed a whole run on an old mint

**Open in part.** Every part has now been played there, but no single run has kept every rule. [The runs](../runs/old-mint.md) have the details.

## Mended

| what failed | cause | now |
|---|---|---|
| `two_tills` ran out of time | The product: [bug 1761](bug-1761-every-start-checks-every-share-key.md). | It is kept, with the same limit. |
| `crowds_at_the_gateways` | The product: [bug 1762](bug-1762-refusals-on-credit.md). | It is kept at a load of about 100. At 300 and more, floods in HTTP/2 still break it. |
| `full_disks` | The scene. Each guardian that stops frees a megabyte or two of the shared disk. We saw the room rise from 12 to 17.7 MB, and the last guardian rightly runs on above 16. | The scene goes on filling. |
| `proof verify` said only that a true proof "proves nothing" | It did not name the amendments that it lacked. | It says how many it has, and how to get the rest. `proofs_outlast_a_restart_…` checks that. |

CI now runs six scenes of recovery, the audit, the shop and the wallet on an old mint, as `test_old_mint.py`. That takes about 75 s.

## Left

- `absences_in_a_quiet_mint` fails if it empties a later guardian: [bug 1763](bug-1763-newcomer-needs-the-reserve.md).
- In `stuffing_leader`, one guardian of six grew by 72 MB, where the rule allows 64. That was one run of a debug build, and is not explained.
- In one run of `shop_through_disasters`, at a load of 300 to 450, two emptied guardians got no checkpoint for three minutes and more. Members were served. A second run kept every rule. That is not explained.
- `flips_at_all_seven` gives guardians 40 s to undo a flipped bit. An old mint's checkpoint has 730 KB, and at a load of 400 or more the search took 31 to 39 s.
