# Bug 233: a guardian that was moved to IPv6 never listened there

**Found by** a separate test of the operator's tools.

**How it showed.** An amendment moved a guardian from an IPv4 address to an IPv6 one. Everybody dialled that, and was refused, also after a restart.

**The cause.** It chose between IPv4 and IPv6 at its start, by the federation file, which no amendment changes. A name that got an IPv6 address later had the same fault.

**The fix.** It listens on both, wherever one socket can. To listen anew after each amendment was the other option. That interrupts every start, since the ledger is read after the ports are bound, and does nothing for names.

**The cost.** A firewall that covers only IPv4 no longer covers the guardian. With `net.ipv6.bindv6only=1`, such a move still takes the `--listen` options.

**The test.** federation: `a_guardian_that_is_moved_to_an_ipv6_address_listens_there`.
