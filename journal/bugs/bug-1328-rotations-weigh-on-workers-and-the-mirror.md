# Bug 1328: very many rotations slow a worker, and fill the mirror

**Open.** A separate test of the operators' tools saw both on `8c260d9b`, with four guardians on a very busy machine.

| what happens | why |
|---|---|
| At about 187 keysets, a rotation cost a worker 4.3 s of CPU. Its guardian dropped it for its silence, and it came back. | It reads all keysets again at each rotation. |
| The reserve's mirror held 152 MiB after 90 rotations, and 652 MiB after 185. | `save_amendments` stores the whole chain with each link, so the log grows with the square of their number. |

**The test.** `test_a_later_amendment_takes_no_more_of_the_mirror_than_the_first`, in `lab/blackbox/test_open_reserve.py`, is expected to fail. Four equal amendments took 555, 937, 1,305 and 1,670 bytes. The worker's time has no test.
