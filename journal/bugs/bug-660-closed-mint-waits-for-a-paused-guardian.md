# Bug 660: in a closed mint, each step of `recover` waited for a paused guardian

**Found by** a separate test of the servers. It is what [bug 602](bug-602-commands-wait-for-paused-guardians.md) left.

**How it showed.** With one guardian paused, each `recover seal` and `recover restart --without` took 11 s.

**The cause.** Every command first follows the amendments, until t guardians have shown all that they have. In a closed mint they say that they have not caught up, so the paused one was given its whole 10 s.

**The fix.** Once t have answered in either way, the rest get a second, and then the reserve is asked. If that fails too, they are asked again and waited for in full, since a slow survivor may be the only one that knows where the reserve is.
The caller's patience could not do that job: it is for an answer that is needed. Wallets do not ask the reserve, and wait as before.

**What it costs.** Such a step still takes 2 s. In a closed mint, a command misses an amendment that the reserve lacks and only a guardian over a second slower than t others has.
Plain `recover` still gives each guardian 10 s for its inventory, since it is there to show them all.

**The test.** federation: `no_command_waits_out_a_paused_guardian_that_it_can_do_without`.
