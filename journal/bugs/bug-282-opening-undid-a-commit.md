# Bug 282: Opening a shared `NodeStore` undid another process's commit

**Found by** a separate test of the web wallet.

**How it showed.** A till accepted a final payment while another process opened the folder. The payment was then in neither history nor balance. A close that met an opening locked everybody out with error 704. A second container with the same process id could not open the store.

**Cause.** In lmdb 3.5.12 each opener writes the number of the last commit that it has read into the shared lock file, with no lock. The last to close destroys the shared mutexes, though an opener may be waiting. Readers are told apart by process ids.

**Fix.** Each call takes the system's lock on the file `turn`, opens the database, works, and closes it. LMDB's own lock file could not serve, since LMDB locks parts of it, and nor could the data file, which is made under the lock.

Keeping the database open, and locking only round opening, closing and commits, was the other way. It leaves the close at a process's exit, and the process ids.

**Cost.** A call takes 0.85 ms of processor time, where it took 0.16 ms: three reads to one write of 40 kB, on tmpfs. Readers wait for each other. Node has no file lock, so there is a new dependency. Its release 1.6.0 ends Node 20 with SIGSEGV.

**Test.** `web/test/sharing.test.ts`. It needs a race, so without the fix it fails in most runs, and not in all.
