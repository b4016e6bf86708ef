# Earlier runs

What earlier versions measured, with the failures. [Benchmarks](../../docs/benchmarks.md) has the present figures, and
describes the machines and the commands.

## At peak

Unless a row says otherwise, the code was commit `3777093` with the one-line change of `1c40675`. Each
row is one run. All requests were completed, and no answer was wrong.

| workload | seed | a second | p50, ms | p99, ms | allowed | result |
|---|---:|---:|---:|---:|---:|---|
| `peak` | 401 | 15,000 | 312 | 352 | 500 | passed |
| `peak_two_down` | 417 | 15,000 | 327 | 934 | 1,000 | passed, narrowly: see below |
| `peak_liar` | 418 | 15,000 | 330 | 456 | 1,000 | passed, liar named in 0.02 s |
| `peak_races` | 413 | 15,600 | 319 | 370 | 500 | passed |
| `peak_rejoin` | 419 | 15,000 | 315 | 365 | 1,000 | passed: back in 20 s, and p99 did not rise |
| `peak --rate 25000` | 405 | **25,000** | 346 | 462 | 500 | passed |
| `peak_liar --rate 25000` | 442 | 25,000 | 383 | 709 | 1,000 | passed, liar named in 0.02 s |
| `peak_races --rate 25000` | 436 | 25,000 | 349 | 528 | 500 | **failed** |
| `peak_races --rate 25000`§ | 451 | 25,000 | 374 | 659 | 500 | **failed** |
| `peak_two_down`§ | 452 | 15,000 | 321 | 417 | 1,000 | passed |

§ Commit `ce5af4d` with the change of `42cec30`, which prunes the log beside its writes. We hoped that
this would remove the bump in p99 at each epoch's end, and it did not.

Runs 411, 412 and 414 have no result: we stopped their generators before they had checked their records.

