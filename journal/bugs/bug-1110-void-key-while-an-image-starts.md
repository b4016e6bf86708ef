# Bug 1110: a removed API key works while an image waits for the mint

**Mended** for every call that moves money, shows a token or undoes something. A separate test of the shop found it.

Until the mint had answered, a removed key cancelled an order, removed a printed code and read the events. A call that waited for the mint was then answered from the restored books, though its key was void by then.

Only an owner's `POST` waited for the shop to know whether it is an image. Now each call does that moves or shows money, or undoes something. Any call that began before the shop knew has its key looked up again before it is answered.

## What it costs

After a start with the mint down, reading a refund or payout and removing a code get error 757. The events are answered after 10 s.

## What is left

While the mint is down, a removed key can still make a code, and read the image's events and its orders that have ended or are pending. It could read those when the image was taken, and they hold no token. `a_removed_key_makes_no_code_on_an_image_while_the_mint_is_down` is expected to fail.

Refusing the events too was tried. A healthy shop that starts during an outage then hides them, which `each_token_pays_one_order_once_through_kills_and_a_lost_quorum` rightly does not allow.

The test is `an_image_serves_no_void_key_while_it_waits_for_the_mint`.
