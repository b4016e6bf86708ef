# Hostile clients and hostile bytes

## The problem

Anyone can connect to a guardian, a gateway or the reserve, and a connection costs nothing. Someone
who had not written the code read it as an attacker would, and wrote a test for each suspicion.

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

The forgers' tests ask only that members are served, so the old code passes them too, slowly.

Four more were fixed from reading alone. Anyone could take all 16 of the reserve's places for mints,
so now only its operator registers one. Each session could open 16 connections to the reserve. A
client that hung up gave back its turn while its job still held a core. And a request with 256
forged notes cost a pairing check for each, where one bad note settles the matter.

## What was chosen

**The oldest makes way** ([`room.rs`](../crates/transport/src/room.rs)). Every bound had been a
refusal when full, which gives the server to whoever comes first and stays. Shorter timeouts would
break the promise to work under a delay of 5 s. A bound for each address would fail behind a proxy.
Throwing out whoever has held a place longest needs neither: an attacker must now turn over the
whole budget in the time that an honest call takes. Connections are fitted under the limit on open
files, and all three HTTP servers are now one piece of code.

**Forgers take turns** ([`admit.rs`](../crates/guardian/src/admit.rs),
[`screen.rs`](../crates/gateway/src/screen.rs)). A forgery costs its maker nothing and us a pairing.
A session whose batches held one large forgery each never counted as a forger's, and a new session
had no past at all. Now a session earns credit with sound requests, and an address that keeps sending
forgeries is remembered for a minute. A suspect is not refused, since members may share its address.
A gateway verifies suspects' requests itself, or the guardians would take the gateway for a forger.

## What is still open

- A member who shares an address with forgers waits a turn behind each of their connections.
- An attacker with many addresses gets a first burst from each.
- There are no fees, so a flood of *valid* reissues, reads or watches competes on equal terms.
- The reserve is a simulation. Its faucet can be run dry, and it checks signatures on one thread.
- The peers' port was not attacked. It has commonware's limits for each address and subnet.

## Hostile bytes

A fuzzer that follows coverage needs the nightly compiler. [Ours](../crates/fuzz/src/lib.rs) starts
from valid messages, changes lengths, lists, numbers and words, repairs checksums, and keeps mutants
that still decode. A decoder may hold 64 times its input and 32 KiB more, by a counting allocator.
Where it can, a target also insists that a value has one encoding, and that no mutant verifies as
something that was never signed. Signatures are slow, so only a sample is *checked* that far.

The tests behind `cargo xtask fuzz` found no panic and no allocation beyond that bound, with one exception that was
known from reading Borsh and is allowed for (†): it sets aside up to 1 MiB for a byte string before
it finds that the bytes are missing. No request, query or reply has a byte string.

| decoder | inputs | decoded | checked |
|---|--:|--:|--:|
| address | 10,000,000 | 7,808,487 | 7,808,487 |
| answer | 10,000,000 | 5,124,518 | 102,487 |
| attested deposit | 10,000,000 | 5,191,599 | 103,828 |
| batch entries | 10,000,000 | 4,576,547 | 228,823 |
| ceremony frame † | 10,000,000 | 5,442,342 | 5,442,342 |
| certificate | 10,000,000 | 5,081,387 | 50,811 |
| charter | 10,000,000 | 882,565 | 882,565 |
| checkpoint file | 10,000,000 | 5,483,494 | 109,667 |
| checkpoint message † | 10,000,000 | 5,627,115 | 56,269 |
| gateway error | 10,000,000 | 2,460,950 | 2,460,950 |
| history event † | 10,000,000 | 4,995,626 | 4,995,626 |
| invite † | 10,000,000 | 2,921,719 | 2,921,719 |
| key file | 10,000,000 | 5,187,769 | 5,185 |
| keyset | 10,000,000 | 1,371,177 | 1,371,177 |
| log frame | 10,000,000 | 4,946,799 | 4,946,799 |
| ordering, bulk † | 10,000,000 | 5,016,907 | 100,333 |
| ordering, control † | 10,000,000 | 5,574,406 | 5,574,406 |
| pasted text | 10,000,000 | 282,129 | 282,129 |
| proof | 10,000,000 | 5,029,317 | 50,289 |
| proof file † | 10,000,000 | 5,129,972 | 51,296 |
| published proofs | 10,000,000 | 3,074,438 | 3,074,438 |
| queries | 10,000,000 | 4,698,078 | 4,698,078 |
| readings | 10,000,000 | 5,086,145 | 101,718 |
| reply | 10,000,000 | 4,953,878 | 247,690 |
| request | 10,000,000 | 4,190,292 | 83,802 |
| reserve, balance | 10,000,000 | 956,252 | 95,621 |
| reserve, deposited | 10,000,000 | 803,411 | 80,337 |
| reserve, error | 10,000,000 | 2,074,675 | 207,464 |
| reserve, page | 10,000,000 | 635,593 | 63,556 |
| reserve, paid | 10,000,000 | 1,194,224 | 119,418 |
| reserve, payouts | 10,000,000 | 2,876,745 | 287,670 |
| reserve, transfer | 10,000,000 | 764,410 | 76,437 |
| reserve, verdict | 10,000,000 | 1,242,576 | 124,254 |
| segment page | 10,000,000 | 9,266,687 | 9,266,687 |
| token | 10,000,000 | 5,032,288 | 10,061 |
| transfer message † | 10,000,000 | 7,117,413 | 7,117,413 |
| vote | 10,000,000 | 7,765,456 | 7,765,456 |
| workload | 10,000,000 | 490,855 | 490,855 |
| whole workload file | 200,000 | 33,113 | 33,113 |
| whole federation file | 20,000 | 3,019 | 3,019 |
| acknowledgement | 400 | 329 | 6 |
| dealer's log | 400 | 145 | 2 |
| dealing | 400 | 38 | 0 |

The rows with fewer inputs are slow to decode, and the ceremony's three have had only the tests' short
run. All of this was before points travelled uncompressed, and only the short run was repeated since.

Not fuzzed: commonware's handshake, resolver and journals, hyper's HTTP, SQLite's files and the
guardian's TOML options, which are other people's decoders, and the benchmark's results. Nor are
mutants fed to a running replica: this tries decoders and first checks, and no protocol.
