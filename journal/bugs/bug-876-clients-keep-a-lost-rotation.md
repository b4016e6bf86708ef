# Bug 876: a client that had followed a lost rotation followed no later one

**Found by** reading how rotation meets a signed restart. A test has since shown it for a gateway. Wallets follow links in the same way.

**How it shows.** A restart with `--accept-loss` lost the links of a rotation, and the operators rotated again. A gateway that had saved the lost links rejects each request in the new keyset.
A wallet that has them would ask for notes in the lost keyset, which the guardians reject. No note is spent by that.

**The cause** is that of [840](bug-840-reserve-keeps-a-lost-link.md): a link names no era, so nothing tells a client to take one back. The way round for 840 does not work here, since new dealings give other keys.

| option | verdict |
|---|---|
| follow the head that a restart names | A lost link and the next true one both extend that head, so anybody could feed the lost one again. Wallets would also have to verify eras. |
| links name their era | Released wallets would reject every amendment after any restart. |
| take any valid rival of one's own link | A gateway could lead a wallet from the true keyset back to the lost one, whose void notes it would then accept offline. |
| t guardians sign their head, with the client's nonce | Chosen. It needs no stored era, and also works before a rival exists, when a wallet would ask for notes in the lost keyset. |

**Why t.** With f+1, one lagging guardian and f cheats could take a true keyset from a wallet. A keyset that has signed a note is in t ledgers, and two quorums share an honest guardian.

**The cost.** Once a mint has an amendment, a look for new links that finds none asks for the last one too. Only a mismatch costs signatures.
The web wallet's head counts its replacements, or another tab would write the lost links back.

**What the first test of a wallet found.** It moved its notes to the lost keyset before it asked for amendments, and that request was rejected for ever. Both wallets now make such a request anew, or give its notes back.

**A gateway with the same lost links** takes the guardians' rejections for lies, and leaves the request unanswered until it has checked its own head. A wallet's `send` then failed with 712 in 2 runs of 15: the reissue after the loss held its notes.
The Rust wallet now asks for amendments whenever a request in an announced keyset gets no answer. The first guess was [to resume again](../patches/bug-876-resume-again.patch) after the links are dropped, but in this case nothing had dropped them.

**Void notes.** Notes of the lost keyset stayed in the balance, and one of them made a whole request fail for ever. Both wallets now write them off when they drop the links, or at the next step of the operation that has them.
The notes that were spent for them are unspent again. A restore on the same device used to skip those as known, and finds them in a wallet that has had void notes.

| option | verdict |
|---|---|
| keep the inputs of each request that crosses to a new keyset | It brings the money back unasked, but the web wallet would keep spent secrets for ever, and lost deposits would still need a restore. |
| restore unasked | A restore shows the guardians the member's whole past. |
| write off, and tell the member to restore | Chosen. |

Such a restore also finds the inputs of lost requests whose outputs are in an older keyset, and still good. So does a restore on a new device, after any accepted loss.

**The tests.** federation: `a_gateway_that_has_followed_a_lost_rotation_serves_the_next_one`, `a_wallet_that_has_followed_a_lost_rotation_pays_before_and_after_the_next_one` and `void_notes_leave_a_wallets_balance_…`.
protocol: `a_head_takes_the_fresh_word_of_t_different_guardians`. web: the last tests of `rotation.test.ts`.
