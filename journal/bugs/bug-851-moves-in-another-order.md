# Bug 851: a new invite dialled dead addresses if operators typed their moves in different orders

**Found by** a separate test of the operators' tools.

**How it showed.** Amendments had moved three guardians, and `setup move` moved them again. The gateway's operator typed the moves in another order. All files had one fingerprint, and the mint served.
But with a new invite, `audit` and a wallet with `--direct` called the amended addresses, and failed.

**The cause.** The fix of [bug 356](bug-356-new-invite-after-setup-move.md) compared the overridden URLs of the invite and the file in order. That is the order of the commands, which no fingerprint shows.

**The fix.** Both lists are sorted first. It costs nothing: whoever serves the file can set aside no other URL than before.

**The test.** protocol: `an_invite_fits_a_file_whose_moves_were_typed_in_another_order`.
