//! Packs admitted entries into batches for this guardian's lane.

use std::{convert::Infallible, pin::pin, sync::Arc};

use futures::StreamExt;
use harbormint_ordering::{AppendError, Handle};
use harbormint_protocol::{Entry, Federation, Paid, Verified, VerifiedEntry, encode};
use tokio::sync::mpsc;

use crate::{
    Error, Runtime,
    batches::batches,
    checked::{Checked, Waiting},
    guardian::Guardian,
    limits::{LANE_BATCH_BYTES_TARGET, LANE_GAP},
};

/// An entry that has been verified here. One bad entry in our lane would be proof against us.
pub(crate) struct Admitted(Entry, VerifiedEntry);

impl Admitted {
    pub fn request(verified: Verified) -> Self {
        Self(Entry::Request(verified.request().clone()), VerifiedEntry::Request(Arc::new(verified)))
    }

    pub fn paid(paid: Paid, federation: &Federation) -> Option<Self> {
        paid.verify(federation)
            .then_some(Self(Entry::Paid(paid), VerifiedEntry::Paid(paid.request)))
    }
}

pub(crate) async fn run<E: Runtime>(
    guardian: Arc<Guardian<E>>,
    admitted: mpsc::Receiver<Admitted>,
    ordering: Handle<Checked>,
) -> Result<Infallible, Error> {
    let weigh = |Admitted(entry, _): &Admitted| borsh::object_length(entry).expect("it encodes");
    let target = || LANE_BATCH_BYTES_TARGET;
    let mut batches = pin!(batches(&guardian.context, admitted, || LANE_GAP, target, weigh));
    while let Some(batch) = batches.next().await {
        guardian.metrics.count("admitted", batch.len());
        let (entries, verified): (Vec<_>, _) = batch.into_iter().map(|a| (a.0, a.1)).unzip();
        let payload = encode(&entries);
        let mut checked = Checked::new(&guardian, guardian.me.0, verified);
        checked.unapplied = Some(Arc::new(Waiting::new(&guardian.unapplied_bytes, payload.len())));
        match ordering.append(payload.into(), checked).await {
            Ok(()) => {}
            Err(AppendError::Stopped) => break,
            Err(AppendError::Size(len)) => unreachable!("no batch is as long as {len} bytes"),
        }
    }
    Err(Error::Stopped)
}
