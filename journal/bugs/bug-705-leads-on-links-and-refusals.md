# Bug 705: three leads that showed no bug

**Found by** separate tests of the core, which had no time to follow them.

| lead | what we found |
|---|---|
| A jump to 2.5 s of delay once cost 79 s. | Not reproduced, in simulation only. A new batch was ordered after 13 s with four guardians, on 20 seeds, and after 16 s with seven, also with two dead. A jump to 5 s took 39 s, or 58 with two dead. Timeouts must double up to the new delay, and no time is promised. ordering: `a_jump_to_a_delay_of_seconds_…`. |
| A lower MTU costs 9 s. | Not reproduced. On real packets at 80 ms, with longer UDP packets dropped in silence, an MTU of 1,400 or 1,280 cost about a second, and the link stayed on QUIC. At 1,100, which is too little for QUIC, the link ended after 5.6 s, as a [throttled](bug-236-throttled-udp.md) one does. One run each. wan: `a_link_serves_on_when_its_path_gets_a_lower_mtu`. |
| A refusal's reason may change. | The protocol says so, and the request stays refused. By our reading, the client asks again until f+1 reasons agree, and no proof is made of two reasons. |
