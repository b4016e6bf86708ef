# One request, one call

**The problem.** Wallets kept an overload going ([bug 1302](bugs/bug-1302-collapse-outlasts-a-burst.md)). After 2 s of silence a wallet sent its request to the next gateway as well, and probed two. After a broken call it went on at once, and after "try later" it came back as often as the hint said, for 30 s. With one gateway, a single "try later" made it dial every guardian. The web wallet pursued each gateway in a loop of its own.

## Gone or slow

| option | outcome |
|---|---|
| An HTTP/2 ping | Not built. A browser cannot send one, and a proxy such as nginx answers it for a gateway that is gone. |
| A timeout for the probe, scaled by the handshake's time | Not built. A crowd that comes after the handshake delays the probe, and every request is then sent twice. |
| **`/ready` on the call's own connection, raced against another gateway** | Chosen. It is [the earlier race](a-vanished-gateway.md), but winning it now holds the request back for 12 s, where the 2 s ran on regardless. |

Four rules keep the race itself from feeding a crowd:

- The other gateway is probed only if the first leaves its probe unanswered for 0.15 s, or twice as long as its last answer took.
- A probe that takes over 0.55 s is the question's last. Questions that wait together share a probe in the Rust wallet.
- A rival that needs over 0.4 s is slow too, so the first gateway is given three times the excess on top.
- The Rust wallet withdraws a call that loses the race before it has a connection. A browser cannot tell, so there that call is kept until the question ends.

In simulated time, with four gateways that answer a probe after 1 s and a request after 10 s, one request makes 3 calls: itself and two probes.

## Pauses

Each "try later" doubles the pause before any gateway is asked, from 0.5 s to 8 s, less up to a half at random. So whoever waits is back within 8 s of a crowd's end, unless a gateway has asked for longer. A connection that is closed before its handshake counts as "try later". A call that breaks off doubles the rest of its gateway alone, which is also all that a browser can make of a closed connection.

The Rust wallet draws its random lengths once. A payment's three first questions are refused together, and with lengths of their own they would come back on three connections.

A wrong guess: we let pauses shrink towards the end of the wait, so that no time is left unused. That added up to five calls. There is now one last try.

## Calls and connections

Counted by a logging proxy, for a wallet that holds notes and has nothing pending. Calls in brackets go together.

| | before | after | connections |
|---|---|---|---|
| `send`, and `pay` to a shop | (amendments, notices), find, check, submit | (amendments, notices, find), submit | 2, then 1 |
| `receive`, `redeem` | (amendments, notices), find, submit | (amendments, notices, find), submit | 2, then 1 |
| `balance` | (amendments, notices), find | (amendments, notices, find) | 2, then 1 |
| `pay` in person | (amendments, notices), find, find, check, submit, submit | (amendments, notices, find), find, submit, submit | 2, then 1 |
| a shop's sale | find, submit, submit | the same | 1, kept |

The `/check` only showed that the mint answers, which the first questions have just done. The others stay. `/notices` finds a restore elsewhere, and `/find` a disk image that has gone on. A shop's `/find` keeps an order from being paid again after a backup is put back. `balance` still asks every gateway for amendments.

The web wallet already asked its questions together, and a browser chooses its connections. It no longer reads the notices while its page is hidden. Reading them less often on a page that is shown would gain little: the gateway closes a connection after 30 s, and each reading would then cost a handshake.

**Why not reqwest.** Its pool opens a connection for each call that begins before the first handshake has ended. It does not tell whether a call has left, and goes on using an HTTP/2 connection that has fallen silent. `Link` is built on hyper's connections and proxies. Over HTTP/1.1, calls take turns on one connection for its first 0.5 s.

**TLS.** The wallet offers X25519MLKEM768, with a hello of 1.5 KB. We kept that, and did not measure plain X25519: recorded traffic names members' requests, and should stay secret. Certificates from `serve` are ECDSA P-256, and the gateway sends no tickets. The wallet now uses none from a proxy either, since they would link its connections. The calls that share a connection came from one address within a second before, and all but the amendments shared one then too.

## What it costs

A gateway that answers probes and swallows requests holds a member for 12 s, where it was 2. So does one that falsely says "try later" if it is the only one. In the first questions, which have 5 s, a gateway that shows life has about 2.5 s, and then the others are asked too.

**What stays.** Every wallet of one invite begins at its first gateway, and spreads to the others only by refusals. A shop and `pay-many` still probe nobody, and wait 10 s for a silent gateway.
