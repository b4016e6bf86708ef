//! Turns attacks on and off, and counts what they did.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::BufReader,
    sync::{Arc, OnceLock},
    time::SystemTime,
};

use borsh::BorshDeserialize;
use commonware_utils::sync::Mutex;

use harbormint_protocol::Request;

use super::Attack;

/// The attacks that are on, each with its share from 0 to 1.
pub type Orders = BTreeMap<Attack, f64>;

/// How often each attack has done each thing that it does.
pub type Deeds = BTreeMap<Attack, BTreeMap<String, u64>>;

/// The controls of one cheat. Clones are the same controls, and can outlive its restarts.
#[derive(Clone, Debug, Default)]
pub struct Switches {
    orders: Arc<Mutex<Orders>>,
    deeds: Arc<Mutex<Deeds>>,
    /// Attacks that end with their next deed.
    once: Arc<Mutex<BTreeSet<Attack>>>,
    pub(super) first_lie: Arc<OnceLock<SystemTime>>,
    /// Valid redemptions, one after another. Minutes of them are too many for memory.
    pub(super) redemptions: Arc<Mutex<Option<BufReader<File>>>>,
}

impl Switches {
    /// Begins `attack`, or changes its share.
    pub fn turn_on(&self, attack: Attack, share: f64) {
        self.orders.lock().insert(attack, share);
    }

    /// Has `attack` end by itself with its next deed.
    pub fn only_once(&self, attack: Attack) {
        self.once.lock().insert(attack);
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

    /// What has been done so far. An attack that never bit is not among them.
    pub fn deeds(&self) -> Deeds {
        self.deeds.lock().clone()
    }

    pub(super) fn with_past(deeds: Deeds) -> Self {
        Self { deeds: Arc::new(Mutex::new(deeds)), ..Self::default() }
    }

    /// The next of the redemptions that this cheat was given.
    pub(super) fn next_redemption(&self) -> Option<Request> {
        Request::deserialize_reader(self.redemptions.lock().as_mut()?).ok()
    }

    pub(super) fn count(&self, attack: Attack, deed: &str, times: u64) {
        *self.deeds.lock().entry(attack).or_default().entry(deed.into()).or_default() += times;
        if self.once.lock().remove(&attack) {
            self.turn_off(attack);
        }
    }
}
