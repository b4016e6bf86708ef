# Bug 379: a container's first process ignores SIGTERM

**Found by.** A separate test of the operators' tools.

**How it showed.** No server ended until it was killed.

**Cause.** The kernel gives process 1 only the signals that it handles.

**Fix.** As process 1 the program exits on SIGTERM and SIGINT.

**Test.** `servers::a_containers_first_process_ends_on_sigterm`.
