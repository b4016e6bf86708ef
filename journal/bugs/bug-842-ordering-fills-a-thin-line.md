# Bug 842: one guardian of seven does not catch up on 0.5 Mbit/s (open)

**Found by** a separate test of the core. [Bug 404](bug-404-no-fetch-on-a-thin-link.md) was tried with four guardians.

**How it shows.** At one request a second, a restarted guardian's gap grew from 3 to 156 blocks in 85 s. With an empty folder, one on 1 Mbit/s was not live after 78 s. On 2 Mbit/s it was live within 28 s. Members were served throughout.

**The cause.** At that load each of seven takes in 700 to 950 kbit/s, and the quick five set the pace. In simulation, with seven small batches a second, control messages such as reports take 560 kbit/s, certificates 390, votes 110 and batches 17.

**What is left to try.** Reports are now compressed, and [a patch](../thin-lines.md) sends fewer certificates. On real packets both together leave 650 kbit/s. So views and reports must also become rarer on a full line. Reports are also the signs of life that replace a dead leader.

**The test** is expected to fail, after its control at 2 Mbit/s. ordering: `one_of_seven_catches_up_on_a_line_of_half_a_mbit_per_s`.
