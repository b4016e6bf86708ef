# Bug 892: a restored wallet paid a key again

**How it showed.** A shop was brought back from its words and a backup of its books. A refund or payout that came after the backup was repeated with its `Idempotency-Key`, and was paid again. So was a keyed payment of any restored wallet.

**The cause.** Keys were only in the wallet's files and the books. The ledger had no trace of them.

**The fix.** [A key fixes its payment's tag](../../docs/payments.md#keys), as a request does. The memo under the tag has the address or the amount, so any device rebuilds the first payment from the key alone. The JavaScript wallet has no keys and so no such gap, but its restore had to learn to find these locks.

| option | outcome |
|---|---|
| Refuse unknown keys after a restore | It refuses every new payment too. |
| A hash of the key in the memo's nonce, which a restore reads | Free, but two copies that both run would each pay. |
| A tree of tags, in which a key takes the first free one on its path, and a restore walks from the root | One request for each payment. It needs a second search in both wallets, and a rule for a loss that takes an inner tag. Not built. |
| Three keys in one pointer | A third of the pointers, for a new form of memo in both wallets. Not built. |
| One pointer for each payment | Chosen. Both restores already follow it. |

**What it costs.** One read and one more request for each payment, except for a payroll's rows that name an account. A payroll's pointer buys the smallest of its wage's own notes, so it leaves no dust.

**What we had not foreseen.**

- A restore takes back unclaimed tokens. A repeat would then find the token spent, and could not tell by whom. So the Rust wallet's restore lists a keyed token and leaves it valid. The web wallet's still takes it back.
- A separate review took a token back, restored the wallet and repeated the key. The answer was `spent`, though nobody had been paid. A take-back now says so in its memo, which a restore reads.
- A whole balance at a mint with a fee, or any amount at a closed keyset, leaves no way to file a pointer. Such a redemption has no change, and the member's own goes to the standing account, which the words always find.
- The ledger has no dates. A payroll with no `--key` that finds its rows paid by another device cannot tell a repeat from next month, so it asks for a key.
- A redemption in parts that is found half made may still be running elsewhere. It is reported as in doubt, and not as failed.

**The tests.** wallet: `a_restored_wallet_pays_no_key_again`, and `keys.rs`. harbormint: `a_transfer_that_a_lost_wallet_may_have_made_is_not_made_again`, which used to expect `unknown` and now expects `done`.
Five tests of `many.rs` counted on one request for each wage, or on none for a bearer. They now count the pointers, or use a payment that has none.
