# Hostile clients and hostile bytes

## The problem

Anyone can connect to a guardian, a gateway or the reserve, and a connection costs nothing. A separate
review read the code as an attacker would, and added a test for each suspicion.

Reading found no way to make money, spend twice, get a false signed answer or frame a guardian. It
found one way to cheat a wallet, and several ways to stop a server.

## What was found

"Before" is a release build without the fixes, and "after" a test build with them. Each ran once,
with four guardians, on 32 cores that other work kept at a load of 100 to 260. So the times show
only differences of an order of magnitude. The tests print them:
`cargo test -p harbormint --test federation -- crowds:: forgers:: --nocapture`.

| attack | before | after |
|---|---|---|
| A payee has the serial of a note of 1 signed again for 1,024, and pays with that | the wallet reported 1,024 received, and reissued the note of 1 | error 715 |
| 10,000 idle connections at a guardian that may open 2,048 files | **it crashed**, unable to open its vote journal | served, at each of four ports |
| 10,000 idle sessions, past the handshake | not run | served; they take 878 MB |
| 800 sessions that stall just before the end of a 1 MiB frame | 955 MB, and no bound short of 16 GiB | 168 MB |
| 2,000 bodies that stall at a gateway | a newcomer was told "busy" | served |
| 6,000 calls to collect requests that do not exist | reads were told "busy" | served |
| 200 forgers at a guardian: 10 reissues, each in a new session | 36 s | 1.1 s |
| 32 forgers at a guardian, from the member's own address | 31 s | 17 s |
| 1,000 forgers at a gateway: 10 reissues | 64 s | 1.9 s |
| the same from the member's own address | not run | 1.1 s |

Later, with huge pages and freed memory kept for 30 s, one run of each took 1,608 MB for the idle sessions
and 296 MB for the stalled ones. So huge pages are off again, which makes the first 783.

The forgers' tests ask only that members are served, so the old code passes them too, slowly.

Four more were fixed from reading alone. Anyone could take all 16 of the reserve's places for mints,
so now only its operator registers one. Each session could open 16 connections to the reserve. A
client that hung up gave back its turn while its job still held a core. And a request with 256
forged notes cost a pairing check for each, where one bad note settles the matter.

## What was chosen

**The oldest makes way** ([`room`](../crates/transport/src/admission/quota/mod.rs)). Every bound had been a
refusal when full, which gives the server to whoever comes first and stays. Shorter timeouts would
break the promise to work under a delay of 5 s. A bound for each address would fail behind a proxy.
Throwing out whoever has held a place longest needs neither: an attacker must now turn over the
whole budget in the time that an honest call takes. Connections are fitted under the limit on open
files, and all three HTTP servers are now one piece of code.

**Forgers take turns,** by rules that [fair shares](fair-shares.md) have since replaced. A forgery costs its maker nothing and us a pairing.
A session whose batches held one large forgery each never counted as a forger's, and a new session
had no past at all. Now a session earns credit with sound requests, and an address that keeps sending
forgeries is remembered for a minute. A suspect is not refused, since members may share its address.
A gateway verifies suspects' requests itself, or the guardians would take the gateway for a forger.

## What is still open

- A member who shares an address with forgers waits a turn behind each of their connections.
- An attacker with many addresses gets a first burst from each.
- There are no fees, so a flood of *valid* reissues, reads or watches competes on equal terms.
- The reserve is a simulation. Its faucet can be run dry, and it checks signatures on one thread.
- The peers' port was not attacked. That [came later](peer-network.md#strangers).

## Hostile bytes

A fuzzer that follows coverage needs the nightly compiler. [Ours](../lab/fuzz/src/lib.rs) starts
from valid messages, changes lengths, lists, numbers and words, repairs checksums, and keeps mutants
that still decode. A decoder may hold 64 times its input and 32 KiB more, by a counting allocator.
Where it can, a target also insists that a value has one encoding, and that no mutant verifies as
something that was never signed. Signatures are slow, so only a sample is *checked* that far.

The tests behind `cargo xtask fuzz` found no panic and no allocation beyond that bound, with one exception that was
known from reading Borsh and is allowed for (†): it sets aside up to 1 MiB for a byte string before
it finds that the bytes are missing. No request, query or reply has a byte string.

