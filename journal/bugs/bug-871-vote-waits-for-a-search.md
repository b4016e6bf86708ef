# Bug 871: copies that would mend a chunk waited for a hopeless search

**Found by** repeated runs of the tests under load.

**How it showed.** `a_chunk_whose_every_byte_is_sound_at_most_guardians_is_put_together` failed in one run of five: all seven guardians were one chunk short for three minutes. Three other runs took over a minute.

**The cause.** A guardian voted as soon as half the donors had sent a rotten copy. If those were too few, it searched twice for a flipped bit, and only then looked at the copies that had come since.
A fetch that gains no byte starts over after 12, 24, 48 and 96 seconds, so on a busy machine the same searches began again and again. Three runs that passed took 43, 138 and 143 s of CPU.
The splice of [bug 785](bug-785-rot-shared-by-half.md) hid this from that test, which then took 9 to 10 s. But later copies still waited for every search, even of another chunk.

**The fix.** Each new copy is voted on at once, and puts off the search among the earlier ones. That search is taken up again if the newer one fails, or late junk could spoil a splice. The test now takes 4 to 10 s of CPU in 21 runs.

**The cost.** Each donor can make one splice or one search for a bit begin again, once for a chunk in one fetch. Votes no longer share the searches' one core.

**The tests.** store: `transfer::mend::`. `a_new_copy_does_not_wait_for_the_search_among_the_earlier_ones` and `a_vote_does_not_wait_for_the_search_of_another_chunk` fail without the fix.

**A fault of the first fix,** found by a separate test. A splice of three copies that would have worked waited for the bit searches of each larger set. A repair of 2 to 6 s then took over 30 s. Every splice now comes before any bit search.
