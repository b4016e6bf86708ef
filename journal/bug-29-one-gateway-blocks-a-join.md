# Bug 29: One gateway blocks every join

**Mended.**

## In the Rust wallet

The bug was found in the web wallet, and the command line had a milder form, which we found by reading. It checked every key of a federation file before its fingerprint. A false file
of 4 MiB has some 20,000, and they were checked on the thread that also listens to the honest gateways. We did not time that.

Now the fingerprint comes first (`UncheckedFederation`), so a lie costs its parsing and at most 65 hashes. `no_key_of_a_false_file_is_looked_at`, in
[`files.rs`](../crates/wallet/tests/wallet/files.rs), failed before the fix. It costs nothing.
