# Bug 1007: after a renumbering, a worker dialled another organization's guardian

**Mended.** A separate test of changing a running mint found it on `8c260d9b`.

`--guardian` is a number in the federation file, but the worker looked it up in the newest roster. It now goes by `join_numbers`, as a gateway's `--guardian` does.

`a_worker_finds_its_guardian_by_the_files_number_after_a_renumbering` shows it.
