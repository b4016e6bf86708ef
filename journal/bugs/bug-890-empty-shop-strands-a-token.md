# Bug 890: a shop that holds no note can strand a token

**How it shows.** The shop cashes a token under its request's tag, and its folder is lost before the sweep. Its words then find nothing. The money comes back only if the token is delivered again.

**The cause.** Only a [pointer](../../docs/payments.md#pages) leads a restore to that tag, and a pointer needs a note to reissue. Cheques are safe, since the payer files theirs.

**Options.** [The shop's design](../a-shop-is-paid-once.md#tokens) has one more.

| option | cost |
|---|---|
| Reissue the token in the series, and leave the tag free | A backup takes a second payment, and calls the first `spent`. |
| The same, and then claim the tag, as a wallet does in person | Two running copies can each keep a payment. The wallet's stored claim knows only tags that follow from a payer's root, and a shop would have to know its token by the stamp, not by the inputs. |
| Refuse tokens until the shop has a note | A new shop cannot sell to an offline payer. |

**The fix** is none of these: the request takes [a second tag](../a-payee-with-no-note.md), under which a restore finds its pointer.

**The test** is `the_words_find_a_token_at_whatever_moment_a_shop_with_no_note_is_lost`, in the wallet's `cashing.rs`.
