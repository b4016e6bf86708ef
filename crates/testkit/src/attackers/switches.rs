//! Turns attacks on and off, and counts what they did.

use std::{collections::BTreeMap, sync::Arc};

use commonware_utils::sync::Mutex;

use super::Attack;

/// The attacks that are on, each with its share from 0 to 1.
pub type Orders = BTreeMap<Attack, f64>;

/// The controls of one cheat. Clones are the same controls, and can outlive its restarts.
#[derive(Clone, Debug, Default)]
pub struct Switches {
    orders: Arc<Mutex<Orders>>,
    deeds: Arc<Mutex<BTreeMap<Attack, BTreeMap<&'static str, u64>>>>,
}

impl Switches {
    /// Begins `attack`, or changes its share.
    pub fn turn_on(&self, attack: Attack, share: f64) {
        self.orders.lock().insert(attack, share);
    }

    /// Ends `attack`.
    pub fn turn_off(&self, attack: Attack) {
        self.orders.lock().remove(&attack);
    }

    /// Begins these attacks and ends all others.
    pub fn obey(&self, orders: Orders) {
        *self.orders.lock() = orders;
    }

    /// The attacks that are on.
    pub fn orders(&self) -> Orders {
        self.orders.lock().clone()
    }

    /// How often `attack` has done each of its deeds. An attack that never bit has none.
    pub fn deeds(&self, attack: Attack) -> BTreeMap<&'static str, u64> {
        self.deeds.lock().get(&attack).cloned().unwrap_or_default()
    }

    pub(super) fn count(&self, attack: Attack, deed: &'static str) {
        *self.deeds.lock().entry(attack).or_default().entry(deed).or_default() += 1;
    }
}
