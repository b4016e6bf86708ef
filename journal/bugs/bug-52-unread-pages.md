# Bug 52: a stranger keeps all new connections out of a TLS gateway

**Mended.**

**How it showed.** A stranger left copies of `/federation` unread, at 6.5 Mbit/s. A member 200 ms away got 0 of 26 reads on new connections.

**The cause.** The oldest holder of memory made way, whoever it was, and turning over the whole budget was free. A member's handshake was always the oldest.

**The fix.** With [fair shares](../fair-shares.md), the source that holds most makes way, and a long page is paid for before it is made. A handshake now also counts among
[the connections' buffers](bug-46-http2-burst.md), apart from calls and answers.

**The tests.** transport: `unread_answers_do_not_turn_out_a_slow_member_from_elsewhere`, `the_source_that_holds_most_makes_way_and_among_equals_the_oldest`. The first case was run again. It stops
the program of commit 4fccf01. With the fix the member got 13 reads of 13, and 16 without the stranger, though the two share an address.

**What it cost.** Nothing beyond bug 46.

**What is left.** Within one address the oldest still makes way. So a stranger with a member's own address, who fills the budget with headers, can have that member's calls hung up on. A separate review tried it with 4,500 unfinished bodies of 89 KB:
a deposit and a redemption from the same address took under 1 s each, and the gateway held 696 MiB at most. It did not try a slow member.
