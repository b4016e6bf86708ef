//! Turns a certified checkpoint into this guardian's state. Nothing is replayed or verified again:
//! the checkpoint names every byte by hash.

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_macros::select;
use commonware_p2p::Sender;
use harbormint_store::{
    Files,
    transfer::{Fetcher, Progress},
};
use tokio::sync::Mutex as AsyncMutex;

use super::applier::Applier;
use crate::{
    Error, Phase, Runtime,
    checkpoint::{Certified, Checkpoint, certifier::Desk, store::CheckpointStore},
    limits::{FETCH_OFFER_TIMEOUTS, NEWS_INTERVAL, OFFER_TIMEOUT, SUPERSEDED_TIMEOUT},
};

pub(crate) struct CatchUp<E: Runtime, S: Sender> {
    pub applier: Arc<Applier<E>>,
    pub desk: Desk,
    pub checkpoints: Arc<AsyncMutex<CheckpointStore<E>>>,
    pub fetcher: Fetcher<E, S>,
}

impl<E: Runtime, S: Sender> CatchUp<E, S> {
    /// Loads the state on our own disk, with the peers' help if it is damaged.
    pub async fn restore(&self) -> Result<Checkpoint, Error> {
        let own = {
            let checkpoints = self.checkpoints.lock().await;
            checkpoints.show();
            let height = checkpoints.ordering.first_height();
            checkpoints
                .kept
                .iter()
                .rfind(|kept| kept.checkpoint.frontier.height() == height)
                .cloned()
        };
        let Some(own) = own else { return Ok(Checkpoint::genesis(&self.applier.seat.federation)) };
        if self.install(&own.checkpoint).await? {
            return Ok(own.checkpoint);
        }
        // The peers that can mend it may have moved.
        if let Some(newest) = self.checkpoints.lock().await.kept.back() {
            self.applier.show_amendments(newest.checkpoint.books.amendments());
        }
        let mut offer_timeout = OFFER_TIMEOUT;
        // Every later checkpoint needs these too, so none is a reason to give up our own for them.
        let mut sealed = own.checkpoint.clone();
        sealed.manifest.tail = None;
        while !self.fetch(&sealed, offer_timeout).await? {
            offer_timeout *= 2;
        }
        loop {
            match self.run(Some(own.clone()), offer_timeout).await? {
                Some(checkpoint) => return Ok(checkpoint),
                None => offer_timeout *= 2,
            }
        }
    }

    /// Moves to `target`, which is our own and not loaded, or else to the newest certified checkpoint.
    ///
    /// Returns `None`, with the state as it was, if no peer sends that within `offer_timeout`. A
    /// cheat can keep an endorsement back until they have dropped its checkpoint, and no later one
    /// may be certified without us.
    pub async fn run(
        &self,
        mut target: Option<Certified>,
        offer_timeout: Duration,
    ) -> Result<Option<Checkpoint>, Error> {
        let mut checkpoints = self.checkpoints.lock().await;
        let mut patience = SUPERSEDED_TIMEOUT;
        let unloaded_epoch = target.as_ref().map(|own| own.checkpoint.epoch);
        let certified = loop {
            let endorsement = match &target {
                Some(target) => target.endorsement.clone(),
                None => self.desk.newest().expect("one was known, and none is forgotten"),
            };
            let epoch = endorsement.heading.epoch;
            let fetch = async {
                let certified = match target.take() {
                    Some(target) => target,
                    None => select! {
                        certified = self.desk.download(endorsement) => certified?,
                        () = self.applier.context.sleep(offer_timeout) => return Ok(None),
                    },
                };
                // The store checks this too, but only against a state that it could load.
                if !checkpoints.leads_to(&certified.checkpoint) {
                    return Err(Error::LostByOthers(epoch));
                }
                let is_here = self.fetch(&certified.checkpoint, offer_timeout).await?;
                Ok::<_, Error>(is_here.then_some(certified))
            };
            let certified = select! {
                certified = fetch => certified?,
                () = self.superseded(epoch, patience) => {
                    tracing::debug!(epoch, "giving up on a checkpoint for a newer one");
                    patience *= 2;
                    continue;
                },
            };
            let Some(certified) = certified else {
                tracing::warn!(epoch, "no peer sends the newest checkpoint");
                return Ok(None);
            };
            if self.install(&certified.checkpoint).await? {
                break certified;
            }
        };
        let checkpoint = certified.checkpoint.clone();
        if unloaded_epoch.is_some_and(|epoch| epoch < checkpoint.epoch) {
            checkpoints.set_aside(&self.applier.context, &checkpoint).await?;
        }
        // The checkpoint store first: once ordering has jumped, no restart may begin from an older frontier.
        checkpoints.keep(certified).await?;
        checkpoints.ordering.jump(checkpoint.frontier.clone());
        tracing::info!(epoch = checkpoint.epoch, position = %checkpoint.books.mark().position, "caught up to a checkpoint");
        Ok(Some(checkpoint))
    }

