# Bug 1324: the keeper's `HARBORMINT_DATA` sends the shop into the reserve's folder

**Open.** A separate test of the operators' tools found it on `8c260d9b`.

**How it shows.** The keeper exports that variable, as the guide says, and runs `shop key add` on the same machine. The shop makes `shop.sqlite` in the reserve's folder, and calls its books damaged. The shop's guide then says to delete `commits`, which here is the reserve's guard against lost entries.

**The cause.** Both servers read the same variable, and both have a file of that name.

**The way round.** Give the shop `--data`.

**The test.** `test_the_shop_keeps_out_of_the_reserves_folder` in `lab/blackbox/test_open_bugs.py` is expected to fail.
