# Bug 761: a guardian in `disk_full` raised the wrong alerts

**Found by** a separate test of the operators' tools, with a real Prometheus.

**How it showed.** It paged `QuorumLost` at an open mint. `GuardianNotLive` could not fire, since `harbormint_live`, `_obstacle` and `_outage` were missing.

**The cause.** Those series came with the guardian proper, which does not start in that phase. The dashboard does start, and counted peers to whom nothing listened.

**The fix.** While it waits for room, it shows the series of a guardian that is starting. It withdraws `harbormint_health_voting` and `_absent`, so installed alert rules need no change.

**The cost.** Its own operator is paged by `GuardianNotLive` after 10 minutes, where the false alarm took 30 s. `DiskLow` comes earlier, and `GatewayNotReady` still tells of a closed mint.

**The test.** `room::a_guardian_that_waits_for_room_tells_prometheus_of_itself_and_not_of_its_peers`.
