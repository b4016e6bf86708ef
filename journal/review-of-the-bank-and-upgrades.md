# A review of the bank, planned stops and `doctor`

A separate review listed what the manual promises, and tried it on real processes as a new operator would: four guardians, a debug build, and one busy machine. The bank's files were written by hand, and no real bank's were tried.

## The bank

| promise | what was tried | outcome |
|---|---|---|
| A reference is found as people type it | nine spellings, one split over two lines | kept |
| Files may overlap, and be imported twice | a 053 twice and then a 054; 5,000 entries killed twice and then imported by two at once | kept. Three further transfers with the same member, day and amount were listed, as the manual says |
| Banks' files are read | Latin-1, Windows-1252, UTF-16, a byte-order mark, prefixed names | kept |
| A bad file is refused whole | 13 files: an entity, a million levels, a text of 10 MB, bad amounts, a cut, another account | kept, each within 0.1 s |
| A returned payout is credited once | its return came before its debit was seen, so it was still listed, and was cancelled | **30.00 became 60.00.** Mended: it has a state for that |
| An entry is credited once | a 054 with no bank reference was assigned, and the 053 had one | **credited twice.** Mended: a listed transfer counts as seen |
| What matches nobody is listed | two payers with one bank reference, day and amount; the 054 of a sum that had a text | **neither credited nor listed.** Mended for members' transfers |
| A member gets what they sent | a sum of 300.00 that showed only one transfer, of 1.00 | **that member got 300.00.** Mended: it is listed |
| A file is uploaded once | two exports under one date | the second printed the first file, and **asked for it to be uploaded.** Mended: it says that it is a repeat |

## Planned stops

Four payers and four payees kept paying throughout. None of 371 calls failed, the wallets' sum was right to the cent, and the audit passed. That is a few calls a second, and no heavy load. Old and new programs could talk to each other in this run.

| step | slowest call | outcome |
|---|---:|---|
| none | 0.5 s | |
| SIGTERM to each guardian in turn, twice | 1.7 s | each ended within 0.3 s |
| one guardian alone stages a program, and another a truncated file | 0.7 s | nobody switched |
| three stage a program that passes its check and then ends | 4.1 s | the old one served again |
| three stage a sound one, and then the fourth | 2.3 s | all four ran it |

A staged file was run although it belonged to **another user**, since only its mode was checked. That is mended. By reading, nothing that a peer or a stranger sends chooses the file.

`doctor` passed a sound mint, and named the three ports of a guardian that was stopped. Firewalls and NAT were not tried.

## What is left

- **One cheat can close the mint during an upgrade.** Two honest guardians of four staged a program that the old one refuses. A third staged its version, and then answered nothing but `/version`. The two took that word for a quorum, and did not give up after 20 s. The mint was closed for all 70 s, and opened 1.6 s after the last honest operator had staged.
  A hard end of the trial would not do: the cheat can serve until they have opened, and there is no way back from then on. It takes a switch that waits for all, or for the operators' word. It now [waits for all that are up](planned-stops.md#what-it-does-now-1).
- **A restored reserve could export a payout again:** [bug 900](bugs/bug-900-restored-reserve-exports-again.md), mended since.
- By reading, a transfer with two bank references is caught only if one is from a 053, the other from a 054, and the day is the same. And a known reference still hides a transfer that names no member, if the day and the amount are the same. Both were [mended later](through-a-bank.md#one-transfer-or-two).

## Changed tests, checked by reading

| test | verdict |
|---|---|
| The tests' member asks the reserve again (`harness.rs`) | As strict about money: it repeats one signed transfer, on two named waits, within the usual patience. A short wait that is needless no longer fails a test there. |
| `shop_server/books.rs` | Stricter: it demands `done`, and adds a payout that the backup lacks. |
| `many.rs`: a restored wallet's key, and the two tests of images | As strict or stricter. |
| `many.rs`: `a_key_pays_once_and_serves_no_other_payment` | Narrower: its first try now stops at the pointer, so it no longer repeats a payment that went unanswered. `keys.rs` cuts a payment at each moment. |
| `many.rs`: `a_restore_finds_the_wages_of_every_series…` | Narrower: the gaps are now among pointers, and the restore finds no finished wage. No money may be missing, as before. |
| `many.rs`: `a_slow_payment_is_overtaken…` | The limit of two groups is as strict. Its end is weaker: it checks that the payer has nothing left, and not that the payee has 150. |
