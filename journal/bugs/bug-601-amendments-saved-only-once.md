# Bug 601: a gateway never repeated a failed save of its amendments

**Found by** a separate test of the operators' tools.

**How it showed.** A gateway's writes failed while all guardians moved. Its disk was mended, and 10 s later it was restarted. It reached no guardian.

**Cause.** `keep_up` counted a chain as saved before the write began. The read and the writes also ran side by side, so a slow disk could put a shorter chain over a longer one.

**Fix.** A task of its own reads the file, and then saves until that succeeds. Asking the guardians still waits for no disk.

**Elsewhere.** The other places where a server logs a failed write and goes on all repeat it: the gateway's receipt, the dashboard's password and the index.

**Cost.** A warning every 2 s while the disk fails.

**Test.** `amended::a_gateway_repeats_a_failed_save_of_its_amendments`.
