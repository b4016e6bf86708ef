//! While a guardian waits at the freshness check, it asks its peers for the highest final block that each has.
//!
//! An answer needs no proof. One that names a block which this ledger lacks counts as silence does.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_utils::sync::Mutex;
use harbormint_ordering::{BlockRef, FinalBlock, Handle, Role};
use harbormint_protocol::{Era, Nonce};

use crate::{
    Monitor, Runtime, cpu_pool::CpuPool, lane::checked::Checked, metrics::Stage, seat::Seat,
};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Answer {
    nonce: Nonce,
    /// `None` if the peer's era is sealed.
    open_era: Option<Era>,
    is_open: bool,
    highest: BlockRef,
    /// Its newest certificate, by which the caller can fetch what it lacks.
    proof: Option<Arc<FinalBlock>>,
}

pub(crate) struct RollCall<E: Runtime> {
    seat: Arc<Seat>,
    monitor: Monitor,
    pool: Arc<CpuPool<E>>,
    ordering: Handle<Checked>,
    /// Drawn at this start, so that no answer is older.
    nonce: Nonce,
    heard: Mutex<Heard>,
}

#[derive(Clone, Default)]
pub(crate) struct Heard {
    /// Whether each peer is open, and its highest block.
    pub peers: BTreeMap<usize, (bool, BlockRef)>,
    /// The highest valid certificate among the answers.
    pub proof: Option<Arc<FinalBlock>>,
}

impl<E: Runtime> RollCall<E> {
    pub fn new(
        seat: Arc<Seat>,
        monitor: Monitor,
        pool: Arc<CpuPool<E>>,
        ordering: Handle<Checked>,
        nonce: Nonce,
    ) -> Self {
        Self { seat, monitor, pool, ordering, nonce, heard: Mutex::default() }
    }

    /// What to ask the peers, if their answers can be of use.
    pub fn question(&self) -> Option<Nonce> {
        let lifecycle = self.monitor.lifecycle();
        let can_open = lifecycle.halt.is_none() && !self.seat.eras.is_sealed();
        (lifecycle.freshness.is_err() && can_open).then_some(self.nonce)
    }

    /// `None` until every block on this disk has been applied again.
    pub fn answer(&self, nonce: Nonce) -> Option<Answer> {
        let (eras, monitor) = (&self.seat.eras, &self.monitor);
        let (inventory, lifecycle) = (monitor.inventory()?, monitor.lifecycle());
        // The inventory may be a moment old, but no block is applied before the log has a certificate.
        let proof = self.ordering.status().borrow().proof.clone();
        let certified =
            proof.as_ref().map(|it| it.block()).filter(|it| it.height > inventory.height);
        Some(Answer {
            nonce,
            open_era: (!eras.is_sealed()).then(|| eras.current()),
            is_open: lifecycle.may_vote() && lifecycle.role == Role::Voting,
            highest: certified
                .unwrap_or(BlockRef { height: inventory.height, digest: inventory.block.0 }),
            proof,
        })
    }

    pub async fn hear(&self, peer: usize, answer: Answer) {
        let era = self.seat.eras.current();
        if self.question() != Some(answer.nonce) {
            return;
        } else if answer.open_era != Some(era) {
            self.heard.lock().peers.remove(&peer);
            return;
        }
        self.heard.lock().peers.insert(peer, (answer.is_open, answer.highest));
        let known = self.heard.lock().proof.as_ref().map_or(0, |it| it.height());
        let known = known.max(self.ordering.status().borrow().delivered_height);
        if let Some(proof) = answer.proof.filter(|it| it.era == era && it.height() > known) {
            let federation = self.seat.federation.clone();
            let verify = move |_: &mut _| Some(proof).filter(|it| it.verify(&federation));
            if let Some(proof) = self.pool.run(Stage::Background, verify).await {
                self.heard.lock().proof = Some(proof);
            }
        }
    }

    pub fn heard(&self) -> Heard {
        self.heard.lock().clone()
    }
}
