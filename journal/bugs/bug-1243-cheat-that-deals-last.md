# Bug 1243: a cheat that dealt last could force a new deal, again and again

**Mended.** A separate review found it. The keys in use served meanwhile.

**How it showed.** In a rotation or a resharing, the last of the t dealers aimed at a sum that was no usable keyset. All dealt again, and so could the cheat. It had to win the race each time.

**The cause.** A sum is useless if one of its keys is the point at infinity, or if a mint key is not new. The dealers' proofs keep a cheat from aiming at a mint key. But it knows what the others have dealt to its own seat, and can deal itself the negative of that.
We had thought that such a dealing must have false shares, and that the fault was a complaint that came too late. It has none, so no proof exists, and no bar could have helped.

**The fix.** If a seat's key in the sum is the point at infinity, the sum is *tilted*: the share of seat i gains i times a hash of all t dealings. That adds a public polynomial which is zero at 0, so the mint's keys, the threshold and what cheats know all stay. A dealer cannot aim at the result, since its own dealing goes into the hash.
A guardian opens its shares both ways, and takes the ones that match the keyset. If the cheat aims at an honest seat, that guardian's shares are false, and its complaint bars the dealer as any other does.

**The cost.** No stored format changes, and a sum that was usable is as before. Release 0.5 votes to deal again where this one tilts, so the cure takes t honest guardians of this release. One of 0.5 cannot open its shares of a tilted sum, so operators [order no keys beside it](bug-1653-tilt-beside-0-5.md).

**What was not built.** To bar the seat whose key is cancelled would leave its accomplice free to aim at it. To tilt every sum would make releases disagree in each rotation.

**The test.** ceremony: `a_cheat_that_deals_last_cannot_make_the_sum_useless`. It replaces guardian's `a_cheat_that_deals_last_is_barred_even_if_the_sum_is_useless`, in which no cheat aimed at anything: the honest dealers repeated their secrets.
