# Bug 356: a new invite dialled an amended address that `setup move` has replaced

**Found by** a separate test of the operator's tools. It is what [bug 224](bug-224-move-in-the-file.md) left.

**How it showed.** An amendment moves a guardian, and later `setup move` does. Auditors and direct wallets count it as failed, even with the new invite, until the mint is amended again as the guide says.

**The cause.** The file notes in `former` that it overrides the amendment. No fingerprint covers that list, so a client dropped it.

| option | why not |
|---|---|
| keep the list | Whoever serves the file could then void any move by amendment, for good, in each wallet that joins there. |
| a field that the fingerprint covers | Every released wallet refuses such a file. |

**The fix.** A new invite lists each overridden URL after its n guardians, where released wallets merely try it last. A client keeps `former` only if it sets aside exactly those.

**What it costs.** A longer invite. Whoever serves the file can also void a later move back to such a URL.

**The web wallet** calls no guardian, but its backup printed an invite without those URLs. It now keeps them when it joins. One that joined before must be given the new invite again. The page ignored that invite until `Wallet.uses` compared those URLs too.

**The tests.** protocol: `a_new_invite_knows_that_a_move_in_the_file_is_the_latest`, and `web/test/amendments.test.ts`.
