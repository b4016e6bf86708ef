//! What guardians tell each other about eras.
//!
//! A guardian with an old or empty folder must find the era even while the reserve is down. And no
//! engine runs in a sealed era, so its guardians must show each other their highest final blocks.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_ordering::{FinalBlock, Handle, Heard};
use harbormint_protocol::{Era, Eras, Restart};
use tokio::sync::mpsc;

use crate::{
    Runtime, cpu_pool::CpuPool, lane::checked::Checked, limits::NEWS_INTERVAL, metrics::Stage,
    seat::Seat,
};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct EraNews {
    /// One of their [parts](Eras::parts).
    pub(super) eras: Eras,
    pub(super) highest: Option<Arc<FinalBlock>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Part {
    /// No guardian starts again for it: a folder that has seen a seal votes anew in any later era.
    Earlier,
    Last,
}

pub(crate) struct Gossip<E: Runtime> {
    pub context: E,
    pub seat: Arc<Seat>,
    pub pool: Arc<CpuPool<E>>,
    pub ordering: Handle<Checked>,
    /// Takes verified eras that extend this guardian's.
    pub later: mpsc::Sender<Eras>,
    /// This guardian's eras, and the later steps that it has heard of so far.
    pub gathered: Eras,
    /// How many parts it has told.
    pub told: usize,
}

impl<E: Runtime> Gossip<E> {
    /// What to tell, and the peers that may need it: those that are connected, and not ready. After
    /// a seal, a peer that is still ready needs it most.
    pub fn tell(&mut self) -> Option<(EraNews, Part, Vec<usize>)> {
        let eras = &self.seat.eras;
        let peers = self.connected(|it| eras.is_sealed() || !it.ready);
        let highest = self.ordering.status().borrow().proof.clone();
        let mut parts = eras.parts();
        let eras = parts.nth(self.told.checked_rem(parts.len()).filter(|_| !peers.is_empty())?)?;
        let part = if parts.len() == 0 { Part::Last } else { Part::Earlier };
        self.told += 1;
        Some((EraNews { eras, highest }, part, peers))
    }

    /// The peers that have just reported, and whose reports `are_wanted`.
    pub fn connected(&self, are_wanted: impl Fn(Heard) -> bool) -> Vec<usize> {
        let (now, heard) = (self.context.current(), self.ordering.heard().borrow().clone());
        let counts = |it: Heard| now < it.at + NEWS_INTERVAL && are_wanted(it);
        (0..heard.len()).filter(|it| heard[*it].is_some_and(counts)).collect()
    }

    pub async fn hear(&mut self, EraNews { eras, highest }: EraNews, part: Part) {
        let (ours, federation) = (self.seat.eras.clone(), self.seat.federation.clone());
        let height = self.ordering.status().borrow().delivered_height;
        let era = ours.beginning().map_or(Era::FIRST, Restart::era);
        let is_wanted = |it: &Arc<FinalBlock>| it.era == era && it.height() > height;
        let highest = highest.filter(|it| ours.is_sealed() && is_wanted(it));
        if eras == ours && highest.is_none() {
            return;
        }
        let mut gathered = self.gathered.clone();
        let verify = move |_: &mut _| {
            let is_whole = gathered.gather(&eras, &federation) && part == Part::Last;
            (gathered, is_whole, highest.filter(|it| it.verify(&federation)))
        };
        let (gathered, is_whole, highest) = self.pool.run(Stage::Background, verify).await;
        if is_whole && gathered != ours {
            // If it is full, the guardian is about to start again.
            let _ = self.later.try_send(gathered.clone());
        }
        self.gathered = gathered;
        if let Some(highest) = highest {
            self.ordering.reach(&highest);
        }
    }
}
