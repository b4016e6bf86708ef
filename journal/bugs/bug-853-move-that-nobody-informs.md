# Bug 853: `setup move` lost to an amendment that no running server knew

**Found by** a separate test of the operators' tools. It is what [bug 224](bug-224-move-in-the-file.md) left.

**How it shows.** The reserve is down while an amendment moves a guardian, and all guardians stop before it is back. `setup move` succeeds, but all go on dialling the amended address. No money is lost. The same command works once guardians run. It did not say so, and now does.

**The cause.** The file sets aside only amendments that the command was shown. Neither has a date. So "amend, then move unaware" and "move, then amend" leave the same file and chain, and need opposite addresses.

**The fix.** Nobody decides which is newer: every program tries both (`Federation::sites`). The overrides in files and invites are deleted, and `setup move` uses no network. Old files and invites still open, since their extra entries change nothing.

| who | how | why |
|---|---|---|
| guardians | Race both, and begin each attempt with the other. | Another server may accept calls at the stale address. The network library knows one address for a peer, so it is given an alias. |
| clients and commands | The amended address, and the file's if that fails. | Some pages are not signed. In a race, whoever has taken over an abandoned address could answer for a guardian that is up. |

To have the command read a stopped guardian's ledger would not have helped at gateways, which have none.

**The cost.** If the amended address swallows packets, each call to that guardian first waits out a timeout, until the mint is amended again. A server there that accepts calls and says nothing can hold up a guardian for two handshakes, which is 40 s.

**The tests.** federation: `a_move_in_the_file_beats_an_amendment_that_the_reserve_has_missed`. protocol: `a_file_and_an_invite_with_an_override_still_lead_to_the_guardian`.
