//! What later requests need to know of those that have been accepted.

use std::{collections::BTreeMap, sync::Arc};

use commonware_utils::sync::Mutex;
use harbormint_client::Issued;
use harbormint_protocol::{Position, Request};
use tokio::{sync::watch, time::timeout};

use crate::bench::{
    limits::RECEIPT_WAIT,
    prepare::{OutputsName, Prepared},
};

/// It grows by one byte a request.
#[derive(Default)]
pub struct Memory {
    latest: watch::Sender<Option<Arc<Request>>>,
    kept: Mutex<Kept>,
}

#[derive(Default)]
struct Kept {
    /// By request number.
    is_accepted: Vec<bool>,
    position: Position,
    sample: BTreeMap<OutputsName, (Prepared, Arc<Issued>)>,
}

impl Memory {
    /// Takes note of a verified answer.
    pub fn accept(&self, prepared: &Prepared, issued: Arc<Issued>) {
        self.latest.send_replace(Some(prepared.request.clone()));
        let (kept, name) = (&mut *self.kept.lock(), prepared.outputs);
        kept.is_accepted.resize(kept.is_accepted.len().max(name.number as usize + 1), false);
        kept.is_accepted[name.number as usize] = true;
        kept.position = kept.position.max(issued.receipt.fact.position);
        if name.is_real && !issued.signatures.is_empty() {
            kept.sample.insert(name, (prepared.clone(), issued));
        }
    }

    /// The next request to get a receipt or, if none does soon, the last that did.
    pub async fn next_accepted(&self) -> Option<Arc<Request>> {
        let mut latest = self.latest.subscribe();
        _ = timeout(RECEIPT_WAIT, latest.changed()).await;
        latest.borrow().clone()
    }

    pub fn is_accepted(&self, number: u64) -> bool {
        self.kept.lock().is_accepted.get(number as usize) == Some(&true)
    }

    /// The highest position of any receipt.
    pub fn position(&self) -> Position {
        self.kept.lock().position
    }

    /// The requests with real outputs, and what they were issued.
    pub fn take_sample(&self) -> Vec<(Prepared, Arc<Issued>)> {
        std::mem::take(&mut self.kept.lock().sample).into_values().collect()
    }
}