In run 417 the two deaths stalled the mint for at most 433 ms, and kept p99 under 850. But later, with
all five guardians needed, ordering slowed for three seconds while their cores were half idle. Some
members were turned away, and the slowest took 11.5 s. We suspect one machine's disk, and did not prove it.
In simulation one slow disk did just that, and leaders now [keep the quorum's pace](../failover.md#a-slow-disk-among-the-last-five).

`overload.toml` passed with 30,600 a second served (seed 441), and a burst of 40,000 with 28,100 (seed 402).

Runs 611 and 612, of `peak_two_down` and of `peak_liar` at 25,000, are void: one generator of five was not ready in
time. On slow hosts, and at four fifths of the rate, their p99 was 483 and 721 ms.

### Faults, at lower rates

These ran across machines of the same kind, some with only 4 cores a guardian, and all but `rough_day` on
earlier commits. No answer was wrong in any.

| run | seed | found |
|---|---:|---|
| `power_cut.toml` with `--outside-faults`, 500 a second | 102 | All seven lost power three times, and with it their unsynced writes. All 70,408 accepted requests survived. The longest stall was 8.1 s. |
| 30 minutes at 500 a second, 300 million spent notes | 103 | p99 352 ms. Only the segments grew, from 10,956 to 11,119 MB. Journals stayed under 150 MB. Memory was 1.8 GB at rest and 2.9 at most. One stall of 498 ms missed that file's limit of 300. |
| `rough_day.toml`, 1,000 a second | 443 | Passed, and named just its two liars. |
| `two_cheats.toml`, 200 a second | 213 | Passed, with a p99 of 1,382 ms. |
| A guardian that missed 270 of 300 million notes, 1,500 a second | 219 | Back in service in 62 s. The others' p99 did not rise. |

### All on one machine: not met

`one_machine.toml` asks for 7,500 a second with p99 under a second. **We reach 6,500.** These ran on 32
virtual cores of an Intel Xeon with IFMA, with the code marked § above. No answer was wrong.

| run | seed | p50, ms | p99, ms | guardian's CPU, µs | gateways' CPU, µs | result |
|---|---|---:|---:|---:|---:|---|
| 7,500 a second | 3699094045370581 | 1,117 | 2,394 | 427 | 554 | **failed**, though it kept up |
| 7,500, the machine perhaps not quiet | 2020882865634920 | 4,633 | 11,895 | 414 | 566 | **failed** |
| 6,500 a second | 410235931046862 | 643 | 968 | 467 | 595 | passed |
| 4,000 a second for 15 s, **a billion spent notes** | 3032977066442049 | 324 | 374 | 668 | 716 | passed, in 6.6 GB a guardian |
| 4 a second for 15 s, no network delay | 3406196722354329 | 27 | 58 | | | the slowest missed our aim of 50 ms |

The limit is CPU. Seven guardians and the gateways take 27 of the 32 cores at 7,500, before the
generator and the proxies. These cores also need 1.6 times as long for a request as the EPYC's.

## The baseline

The baseline, commit `cd53d8c`, is the first version on which the benchmark ran. Later
versions are measured against it.

**Its highest rate on `one_machine.toml` is 600 reissues a second**, with a p50 of about 460 ms and
a p99 of 680 to 830 ms. The file asks for 7,500.

```sh
git switch --detach cd53d8c
cargo build --release
target/release/harbormint bench workloads/one_machine.toml --rate 600 --report report.json
target/release/harbormint bench workloads/one_machine.toml --rate 700 --find-max
```

We used a virtual machine that ran nothing else: 32 AMD EPYC cores with ADX and AVX2 but no AVX-512,
125 GiB of memory, ext4, Linux 6.18 and Rust 1.95. Seven guardians, two gateways, the reserve, the
proxies and the generator all shared it. We searched with `--rate`, and then repeated the highest
rate that passed three times. These are all the runs, in order:

| rate | passed | reissues a second | p50, ms | p99, ms | worst, ms | guardian's CPU, µs | gateways' CPU, µs | seed |
|---:|---|---:|---:|---:|---:|---:|---:|---|
| 700 | no | 483 | 11,321 | 17,793 | 26,821 | 5,172 | 6,995 | 2609689829992671 |
| 470 | yes | 465 | 402 | 568 | 703 | 5,258 | 6,660 | 2155770838604712 |
| 570 | yes | 579 | 453 | 696 | 928 | 4,974 | 6,429 | 3945705233517938 |
| 630 | no | 632 | 609 | 1,025 | 1,269 | 4,815 | 6,398 | 1377374932838555 |
| 600 | yes | 604 | 467 | 681 | 814 | 4,871 | 6,374 | 2059400291176563 |
| 600 | yes | 604 | 466 | 743 | 1,014 | 4,890 | 6,446 | 3861016895944458 |
| 600 | yes | 595 | 456 | 829 | 1,040 | 4,903 | 6,415 | 4139598491752238 |
| 600 | yes | 597 | 452 | 733 | 896 | 4,870 | 6,413 | 2966481902715940 |

Both failures missed the p99 of 1,000 ms and nothing else. In every run all requests were answered,
and no answer was wrong. CPU is for each request, and the guardian is the busiest of the seven.

Here is where that CPU goes, over the four runs at 600. A request has 5 notes in and 8 out on average.

| stage | median, µs a request | range |
|---|---:|---:|
| `intake` | 6 | 6 to 7 |
| `admit` | 809 | 803 to 824 |
| `validate` | 2,216 | 2,172 to 2,227 |
| `apply` | 6 | 6 to 7 |
| `sign` | 1,206 | 1,186 to 1,216 |
| `reply` | 11 | 11 to 12 |
| in no stage: ordering, network, disk and the rest | 635 | 596 to 684 |
| **one guardian** | **4,880** | 4,870 to 4,903 |
| **both gateways**, which do not report stages | **6,414** | 6,374 to 6,446 |

No guardian held more than 273 MB in those runs. The servers together used about 40 ms of CPU a
request, or 24 of the 32 cores.

Past its limit, the baseline does less work, not the same. At 700 it completed only 483 a second.
`validate` rose to 2,894 µs for each request sent, and `chore`, which signs again for those who ask
again, from nothing to 609 µs.

## Against the baseline

This section and the next two are mostly about earlier commits. They come from virtual machines that ran nothing else: 32 AMD EPYC cores,
ext4, and **no AVX-512**. So they show Harbormint **without IFMA**, on its slow path.
On a processor that has it, `HARBORMINT_CURVE=blst` rules it out. In every run of Harbormint below,
all requests were answered and no answer was wrong.

We ran the baseline and commit `7521036` in turn on one machine, three times each:

```sh
git worktree add ../baseline cd53d8c
for tree in ../baseline .; do (cd $tree && cargo build --release); done
for round in 1 2 3; do for tree in ../baseline .; do
  (cd $tree && target/release/harbormint bench workloads/one_machine.toml --rate 600)
done; done
```

| version | p50, ms | p99, ms | worst, ms | guardian's CPU, µs | gateways' CPU, µs | guardian's memory, MB | seed |
|---|---:|---:|---:|---:|---:|---:|---|
| baseline | 536 | 843 | 1,130 | 4,992 | 6,565 | 271 | 3261103123254880 |
| new | 358 | 435 | 498 | 4,128 | 3,815 | 409 | 1129924688720658 |
| baseline | 499 | 743 | 996 | 4,973 | 6,541 | 272 | 3896235157229247 |
| new | 363 | 445 | 502 | 4,213 | 3,890 | 417 | 407974305130727 |
| baseline | 584 | 950 | 1,241 | 4,986 | 6,528 | 270 | 2651392245321895 |
| new | 357 | 436 | 494 | 4,085 | 3,748 | 424 | 1726341578842229 |

**Without IFMA, p99 is halved, and a guardian spends 17% less on a request.** It holds half as much
memory again. Batches are small at this rate, and each pays blst for its pairings. These are the
medians, in µs a request:

| stage | baseline | new |
|---|---:|---:|
| `admit` | 819 | 563 |
| `validate` | 2,252 | 1,183 |
| `sign` | 1,227 | 1,541 |
| **one guardian** | **4,986** | **4,128** |
| **both gateways** | **6,541** | **3,815** |

The rest of this section is about the earlier commit `62f21a7cef82`.
**Its highest rate there was about 800 a second**, where the baseline's is 600. A rate of 820 passed
twice and failed once. The file asks for 7,500, nine times as many. The limit is CPU: at 820 the
guardians and gateways take about 26 cores, and checking and signing are nine tenths of a guardian's
share. These are all the runs, in order. Each failure missed the p99 of 1,000 ms and nothing else.

| `--rate` | passed | reissues a second | p50, ms | p99, ms | worst, ms | guardian's CPU, µs | gateways' CPU, µs | seed |
|---:|---|---:|---:|---:|---:|---:|---:|---|
| 800 | yes | 801 | 576 | 940 | 1,170 | 4,092 | 3,222 | 3651768368428658 |
| 910 | no | 905 | 727 | 1,233 | 1,530 | 3,752 | 3,053 | 3571269161640559 |
| 850 | no | 853 | 758 | 1,226 | 1,590 | 4,022 | 3,285 | 3354273628627325 |
| 820 | yes | 815 | 625 | 963 | 1,224 | 4,018 | 3,216 | 1911243272413442 |
| 820 | no | 826 | 622 | 1,019 | 1,253 | 4,012 | 3,150 | 845909550653817 |
| 820 | yes | 821 | 609 | 922 | 1,143 | 3,999 | 3,190 | 4331961524999044 |

**A lone reissue with no added network delay takes 30 ms** at the median, until its receipt and
signatures are verified. We aim at under 50 ms, and the slowest of each run just missed that.

```sh
sed '/^\[network\]/,/^$/d' workloads/one_machine.toml > lone.toml
harbormint bench lone.toml --rate 2
```

| commit | reissues | p50, ms | worst, ms | seed |
|---|---:|---:|---:|---|
| `70c206ca1c28` | 56 | 32.2 | 50.1 | 180305126433454 |
| `62f21a7cef82` | 77 | 30.0 | 52.3 | 1374107820750362 |

## Against Fedimint

We ran Fedimint 0.13.0 and Harbormint at commit `70c206ca1c28` in turn on one such machine. Each had
seven guardians as processes on loopback, no added delay, and an empty database to start with.

| | Fedimint | Fedimint, its API bypassed | Harbormint, without IFMA |
|---|---:|---:|---:|
| notes in and out | 5 and 5 | 5 and 5 | 5 and 8 on average |
| highest rate, reissues a second | 15 | 34 | **820** |
| p50 at that rate, ms | 537 | 3,673 | 517 |
| p99 at that rate, ms | 666 | 3,977 | 894 |
| one guardian's CPU for a request, ms | 260 | 52 | 4.1 |
| gateways' CPU for a request, ms | | | 4.6 |
| p50 of a lone reissue, ms | 267 | | 32 |

That is 55 times Fedimint's rate, and 24 times its best case. Fedimint's figures are medians of three
runs. Ours are from one run at the highest rate that kept p99 under a second, and from the first lone
run above. The two are not measured alike:

- Fedimint's requests were smaller, and all of one denomination. Its clock stopped when five
  guardians had sent shares, and ours only when the shares were combined and verified.
- Its clients each waited for one answer before sending again, for 10 s a stage. Ours sent on a
  schedule for 20 s.
- Its CPU is the mean of the guardians, and ours is the busiest.
- The guardians shared 32 cores, which both systems nearly filled. Both would do better on seven
  machines. We tuned nothing in Fedimint, which does much that Harbormint does not.

Fedimint ran as its unmodified crates from crates.io: `fedimint_server::consensus::run` with the
`mintv2` module, RocksDB and production timing. A small driver, which is not in this repository, sent
prepared transactions to every guardian's `submit_transaction`, as Fedimint's client does. After each
run it verified every new note, and saw a double spend refused.

That API validates every waiting request again whenever one is accepted, so more clients make it
slower. To bypass it, the driver validated each request once, on one guardian, and put it straight
in the queue for consensus. No real client can do that. Each cell has the three runs in order:

| clients | reissues a second | p50, ms | p99, ms | guardian's CPU, ms |
|---|---|---|---|---|
| 1 | 3.5, 3.5, 3.4 | 267, 261, 269 | 303, 315, 316 | 103, 104, 110 |
| 4 | 13.7, 13.9, 13.8 | 298, 288, 294 | 338, 326, 350 | 177, 175, 172 |
| 8 | 14.8, 14.3, 15.4 | 537, 554, 514 | 666, 715, 649 | 260, 272, 253 |
| 16 | 10.4, 10.3, 12.0 | 1,551, 1,521, 1,291 | 1,825, 1,895, 1,816 | 400, 419, 343 |
| 32 | 7.0, 7.2, 7.0 | 4,646, 4,357, 4,877 | 5,944, 5,984, 5,968 | 625, 594, 616 |
| 128, API bypassed | 34.4, 33.3, 34.0 | 3,636, 3,784, 3,673 | 3,866, 3,977, 4,076 | 50, 53, 52 |

These are all of Harbormint's runs, in order:

```sh
sed -e '/^preloaded/d' -e 's/^seconds = 40/seconds = 20/' lone.toml > bare.toml
harbormint bench bare.toml --rate 820
```

| `--rate` | passed | reissues a second | p50, ms | p99, ms | guardian's CPU, µs | gateways' CPU, µs | seed |
|---:|---|---:|---:|---:|---:|---:|---|
| 800 | yes | 797 | 462 | 824 | 4,033 | 4,517 | 4501692493985466 |
| 1,120 | no | 803 | 5,898 | 16,564 | 3,129 | 3,943 | 148153626589436 |
| 940 | no | 891 | 1,569 | 3,310 | 3,801 | 4,419 | 973074604321066 |
| 860 | no | 873 | 646 | 1,100 | 3,972 | 4,479 | 106694899284345 |
| 820 | yes | 822 | 517 | 894 | 4,072 | 4,575 | 4325888084949559 |

Each failure missed the p99. At 1,120 the generator also fell behind.

## With more guardians

All guardians share the one machine, with 80 ms round trips. The rate is 100 a second, since 31
guardians leave room for no more.

```sh
for n in 4 7 16 31; do
  sed -e "s/^guardians = 7/guardians = $n/" -e 's/^seconds = 40/seconds = 20/' \
    workloads/one_machine.toml > sized.toml
  harbormint bench sized.toml --rate 100
done
```

We ran each size once on each of two commits:

| commit | guardians | passed | p50, ms | p99, ms | guardian's CPU, µs | of it in no stage | gateways' CPU, µs | seed |
|---|---:|---|---:|---:|---:|---:|---:|---|
| `62f21a7cef82` | 4 | yes | 246 | 303 | 7,283 | 2,759 | 4,277 | 425902891220303 |
| | 7 | yes | 257 | 318 | 7,661 | 3,176 | 5,104 | 3672691970134536 |
| | 16 | yes | 280 | 363 | 8,867 | 4,352 | 8,496 | 661619313305677 |
| | 31 | no | 601 | 1,047 | 7,515 | 2,987 | 21,578 | 847907752768098 |
| `70c206ca1c28`, earlier | 4 | yes | 258 | 328 | 7,014 | 2,939 | 4,953 | 601526678218375 |
| | 7 | yes | 265 | 327 | 7,387 | 3,234 | 6,011 | 2864259126291887 |
| | 16 | yes | 295 | 417 | 8,643 | 4,333 | 10,503 | 403545757619540 |
| | 31 | no | 784 | 1,345 | 7,363 | 2,927 | 37,409 | 2500904243989416 |

A guardian's work in the stages is about 4,500 µs a request at every size, since each checks and
signs everything. What grows is the rest, which includes ordering and the network, and the gateways'
work, since they take shares from more guardians. At so low a rate batches are small and ordering
is shared by few requests, so a request costs far more than it does at 600.

With 31 guardians the machine was nearly full, and both runs missed the p99 of 1,000 ms. Those rows
say little about 31 machines. Their lower CPU is most likely due to a slower mint making fewer blocks.
