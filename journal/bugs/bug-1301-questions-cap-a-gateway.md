# Bug 1301: a gateway serves at most 1,111 wallets a second

**Open.** A separate test of the limits found it on `8c260d9b`, in plain use.

**How it shows.** A wallet reads the restore notices before it pays. The benchmark's members skip that call, so no published rate includes it. Of 1,500 members a second who made both calls:

| | served | told to try later | cores used |
|---|---|---|---|
| one gateway, with 8 or 32 threads | 1,110 | 389 | 1.1 |
| two gateways | 1,496 | 0 | 1.2 |
| one gateway, without `/notices` | 1,506 | 0 | 0.6 |

By their prices, the further questions of `send` lower that to 757. So 15,000 a second take 14 to 20 gateways, where the benchmarks have four.

**The cause.** `/notices` costs 450 µs of `QUESTIONS_BUDGET`, which gives 500 ms a second whatever the cores. It is never refunded, although a guardian that answers from memory reads no page. Earnings do not help, since they belong to a connection and come after its questions.

**The way round.** Run more gateways.

**The test.** gateway: `a_gateway_of_32_cores_lets_in_a_quarter_of_the_peaks_wallets` is expected to fail. It counts what the budget lets in, in simulated time.
