# Bug 1017: a client takes a restart from before a seating for the one that has lost it

**Open.** It is the rest of [bug 1013](bug-1013-seating-dropped-without-restart.md), and was seen while that was mended. For additions and removals, release 0.5 does not have it.

A roster signs a restart. Later, images are taken, a guardian is seated, and all the images are put back. Their eras show a restart by that roster, so a client drops the seating, and can take a token that has been paid since.
A client with a recent receipt of the lost roster is safe. One without is then no better off than one that has never heard of the change.

## The cause

A link names no era, so the client cannot tell whether the restart came before it. The client must note the era when it follows a seating, which changes what both wallets store. That was not tried.

The end of `a_client_takes_no_restart_from_before_a_seating_for_its_loss` shows it, and is expected to fail.