| decoder | inputs | decoded | checked |
|---|--:|--:|--:|
| acknowledgement | 10,000,312 | 7,996,066 | 159,731 |
| address | 10,000,312 | 7,806,676 | 7,806,676 |
| answer | 10,000,312 | 5,103,897 | 101,883 |
| attested deposit | 10,000,312 | 5,196,387 | 103,735 |
| batch entries | 10,000,312 | 4,607,301 | 230,187 |
| ceremony frame † | 10,000,312 | 5,444,482 | 5,444,482 |
| certificate | 10,000,312 | 5,078,898 | 50,594 |
| charter | 10,000,312 | 864,170 | 864,170 |
| checkpoint file | 10,000,312 | 5,465,002 | 109,119 |
| checkpoint message † | 10,000,312 | 5,619,416 | 56,003 |
| dealer's log | 10,000,312 | 3,624,201 | 72,296 |
| dealing | 10,000,312 | 1,236,160 | 24,528 |
| gateway error | 10,000,312 | 2,459,524 | 2,459,524 |
| history event † | 10,000,312 | 5,029,524 | 5,029,524 |
| invite † | 10,000,312 | 2,923,494 | 2,923,494 |
| key file | 10,000,312 | 5,188,759 | 5,095 |
| keyset | 10,000,312 | 1,370,471 | 1,370,471 |
| log frame | 10,000,312 | 4,946,561 | 4,946,561 |
| ordering, bulk † | 10,000,312 | 5,018,157 | 100,163 |
| ordering, control † | 10,000,312 | 5,564,877 | 5,564,877 |
| pasted text | 10,000,312 | 273,821 | 273,821 |
| proof | 10,000,312 | 5,066,309 | 50,475 |
| proof file † | 10,000,312 | 5,133,221 | 51,127 |
| published proofs | 10,000,312 | 3,157,677 | 3,157,677 |
| queries | 10,000,312 | 4,760,843 | 4,760,843 |
| readings | 10,000,312 | 5,089,573 | 101,594 |
| reply | 10,000,312 | 4,960,824 | 247,865 |
| request | 10,000,312 | 4,231,196 | 84,427 |
| reserve, balance | 10,000,312 | 954,707 | 95,290 |
| reserve, deposited | 10,000,312 | 803,385 | 80,164 |
| reserve, error | 10,000,312 | 2,072,725 | 207,101 |
| reserve, page | 10,000,312 | 633,657 | 63,198 |
| reserve, paid | 10,000,312 | 1,195,491 | 119,368 |
| reserve, payouts | 10,000,312 | 2,872,575 | 287,090 |
| reserve, transfer | 10,000,312 | 763,765 | 76,201 |
| reserve, verdict | 10,000,312 | 1,236,992 | 123,533 |
| segment page | 10,000,312 | 9,265,579 | 9,265,579 |
| token | 10,000,312 | 4,133,441 | 8,108 |
| transfer message † | 10,000,312 | 7,112,351 | 7,112,351 |
| vote | 10,000,312 | 7,766,802 | 7,766,802 |
| whole federation file | 10,000,312 | 1,420,212 | 1,420,212 |
| whole workload file | 10,000,312 | 1,653,262 | 1,653,262 |
| workload | 10,000,312 | 397,530 | 397,530 |

That is commit `e3c5308`, on 49 machines: `cargo xtask fuzz --inputs 204082 --threads 8 --seed N`, for N
from 104 to 152.

These got their targets later, and passed 10 million inputs each at `c0ff315`, on 8 threads of a busy machine.
Pasted text now has all six kinds. In a sealed file a hash stands in for Argon2, which sees only the salt.

| decoder | decoded | checked | seconds |
|---|--:|--:|--:|
| audit report | 5,825,056 | 116,496 | 5 |
| audited journal | 5,467,592 | 273,377 | 18 |
| config file | 2,939,256 | 2,939,256 | 8 |
| dashboard's headers | 1,348,865 | 1,348,865 | 1 |
| gateway's address of a guardian | 6,949,333 | 6,949,333 | 1 |
| gateway's headers | 4,659,775 | 4,659,775 | 2 |
| greeting | 2,400,028 | 2,400,028 | 1 |
| guardian's code † | 3,394,834 | 3,394,834 | 26 |
| hexadecimal id | 1,149,316 | 1,149,316 | 1 |
| locked token | 3,682,959 | 7,362 | 144 |
| network address | 4,330,646 | 4,330,646 | 2 |
| overview | 760,346 | 760,346 | 15 |
| pasted text | 262,478 | 262,478 | 14 |
| payee | 4,471,925 | 223,592 | 61 |
| recovery words | 1,291,122 | 1,291,122 | 5 |
| roster of codes † | 3,234,450 | 3,234,450 | 132 |
| sealed file | 74,813 | 74,813 | 4 |
| wallet operation | 5,038,858 | 5,038,858 | 57 |
| watermark | 652,286 | 652,286 | 0 |
| whole key file † | 2,932,600 | 2,932,600 | 32 |

All 62 passed 10 million inputs each again at `d745db5`: `cargo xtask fuzz --inputs 312500 --threads 8 --seed N`, for N
from 200 to 231.

The web wallet has [a smaller fuzzer](../web/test/fuzz.test.ts). A decoder may only throw its own error, and
soon. Each passed 600,000 inputs, in under six minutes on four cores: `FUZZ_INPUTS=150000 FUZZ_SEED=N npm test`,
for N from 11 to 14.

| decoder | decoded | checked |
|---|--:|--:|
| animated QR parts |  |  |
| answer | 194,723 | 976 |
| attested deposit | 197,541 | 991 |
| federation file | 26,811 |  |
| invite | 119,795 |  |
| locked token | 154,976 | 777 |
| pasted text | 7,153 |  |
| payee | 116,202 |  |
| readings | 196,104 | 982 |
| token | 195,965 | 982 |

Its mutants are short, and found nothing. Two long answers written by hand did, and either let a gateway
freeze a wallet that joins. 256 KiB of `\"` took 18 s, as a regular expression started over at each quote.
And a number of 8 MiB took 15 s, as it was spread into an object. Both are mended, and tested.

Not fuzzed: commonware's handshake, resolver and journals, hyper's HTTP, SQLite's files and PEM,
which are other people's decoders; the reserve's answers to the web wallet; and the benchmark's results. Nor are
mutants fed to a running replica: this tries decoders and first checks, and no protocol.
