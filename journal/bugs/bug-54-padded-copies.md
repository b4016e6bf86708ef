# Bug 54: a gateway keeps every padded copy of an old request

**Mended.**

**How it showed.** 5,000 copies of one accepted deposit, padded to 96 KB, left 620 MB at a gateway for good.

**The cause.** The recent requests that a client keeps, to prove a false read, were bounded by their keys, and a deposit has one.

**The fix.** They are bounded by their bytes too, at 48 MiB.

**The test.** client: `padded_copies_of_an_old_request_are_kept_only_up_to_a_size`, which fails without that bound. The first case now leaves 116 MB.

**What it cost.** Each accepted request is measured once more. Large requests push others out sooner, which can lose a proof against a liar, but no answer.
