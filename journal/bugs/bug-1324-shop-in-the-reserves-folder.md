# Bug 1324: the keeper's `HARBORMINT_DATA` sends the shop into the reserve's folder

**Mended.** A separate test of the operators' tools found it on `8c260d9b`.

**How it shows.** The keeper exports that variable, as the guide says, and runs `shop key add` on the same machine. The shop makes `shop.sqlite` in the reserve's folder, and calls its books damaged. The shop's guide then says to delete `commits`, which here is the reserve's guard against lost entries.

**The cause.** Both servers read the same variable, and both have a file of that name.

**The fix.** Every command of the shop refuses a folder that has a reserve's database or a guardian's lock, before it writes anything. A variable of its own would have moved the folder of each shop that uses this one.

**The test** is `test_the_shop_keeps_out_of_the_folders_of_the_mints_servers` in `lab/blackbox/test_shop.py`.
