# Bug 377: core dumps hold keys

**Found by.** A separate review.

**How it showed.** By reading: a panic aborts, and only the guardian's systemd unit forbade a dump.

**Cause.** The program left it to its caller.

**Fix.** Every command sets its limit to 0. It also clears its `coredump_filter`, since the kernel ignores the limit when it pipes dumps to a program.

**Cost.** A crash leaves only its log.

**Test.** `servers::no_server_dies_of_sighup_or_would_dump_its_memory`.
