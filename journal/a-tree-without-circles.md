# A tree without circles

## The problem

A review of `1de76c81` found that every stage of a guardian took one struct, `Guardian`, with 24 fields, which imported the stages back.
No signature said what a function could touch: a session could have written the ledger. `Monitor` called itself a window, but carried
ballots, roll calls and the flag that refuses requests. The crate had eleven of the product's twenty circles of imports, and its 35 top-level
modules did not show where a request is verified, applied or signed.

## What we did

Nothing below changes behaviour, a format or a metric. Tasks are spawned in the same order as before. The simulator's and the cheats' tests passed with their seeds unchanged.

- The process, with its options, pages and dashboard, became `guardian-server`. The library needs neither clap nor axum.
- Each stage has a struct of the queues and handles that it uses, and `run.rs` joins them. What never changes in a run is one `Seat`.
- The ledger has one `LedgerWriter`, which `apply` owns. All others get a `Ledger`, which only reads.
- `Monitor` only reads. Stages write through a `Publisher`, and the process through `Controls`.
- `xtask/circles.py` fails the lints on a circle.

The price is wiring. `run_on` now names every handle of every stage, and is longer than it was. A macro saves the `.clone()` on each.
`Publisher` is one type for all writers, so the compiler does not know which stage may write which field of the status.

## Counting circles

The old count saw two modules that import each other by name. It missed longer loops, and every name that comes through the crate's root, which is
how most crates here import. It found 20 circles at `1de76c81`. The new one follows re-exports, and takes the shortest circle through each module.
With the guardian already clean, it still found about 90 in thirteen crates.

Most were one helper in the wrong file. The rest were families of types that refer to each other, such as a segment with its outline and its descriptor. Those became one folder.
The check looks at a crate's top-level modules only, so a folder may have circles inside.

## What we left

**`checkpoint` does not absorb `refs`.** The review proposed that. But `checkpoint` depends on `ledger`, which has since come to need `BlockRef`, so that is a circle of crates.
And `ordering` and `store` would come to depend on the ledger. Putting `refs` in `protocol` would make the store depend on the curves.

**The doublings stay as they are.** The review proposed `backon` for five of them in `follow.rs` and `catch_up.rs`. These are no retry loops. Each is a timeout that
is read in several places, doubles on one event and is reset on another. `backon` gives an iterator, so each would need that and its present value, where it has `*= 2` today.
Nor may they have a cap: a try must in the end be allowed as long as a thin link takes. We judged this from the code, and did not build it.

**Names that programs or files see stay.** So `pin`, `rows` and `witness` remain as fields, and `overtaken`, `checkOvertaken` and `patienceMs` in the wallets.
The block that a checkpoint ends with is a `Frontier`, since `BlockRef` already names a block without its lanes' tips.

**Three crates still have circles,** which `circles.py` counts and lets pass. `protocol` needs its ids in a module of their own, and the federation, its amendments and its eras in one folder.
`reserve-server` needs sorting by layer (book, server, local) in place of by feature. In `wallet`, the store imports the types that it stores from `operations/` and `ownership/`, which import the store:
about twenty items would have to move below both.
