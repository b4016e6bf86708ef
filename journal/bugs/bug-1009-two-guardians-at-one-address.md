# Bug 1009: a guardian was seated at another guardian's address

**Mended.** A separate test found it on `8c260d9b`, after reports against other projects. The newcomer got its seat and could not listen, so the mint had no fault to spare.

Nothing compared addresses. The founding, `--add-guardian`, `--replace-guardian` and `--move-guardian` now refuse a guardian if another that stays has one of its three ports on the same host.
`amend` also looks the hosts up, so two names for one address are refused too. It waits at most 5 s for that, and a name that has not resolved by then passes. The founding compares them as they are written.

`no_guardian_is_added_at_or_moved_to_a_port_of_another` and `no_two_founders_share_a_port` show it.
