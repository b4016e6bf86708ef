# Bug 356: a new invite dials an amended address that `setup move` has replaced

**Open.** Found by a separate test of the operator's tools. It is what [bug 224](bug-224-move-in-the-file.md) left.

**How it shows.** An amendment moves a guardian, and later `setup move` does. Auditors and direct wallets count it as failed, even with the new invite, until the mint is amended again as the guide says.

**The cause.** The file notes in `former` that it overrides the amendment. No fingerprint covers that list, so a client drops it.

| option | why not |
|---|---|
| keep the list | Whoever serves the file could then void any move by amendment, for good, in each wallet that joins there. |
| a field that the fingerprint covers | Every released wallet refuses such a file. |

**The test.** protocol: `a_new_invite_knows_that_a_move_in_the_file_is_the_latest`, which is expected to fail.
