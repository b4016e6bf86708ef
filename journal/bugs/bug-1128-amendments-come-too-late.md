# Bug 1128: the command line hears of amendments too late

**Mended.** Separate tests of the operator's tools and of others' known faults found three forms, and a review had noted the second.

- After the mint had grown, a wallet with anything pending took its gateway's answer for a lie, and showed the guardians its address.
- After the reserve had moved or been replaced, the first `check` waited out its timeout.
- `deposit --wait` never heard that the reserve had moved, and waited for ever.

A command carried on with what was pending before it asked for amendments, and `deposit --wait` waited before either.

A command with anything pending now asks first, which costs it one round trip. `deposit --wait` asks before it says how to pay in, and then every 30 s. It says so again if the way has changed, and ends if the mint winds down.
Its poll of 2 s could not serve for that, since each round opens the wallet and enrols.

The first two tests in `crates/harbormint/tests/wallet/moves.rs` show it.
