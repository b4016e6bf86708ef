# The dashboard

## Who may see it

A guardian's HTTP port is public, because wallets fetch the federation file there. The dashboard had to
be for loopback unless it has a password.

A fourth port, bound to loopback, would have been the plainest. But a local federation of 31 has no room
for it in its block of ports, and operators would have had one more address to know. The page shows
little that `/status` and `/metrics` do not. So it shares the port, and each call is checked.

The caller's address alone is not enough. A proxy on the same machine calls from loopback, and so does
the operator's browser for a web site that points its name at 127.0.0.1. So the `Host` header must be
local too, and no forwarding header present. The plainest nginx set-up passed both tests, so its HTTP/1.0
is refused as well. A proxy that hides all three still got in, so it now [always takes a password](operating.md#the-dashboards-password).

## Is it backed?

The books and the reserve's balance cannot be read at one instant. A plain comparison would cry
"short" whenever a deposit is credited between the two readings, or a payout is made that this guardian
has yet to apply. So we compare a balance with the deposits from before it was read, less the redemptions
and fees from 2 s after. We judge only while the guardian is live, abreast and hears a quorum.

The price is that a shortfall smaller than 2 s of traffic can hide, and [the verdict says so](bugs/bug-81-backed-while-busy.md). `harbormint audit` is the exact check.

The first version was wrong in three ways. It showed each new balance beside the verdict on the one
before, so for 2 s a robbed reserve read "33 outstanding, holds 3: fully backed". It kept a verdict for
the 20 s that a call to a hung reserve takes. And it took a redemption for paid, so an empty reserve was
"fully backed" once members had handed in all their notes. Now a verdict is shown only with its own
balance and age, for at most 8 s. Payouts that wait count as owed. Some may have been made and not yet
acknowledged, so a balance that lacks only those is "in doubt", not short.

## A peer that was never heard

The gauge of a peer's silence stays at 0 until its first report. After a restart, an alert on it would
take a dead peer for a healthy one. The alerts count the guardians that were heard lately instead.

## Which latency

A guardian does not see a member's wait, which ends at a gateway. The chart shows what it does see: the
time from a batch being checked to its being final. The gateways' `submit_seconds` has the rest.
