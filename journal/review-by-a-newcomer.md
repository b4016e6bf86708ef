# A newcomer's reading of the code and the manual

A model that knew consensus and ecash, but had not seen Harbormint, read it at `797b8737`. It built and ran nothing. No person has done this test.

## Finding things by their names

Before it opened a page of the manual, it listed the files under `crates/`, chose from the names, and read each file's first comment.
It had read the project's guide to style, which names `admit.rs`, `apply.rs` and `sign.rs`, so those three were not found blind. It chose one or two files for each question at once.

| where is | files opened | wrong | understood from the first comment |
|---|---|--:|---|
| a request verified | `protocol/src/verify.rs`, `worker/src/verify.rs`, `guardian/src/serve/admit.rs` | 0 | Yes, though the worker's one line does not say how it differs from the protocol's. `admit.rs` uses *reservation* and *earnings* without defining them. |
| it ordered | `ordering/src/lib.rs` | 0 | Yes. It also names the two folders to read next. |
| it applied | `ledger/src/books/apply.rs` | 0 | In part. The double-spend check is in `ledger/src/read_set.rs`, which the names did not suggest. The architecture page links it. |
| it signed | `guardian/src/sign/mod.rs`, `worker/src/sign.rs` | 0 | Yes. |
| load shed | `guardian/src/lane/backpressure.rs`, `transport/src/admission/mod.rs` | 0 | Yes. The first says when, and points to where. The gateway's `client/src/throttle` was missed. |
| a restored disk noticed | `guardian/src/recovery_io/freshness/mod.rs`, `recovery/src/freshness/mod.rs` | 0 | The purpose, yes. The table of rules needs the glossary, for *anchor*, *rows* and *open*. |

Names that misled: the crate `anchor` and a checkpoint's anchor are unrelated, and so are the crate `mirror` and `vote_log/mirror.rs`. *Witness* has three meanings.

## The manual

The steps for founding, operating and paying could be followed on paper. About 170 passages were reworded or added, most of them in the pages on amendments, the reserve and security.
The usual fault was a conclusion without its situation, such as "the top-up is all that was ever deposited", or a term that came before its definition, such as *link*, *price* and *giving your word*.

No page still said that the number of guardians is fixed, or that a restored reserve loses later transfers. These facts were wrong or missing:

| page | what was mended |
|---|---|
| recovering | Its first table had no row for a lost reserve or a stuck change of guardians. It knew no stuck addition or removal, and no payouts that wait for the mirror. |
| operating | Sizing left out the mirror's 2 GiB. `setup move` knows only the founders. |
| the operator's reference | It lacked a gateway's `--guardian`, the mirror's metrics and its share of the disk's margin. A replacement needs an edit of `--peers`. |
| security | It did not say what the mirror promises or shows, or that the reserve can block a change of guardians. |
| protocol, concepts | A client was told to believe only the federation file, although amendments change the roster and the share keys. |
| limits, the reserve's API | The calls to `/mirror` had no price, and the guardians' one was not named. |
| formats, record | Both knew only replacements. |
| reserve | "Make a folder" did not say that `restore` makes it, and "step 3 above" could mean either of two lists. |

A search of the README, the changelog and `docs/` found no diary and no path of a developer's machine.

## What is left

- A guardian that joined after the founding cannot be moved while the mint is closed, except by DNS.
- A newcomer's machine has no `/etc/harbormint/federation.json`, which the commands for `doctor`, `proof` and `setup invite` use. The guides now say where to get it.
- The tables of prices in [Limits](../docs/limits.md) are still hard to read without the code.
- The pages on wallets' rules, payments, the shop and benchmarking were only searched, and not read.