    /// Returns false, and changes nothing, if a file is missing or damaged. Fails if the checkpoint
    /// lacks anything that our ledger holds, which takes more than f lost disks.
    async fn install(&self, checkpoint: &Checkpoint) -> Result<bool, Error> {
        checkpoint.books.check()?;
        let mut state = self.applier.state.write().await;
        match state.store.advance(&checkpoint.manifest).await {
            Ok(()) => {}
            Err(harbormint_store::Error::Damaged(files)) => {
                tracing::warn!(?files, "files are missing or damaged, and will be fetched");
                return Ok(false);
            }
            Err(harbormint_store::Error::Diverged) => {
                return Err(Error::LostByOthers(checkpoint.epoch));
            }
            Err(error) => return Err(error.into()),
        }
        state.books = checkpoint.books.clone();
        self.applier.show_books(&state.books);
        Ok(true)
    }

    /// Returns false if the files stop coming. The blocks may then still lead there.
    async fn fetch(&self, checkpoint: &Checkpoint, offer_timeout: Duration) -> Result<bool, Error> {
        let context = &self.applier.context;
        let mut fetch = self.fetcher.fetch(&checkpoint.manifest.files());
        let (progress, since) = (fetch.progress(), context.current());
        let mut logged = SystemTime::UNIX_EPOCH;
        let (mut done_bytes, mut last_news) = (0, since);
        loop {
            let now = context.current();
            if progress.borrow().done_bytes > done_bytes {
                (done_bytes, last_news) = (progress.borrow().done_bytes, now);
            } else if now > last_news + offer_timeout * FETCH_OFFER_TIMEOUTS {
                return Ok(false);
            }
            let phase = phase(*progress.borrow(), now.duration_since(since).unwrap_or_default());
            self.applier.monitor.update(|status| status.phase = phase);
            if now > logged + Duration::from_secs(2) {
                tracing::info!(epoch = checkpoint.epoch, "{phase}");
                logged = now;
            }
            select! {
                done = &mut fetch => break done?,
                () = context.sleep(NEWS_INTERVAL) => {},
            }
        }
        let (progress, elapsed) = (*progress.borrow(), context.current().duration_since(since));
        let elapsed = elapsed.unwrap_or_default();
        tracing::info!(epoch = checkpoint.epoch, bytes = progress.total_bytes, ?elapsed, "fetched");
        self.applier.monitor.update(|status| status.phase = phase(progress, elapsed));
        Ok(true)
    }

    /// Returns once a later checkpoint has been known for `patience`, since the peers may have
    /// dropped this one before they heard from us. Fetched segments are in every later one too.
    ///
    /// Only time counts here, and never how many epochs have ended: a cheat can hurry those. Starting
    /// over forgets which donors have failed, so each try must be allowed longer than the last.
    async fn superseded(&self, epoch: u64, patience: Duration) {
        while self.desk.newest().is_none_or(|newest| newest.heading.epoch <= epoch) {
            self.applier.context.sleep(NEWS_INTERVAL).await;
        }
        self.applier.context.sleep(patience).await;
    }
}

/// Fetches each file again that is found damaged while the guardian runs.
pub(crate) async fn repair<E: Runtime, S: Sender>(
    files: Files<E>,
    fetcher: Fetcher<E, S>,
) -> Result<Infallible, Error> {
    let mut damaged = files.damaged();
    loop {
        let wanted = damaged.borrow_and_update().clone();
        if wanted.is_empty() {
            damaged.changed().await.map_err(|_| Error::Stopped)?;
            continue;
        }
        select! {
            done = fetcher.fetch(&wanted) => done?,
            changed = damaged.changed() => changed.map_err(|_| Error::Stopped)?,
        }
    }
}

fn phase(Progress { done_bytes, total_bytes }: Progress, elapsed: Duration) -> Phase {
    let left_bytes = u128::from(total_bytes.saturating_sub(done_bytes));
    let ms_left = (left_bytes * elapsed.as_millis()).checked_div(done_bytes.into());
    Phase::CatchingUp {
        done_bytes,
        total_bytes,
        seconds_left: ms_left.map(|ms| ms.div_ceil(1000) as u64),
    }
}
