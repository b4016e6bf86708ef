//! The workload's network and its faults, made so that no server needs a switch for them.
//!
//! `model` says what each link is like. `proxy` imitates that between TCP sockets on the machine's
//! own network, which is enough for delay and cuts. `packets` does it to real packets, which is
//! what loss and full links take.

mod model;
mod packets;
mod proxy;

use std::sync::Arc;

use tokio::sync::watch;

use self::model::Model;
pub use self::{
    model::{End, Trouble},
    packets::{Packets, Site},
};
use super::{Seed, workload::Network};

/// The state of every link. Clones share it.
#[derive(Clone)]
pub struct Links {
    model: Arc<watch::Sender<Model>>,
    packets: Option<Packets>,
    seed: Seed,
}

impl Links {
    pub fn new(network: Network, packets: Option<Packets>, seed: Seed) -> Self {
        let links = Self { model: Arc::default(), packets, seed };
        links.change(|model| model.network = network);
        links
    }

    pub fn begin(&self, fault: usize, trouble: Trouble) {
        self.change(|model| drop(model.troubles.insert(fault, trouble)));
    }

    pub fn end(&self, fault: usize) -> Option<Trouble> {
        let mut ended = None;
        self.change(|model| ended = model.troubles.remove(&fault));
        ended
    }

    fn change(&self, change: impl FnOnce(&mut Model)) {
        self.model.send_modify(change);
        if let Some(packets) = &self.packets {
            packets.follow(&self.model.borrow());
        }
    }
}
