# Bug 376: a worker's release check passes any release

**Found by.** A separate review.

**How it showed.** By reading: both ends compared `0.1.0/1`.

**Cause.** Every release has had that package version.

**Fix.** The version has a hash of the crates that judge and sign, and of the lock file. A hash of all the source would rebuild the guardian after any change to the wallet.

**Cost.** Workers must be upgraded with their guardian, which uses its own cores meanwhile.

**Test.** `an_earlier_release_with_the_same_package_version_is_refused`.
