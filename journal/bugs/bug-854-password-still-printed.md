# Bug 854: a link's password was still printed

**Found by** a separate test of the operators' tools.

**How it showed.** `status` printed it if the port was mistyped, and `proof fetch` on success.

**The cause.** Clap quotes a value that it refuses, and `proof fetch` printed its argument.

**The fix.** Both use a parser that quotes nothing, and show the address without its login. For a malformed address, `proof fetch` now exits with 2, as `status` does.

**The test.** federation: `neither_a_mistyped_link_nor_proof_fetch_shows_the_password`.
