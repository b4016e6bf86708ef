//! Exhaustive models of the rules against rollbacks. All but `eras`, `pin` and `mirror` run `harbormint-recovery` itself.
//!
//! Change a model before you change its rule. Each has the rules, which must hold, and plausible
//! variants, which must fail. A failure is printed as a shortest story that leads to it.
//!
//! | model | covers |
//! |---|---|
//! | `start` | the gate at every start, the rows, and what a restart keeps |
//! | `halt` | when a guardian halts, and that it stays halted |
//! | `block_keys` | rows of another history, after a jump or an upgrade |
//! | `eras` | sealing an era, rival restarts, and the era that follows |
//! | `pin` | the pin on the reserve's journal, and adoption |
//! | `reserve` | the reserve's starts and its board, with the product's own rules |
//! | `mirror` | the reserve's log through images, restores, the keeper's word and a second mint |
//!
//! The tests search the small cases. This searches all, or those whose names begin with a PREFIX:
//!
//! ```text
//! cargo run --release -p harbormint-models [PREFIX...]
//! ```

mod block_keys;
mod cases;
mod eras;
mod halt;
mod mirror;
mod pin;
mod reserve;
mod search;
mod start;

use std::process::ExitCode;

fn main() -> ExitCode {
    let prefixes: Vec<String> = std::env::args().skip(1).collect();
    let mut cases = cases::all();
    cases.retain(|case| prefixes.is_empty() || prefixes.iter().any(|it| case.name.starts_with(it)));
    let surprises = cases.iter().filter(|case| !case.run()).count();
    println!("{} cases, {surprises} unexpected", cases.len());
    if surprises == 0 && !cases.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
