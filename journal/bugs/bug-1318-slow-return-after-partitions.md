# Bug 1318: after minutes of changing partitions, service returns late

**Open.** [Trials](../security-arguments.md) found it: in 28 of them, service returned 17 to 51 s after the last partition had healed.

**The likely cause.** Timeouts double while a quorum is heard and nothing is ordered, up to 128 times their length. A view that began before the network healed must then run out.

**No test** shows it, since we found none that is short. In ordering's simulation, two sides that were drawn anew every 1 or 3 s for two minutes cost about 0.5 s at most, in eight runs. Four sides that changed every 200 ms for 90 s cost 6.7 s, and that run took over two minutes on a busy machine.
