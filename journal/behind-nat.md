# A guardian behind NAT

## The problem

A guardian at a library or a home can call out, and cannot be called. Of each pair only the guardian with the lower key dials, so its ceremony ended only if its random key sorted first.
Otherwise the log repeated "waiting for greetings". Later, nothing showed an operator its own ports from outside.

## What is built

**Such a guardian still needs its three ports forwarded.** Now it is told so.

- The ceremony's log names the one address that each silent pair needs. To let both sides dial would end the lottery, but commonware refuses a peer's call while it is calling that peer,
  and a call into NAT lasts until its timeout. And the guardian would then found a mint whose gateways cannot reach it.
- `harbormint doctor` calls every published address. A bare connection would miss a port that is forwarded to the wrong place, so it also asks who is there.

| port | what `doctor` can prove |
|---|---|
| clients | the guardian's key, by the handshake |
| HTTP | that it serves this mint's file, or the reserve's key. It does not show which guardian that is. |
| peers | only the greeting, since a stranger gets no handshake |
| UDP | nothing, since the door never answers a stranger |

## What is not

Relays. The plan is that a hidden guardian only dials out. A relay joins TCP connections for its clients and for other hidden guardians, and passes on the caller's address, which admission counts.
No relay may be the only way to more than f guardians. No code for it exists.
