# Bug 1009: a guardian was seated at another guardian's address

**Mended.** A separate test found it on `8c260d9b`, after reports against other projects. The newcomer got its seat and could not listen, so the mint had no fault to spare.

Nothing compared addresses. The founding, `--add-guardian`, `--replace-guardian` and `--move-guardian` now refuse a guardian if another that stays has one of its three ports on the same host.
Hosts are compared as they are written, so two names for one machine pass.

`no_guardian_is_added_at_or_moved_to_a_port_of_another` and `no_two_founders_share_a_port` show it.

**Open** for two names of one host: `test_a_guardian_is_not_moved_to_a_port_that_another_has_under_a_second_name` in `lab/blackbox/test_open_bugs.py` is expected to fail.
