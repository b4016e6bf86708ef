# Bug 1110: a removed API key works while an image waits for the mint

**Mended.** A separate test of the shop found it.

Until the mint had answered, a removed key cancelled an order, removed a printed code and read the events. A call that waited for the mint was then answered from the restored books, though its key was void by then.

Only an owner's `POST` waited for the shop to know whether it is an image. Now every call with a key does, and its key is then looked up again. Only `/v1/mint` is answered at once, which names the mint and its fee.

The first fix still served the events, the codes and the orders that had ended, since an image and a healthy shop have the same bits then. [A separate review](../review-of-the-tilt-and-the-limits.md) answered that waiting keeps every promise.

## What it costs

After a start with the mint down, those calls get error 757 until the mint has answered once. Payers' deliveries and the webhooks do not wait for that.
`each_token_pays_one_order_once_through_kills_and_a_lost_quorum` read the events at such a moment, to see that nothing was paid without a quorum. It now counts them in the books, and asserts the error.

The tests are `an_image_serves_no_void_key_while_it_waits_for_the_mint` and `while_the_mint_is_down_a_removed_key_makes_no_code_on_an_image_and_reads_nothing`.
