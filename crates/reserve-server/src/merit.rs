//! Tells guardians from strangers, by the pass that they show with each call.
//!
//! A guardian asks about every deposit, so one address's part of a flooded server is too little for
//! it. Each has one piece of merit, at the address that it last called from. Deliveries cannot stand
//! in for a pass: any member can hand in a guardian's bulletins, and a cheat can sign any number.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard, PoisonError},
};

use harbormint_reserve::Holder;
use harbormint_transport::{Source, fair::Standing};

/// Where each guardian last called from, and its merit there in HTTP and at the book.
#[derive(Default)]
pub(crate) struct Known(Mutex<Whereabouts>);

type Whereabouts = BTreeMap<Holder, (Source, [Standing; 2])>;

impl Known {
    pub fn is_at(&self, holder: Holder, source: Source) -> bool {
        self.lock().get(&holder).is_some_and(|(at, _)| *at == source)
    }

    /// The address that it had before loses the merit.
    pub fn move_to(&self, holder: Holder, source: Source, merit: [Standing; 2]) {
        self.lock().insert(holder, (source, merit));
    }

    fn lock(&self) -> MutexGuard<'_, Whereabouts> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
