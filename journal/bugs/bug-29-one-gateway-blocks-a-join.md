# Bug 29: One gateway blocks every join

**Mended.**

## In the Rust wallet

The bug was found in the web wallet, and the command line had a milder form, which we found by reading. It checked every key of a federation file before its fingerprint. A false file
of 4 MiB has some 20,000, and they were checked on the thread that also listens to the honest gateways. We did not time that.

Now the fingerprint comes first (`UncheckedFederation`), so a lie costs its parsing and at most 65 hashes. `no_key_of_a_false_file_is_looked_at`, in
[`files.rs`](../../crates/wallet/tests/wallet/files.rs), failed before the fix. It costs nothing.

A separate review put four liars ahead of the honest addresses, on real processes. It tried false files of 3.4 to 4 MB with 64 moves (one long name, thousands of keys, 45,000 keysets, 25,000 guardians),
endless nesting, an endless body, a loop of redirects, a trickle and silence. Every join succeeded: in 10 s past the last two, which cost 2 s for each liar, and in 2 to 4 s past the others.

## The web wallet

**Mended.**

A false federation file cost the page a whole parse and three hashes for each of its 64 made-up moves, and that time was taken from the honest gateways' 30 s.

A file may now have 1 MiB, which is room for four keysets of 31 guardians, and its charter 64 KiB. A move costs one hash. The rest of the family is closed in `web/core/net/http.ts`, for every call: the time spent on seeing through a lie is not counted against the patience, and the liar pauses for so long that all lies together leave half of the time to the others.

`web/test/joining.test.ts` has the two false files, which held the page for 16 and 12 s of processor time before the fix. The whole of each test now takes under half a second. `web/test/http.test.ts` has twenty liars whose lies take 3 s each, and failed before the fix. In Chromium slowed four times, with the liar first and 8 MiB of shares in gzip, a join took 66 s before and 1.7 s after. With the longest lie that is still read it took 2.3 s. Each is one run on a busy machine.

A call that meets slow lies can now take longer than 30 s.
