# The closing checks of 0.5

The simulator, the fuzzers, the planted bugs, aarch64 and the README, run by one who wrote none of the product.
All shared about eight cores at low priority for half an hour, at loads of 50 to 580. So most are far smaller than was planned.
They ran on `302faeb9` unless a row says otherwise. That is before the mirror's fixes in `797b8737`.

| check | what ran | result |
|---|---|---|
| simulator, mixed | seeds 12000000 to 12000399: 400 of the 5,000 planned | all passed |
| simulator, `resizings` | seeds 12100000 to 12100034 | **12100033 failed,** and 34 passed |
| fuzzers, seed 12001 | all 70 targets: 500,000 inputs for 48, 200,000 for 19, and 10,000 for three. The default is ten million | passed |
| five new targets, seed 12001 | ten million inputs for each of the mirror's four, and 500,000 for resharings, of which 4,996 were signed and checked | passed |
| planted bugs, with the tests of `8b176a2d` | 73 of about 2,600 | 54 caught, 19 do not build, none survived |
| `cargo xtask arm` | 61 tests under an emulator | passed |
| the README's `demo`, `dev`, wallet and audit lines | in a fresh clone, with a release build of `4211c6ef` that was made elsewhere | all worked |
| `cargo install --git`, without `--locked` | it installed, and the same lines ran with it | all worked. In a first try our script took the invite of the earlier, stopped mint, so its wallet lines failed |

## The seed that failed

`cargo xtask simulate --ordeal resizings --replay 12100033` failed again with the same panic. It is in the attacker, at
`lab/testkit/src/attackers/forged_batches.rs:32`. The cheat has heard a batch of the eighth guardian, and writes its tip into a report that has seven.
No honest guardian panicked. The attacker now leaves out a tip that its report has no lane for.

The panic cuts the run short, and the checker then also says that the head at 23 does not follow from 22, and that a change is unaccounted for.
The guardians' logs show that they seated the newcomer at position 23. We infer that the checker had not yet learnt that amendment.
With the attacker mended, the seed runs to its end and keeps every promise.

## The tail's map

We read `847560a9` for a way to miss a spent serial, and found none. A hit compares the whole key, nothing is ever removed, and the table doubles
before it is full. Reading ahead only loads. Keys are hashes, and are hashed again with a salt that is drawn at each start, so a client cannot aim at a slot.
We did not measure that.

The store's property test never called `insert_all`, and `places.rs` got no planted bugs. Both are mended. The mirror had no fuzz target, and no target began from a resharing.

## Not run

- The other ordeals of the simulator.
- The planted bugs cover all of `books/apply.rs`, part of `books/mod.rs`, and 8 of the 20 that `places.rs` had. Next to none were in `read_set.rs` or `supply.rs`, and none in `protocol`.
  The tool derives them from the source, so none can be stale. Two of its exclusions were, and are gone. Signing and pairings are not among its files.
- We stopped the target `whole federation file` after five minutes, short of its 500,000 inputs. It takes about 2 ms for each on two threads, so the default takes hours.
- `cargo install --locked --path`, and the web wallet behind the link of `dev`.
