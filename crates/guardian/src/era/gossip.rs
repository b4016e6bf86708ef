//! What guardians tell each other about eras.
//!
//! A guardian with an old or empty folder must find the era even while the reserve is down. And no
//! engine runs in a sealed era, so its guardians must show each other their highest final blocks.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_ordering::{FinalBlock, Handle, Heard};
use harbormint_protocol::Eras;
use tokio::sync::mpsc;

use crate::{Runtime, checked::Checked, guardian::Guardian, limits::NEWS_INTERVAL, metrics::Stage};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct EraNews {
    eras: Eras,
    highest: Option<Arc<FinalBlock>>,
}

pub(crate) struct Gossip<E: Runtime> {
    pub guardian: Arc<Guardian<E>>,
    pub ordering: Handle<Checked>,
    /// Takes verified eras that extend this guardian's.
    pub later: mpsc::Sender<Eras>,
}

impl<E: Runtime> Gossip<E> {
    /// What to tell, and the peers that may need it: those that are connected, and not ready.
    pub fn tell(&self) -> Option<(EraNews, Vec<usize>)> {
        let Guardian { context, eras, .. } = &*self.guardian;
        let may_need = |it: Heard| !it.ready && context.current() < it.at + NEWS_INTERVAL;
        let heard = self.ordering.heard().borrow().clone();
        let peers = Vec::from_iter((0..heard.len()).filter(|it| heard[*it].is_some_and(may_need)));
        let highest = self.ordering.status().borrow().proof.clone();
        (*eras != Eras::default() && !peers.is_empty())
            .then(|| (EraNews { eras: eras.clone(), highest }, peers))
    }

    pub async fn hear(&self, EraNews { eras, highest }: EraNews) {
        let (ours, federation) = (self.guardian.eras.clone(), self.guardian.federation.clone());
        let height = self.ordering.status().borrow().delivered_height;
        let is_wanted = |it: &Arc<FinalBlock>| it.era == ours.current() && it.height() > height;
        let highest = highest.filter(|it| ours.is_sealed() && is_wanted(it));
        if eras == ours && highest.is_none() {
            return;
        }
        let verify = move |_: &mut _| {
            let later = eras.extends(&ours, &federation).then_some(eras);
            (later, highest.filter(|it| it.verify(&federation)))
        };
        let (later, highest) = self.guardian.pool.run(Stage::Background, verify).await;
        if let Some(later) = later {
            // If it is full, the guardian is about to start again.
            let _ = self.later.try_send(later);
        }
        if let Some(highest) = highest {
            self.ordering.reach(&highest);
        }
    }
}
