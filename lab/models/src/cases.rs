//! The list of searches, each with the verdict that it must reach.

use crate::search::{Model, Outcome, explore};

pub fn all() -> Vec<Case> {
    [
        crate::start::cases(),
        crate::halt::cases(),
        crate::block_keys::cases(),
        crate::eras::cases(),
        crate::pin::cases(),
        crate::reserve::cases(),
        crate::mirror::cases(),
    ]
    .into_iter()
    .flatten()
    .collect()
}

pub struct Case {
    pub name: String,
    expected: Verdict,
    size: Size,
    search: Box<dyn Fn() -> Outcome>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Holds,
    Fails,
}

/// The tests search only the small cases.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Size {
    Small,
    Large,
}

impl Case {
    pub fn new(name: String, model: impl Model + 'static, expected: Verdict, size: Size) -> Self {
        Self { name, expected, size, search: Box::new(move || explore(&model)) }
    }

    /// Searches, prints the outcome, and returns whether it is the expected one.
    pub fn run(&self) -> bool {
        let Outcome { states, counter_example } = (self.search)();
        let verdict = if counter_example.is_some() { Verdict::Fails } else { Verdict::Holds };
        let note = if verdict == self.expected { "" } else { " | UNEXPECTED" };
        println!("{} | {verdict:?} | {states} states | {:?}{note}", self.name, self.size);
        counter_example.iter().flatten().for_each(|line| println!("      {line}"));
        verdict == self.expected
    }
}

/// Panics unless each small case with the `expected` verdict reaches it.
#[cfg(test)]
pub fn check_small(mut cases: Vec<Case>, expected: Verdict) {
    cases.retain(|case| (case.size, case.expected) == (Size::Small, expected));
    assert!(!cases.is_empty());
    cases.iter().for_each(|case| assert!(case.run(), "{}", case.name));
}
