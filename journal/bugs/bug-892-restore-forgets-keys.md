# Bug 892: a restored wallet pays a key again (open)

**How it shows.** A shop is brought back from its words and a backup of its books. A refund or payout that came after the backup is repeated with its `Idempotency-Key`, and is paid again. So is a keyed payment of any restored wallet.

**The cause.** Keys are only in the wallet's files and the books. The ledger has no trace of them.

**Options.** None has been built. To refuse unknown keys after a restore would refuse every new payment too.
A tag that follows from the words and the key would let the ledger accept one payment, as for [a request](../paying-once.md). That needs a pointer before each payment, and a request for a bearer token too.

**The way round.** After a restore, compare with your own records before you repeat anything.

**The test** is expected to fail. wallet: `a_restored_wallet_pays_no_key_again`.
