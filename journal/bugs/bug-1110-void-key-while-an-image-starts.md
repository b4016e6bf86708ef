# Bug 1110: a removed API key works while an image waits for the mint

**Mended** for every call that moves money, shows a token, makes a code or undoes something. A separate test of the shop found it.

Until the mint had answered, a removed key cancelled an order, removed a printed code and read the events. A call that waited for the mint was then answered from the restored books, though its key was void by then.

Only an owner's `POST` waited for the shop to know whether it is an image. Now each call does that moves or shows money, or undoes something. Any call that began before the shop knew has its key looked up again before it is answered.

## What it costs

After a start with the mint down, reading a refund or payout and making or removing a code, get error 757. The events are answered after 10 s.

## The limit

With no answer from the mint, an image and a healthy shop have the same folder, and have heard the same. So a removed key can read the image's events, its codes, and its orders that have ended or are pending. It could read those when the image was taken, and they hold no token. `while_the_mint_is_down_a_removed_key_makes_no_code_on_an_image_and_reads_no_token` asserts that.

Refusing the events too was tried. A healthy shop that starts during an outage then hides them, which `each_token_pays_one_order_once_through_kills_and_a_lost_quorum` rightly does not allow.

The test is `an_image_serves_no_void_key_while_it_waits_for_the_mint`.
