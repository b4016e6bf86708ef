# Bug 378: a gateway misses a renewal, and SIGHUP kills it

**Found by.** A separate test of the operators' tools.

**How it showed.** A gateway was ready on an expired certificate, and kept it after a renewal. The usual hook, SIGHUP, ended it.

**Cause.** The files were read once, and their dates never.

**Fix.** They are read each second, which needs no hook and follows a link that is swapped. A pair that does not match, as halfway through a renewal, is logged and leaves the last one in use.
An expired certificate fails `/ready` and `mint_ready`. No server dies of SIGHUP. The timer for amendments could not do this, since it waits on guardians.

**Cost.** A server outlives its terminal.

**Test.** `servers::an_expired_certificate_is_reported_and_only_a_whole_renewal_replaces_it`, and `no_server_dies_of_sighup_or_would_dump_its_memory`.
