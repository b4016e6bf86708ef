//! Gathers signatures on checkpoints, and learns where the other guardians stand.
//!
//! Nothing waits for this. Blocks are ordered and applied whether or not a checkpoint is certified.

use std::{collections::VecDeque, convert::Infallible, pin::pin, sync::Arc};

use commonware_macros::select;
use commonware_p2p::{Receiver, Recipients, Sender};
use commonware_utils::sync::Mutex;
use futures::{
    StreamExt,
    future::{self, BoxFuture},
    stream,
};
use harbormint_crypto::ed25519::Signature;
use harbormint_ordering::Role;
use harbormint_protocol::{GuardianId, decode};
use harbormint_transport::keys::PeerKey;
use tokio::sync::{Mutex as AsyncMutex, mpsc, watch};

use super::{
    Certified, Checkpoint, Endorsement, Heading,
    download::Download,
    offers::Offers,
    shelf::Shelf,
    wire::{Message, News},
};
use crate::{
    Error, Runtime,
    guardian::Guardian,
    limits::{
        ENDORSEMENTS_REMEMBERED_MAX, NEWS_INTERVAL, SIGNED_CHECKPOINTS_MAX, SIGNING_DOUBLINGS_MAX,
        SIGNING_EPOCHS, SNAPSHOTS_QUEUED_MAX,
    },
};

/// A checkpoint of our own, ready once its files are fsynced.
pub(crate) type Snapshot = BoxFuture<'static, Result<Checkpoint, Error>>;

/// The rest of the guardian's side of the notary.
pub(crate) struct Desk {
    pub snapshots: mpsc::Sender<Snapshot>,
    downloads: mpsc::Sender<Download>,
    hearsay: Arc<Mutex<Hearsay>>,
}

pub(crate) struct Notary<E: Runtime, S> {
    guardian: Arc<Guardian<E>>,
    roster: Vec<PeerKey>,
    sender: S,
    /// The newest of our own checkpoints that is endorsed, on its way to the shelf.
    endorsed: watch::Sender<Option<Certified>>,
    ordering: watch::Receiver<harbormint_ordering::Status>,
    hearsay: Arc<Mutex<Hearsay>>,
    /// Our own checkpoints that are not endorsed yet, oldest first.
    own: VecDeque<(Heading, Checkpoint)>,
    /// Each guardian's latest good signatures, ours too.
    votes: Vec<Vec<(Heading, Signature)>>,
    offers: Arc<Mutex<Offers>>,
    download: Option<Download>,
}

/// What has been heard from the others.
struct Hearsay {
    /// The height that each peer last claimed.
    heights: Vec<Option<u64>>,
    /// Verified, oldest first.
    endorsements: VecDeque<Endorsement>,
}

impl Desk {
    /// The newest checkpoint that is known to be certified.
    pub fn newest(&self) -> Option<Endorsement> {
        self.hearsay.lock().endorsements.back().cloned()
    }

    /// A height that some honest peer has reached, once t-1 peers have been heard.
    pub fn peers_height(&self, f: usize, t: usize) -> Option<u64> {
        let mut heights: Vec<_> = self.hearsay.lock().heights.iter().flatten().copied().collect();
        heights.sort_unstable();
        (heights.len() >= t - 1).then(|| heights[heights.len() - 1 - f])
    }

    /// Fetches the checkpoint that `endorsement` names.
    pub async fn download(&self, endorsement: Endorsement) -> Result<Certified, Error> {
        let (download, result) = Download::new(endorsement, self.hearsay.lock().heights.len());
        self.downloads.send(download).await.map_err(|_| Error::Stopped)?;
        result.await.map_err(|_| Error::Stopped)
    }
}

/// Returns the desk, and the task that serves it.
pub(crate) async fn open<E: Runtime, S: Sender<PublicKey = PeerKey>>(
    guardian: Arc<Guardian<E>>,
    roster: Vec<PeerKey>,
    shelf: Arc<AsyncMutex<Shelf<E>>>,
    (sender, receiver): (S, impl Receiver<PublicKey = PeerKey>),
) -> (Desk, impl Future<Output = Result<Infallible, Error>>) {
    let (kept, ordering, offers) = {
        let shelf = shelf.lock().await;
        (shelf.kept.clone(), shelf.ordering.status(), shelf.offers.clone())
    };
    let endorsements = kept.iter().map(|kept| kept.endorsement.clone()).collect();
    let hearsay = Arc::new(Mutex::new(Hearsay { heights: vec![None; roster.len()], endorsements }));
    let (snapshots, snapshots_queued) = mpsc::channel(SNAPSHOTS_QUEUED_MAX);
    let (downloads, downloads_queued) = mpsc::channel(1);
    let (endorsed, to_shelve) = watch::channel(None);
    let notary = Notary {
        guardian: guardian.clone(),
        votes: vec![Vec::new(); roster.len()],
        roster,
        sender,
        endorsed,
        ordering,
        hearsay: hearsay.clone(),
        own: VecDeque::new(),
        offers,
        download: None,
    };
    let notary = notary.run(receiver, snapshots_queued, downloads_queued);
    let task = async { Ok(future::try_join(notary, shelve(guardian, shelf, to_shelve)).await?.0) };
    (Desk { snapshots, downloads, hearsay }, task)
}

/// A slow disk skips checkpoints here, and holds up neither the notary nor the blocks.
async fn shelve<E: Runtime>(
    guardian: Arc<Guardian<E>>,
    shelf: Arc<AsyncMutex<Shelf<E>>>,
    mut endorsed: watch::Receiver<Option<Certified>>,
) -> Result<Infallible, Error> {
    loop {
        endorsed.changed().await.map_err(|_| Error::Stopped)?;
        // A catch-up holds the shelf, so that the files which it fetches are not swept away.
        let mut shelf = shelf.lock().await;
        let newest = endorsed.borrow_and_update().clone().expect("only checkpoints are sent");
        shelf.keep(&guardian, newest).await?;
    }
}

impl<E: Runtime, S: Sender<PublicKey = PeerKey>> Notary<E, S> {
    async fn run(
        mut self,
        mut receiver: impl Receiver<PublicKey = PeerKey>,
        mut snapshots: mpsc::Receiver<Snapshot>,
        mut downloads: mpsc::Receiver<Download>,
    ) -> Result<Infallible, Error> {
        let mut written =
            pin!(stream::poll_fn(|cx| snapshots.poll_recv(cx)).then(|snapshot| snapshot));
        let mut tick = pin!(self.guardian.context.sleep(NEWS_INTERVAL));
        loop {
            select! {
                () = &mut tick => {
                    tick.set(self.guardian.context.sleep(NEWS_INTERVAL));
                    self.tell();
                    (0..self.roster.len()).for_each(|peer| self.ask(peer));
                },
                checkpoint = written.next() => self.add_own(checkpoint.ok_or(Error::Stopped)??),
                download = downloads.recv() => {
                    self.download = Some(download.ok_or(Error::Stopped)?);
                    (0..self.roster.len()).for_each(|peer| self.ask(peer));
                },
                received = receiver.recv() => {
                    let (key, bytes) = received.map_err(|_| Error::Stopped)?;
                    if let (Ok(peer), Ok(message)) = (self.roster.binary_search(&key), decode(bytes.as_ref())) {
                        self.receive(peer, message);
                    }
                },
            }
            self.pass_on()?;
        }
    }

    fn add_own(&mut self, checkpoint: Checkpoint) {
        let heading = checkpoint.heading();
        self.offers.lock().add(&checkpoint);
        self.own.retain(|(earlier, _)| is_still_signed(earlier.epoch, heading.epoch));
        self.own.push_back((heading, checkpoint));
        self.tell();
    }

    /// Signs our own checkpoints, and says so again until they are certified.
    fn tell(&mut self) {
        let Guardian { federation, keys, me, monitor, .. } = &*self.guardian;
        let (me, newest_epoch) = (me.index(), self.newest_epoch());
        let may_sign = self.ordering.borrow().role == Role::Voting;
        let open = self.own.iter().map(|own| own.0).filter(|h| may_sign && h.epoch > newest_epoch);
        self.votes[me] = open.map(|h| (h, keys.identity.sign(&h.message(federation)))).collect();
        let height = monitor.read(|status| status.height);
        self.tally(me);

        let newest = self.hearsay.lock().endorsements.back().cloned();
        let news = News { height, newest, votes: self.votes[me].clone() };
        Message::News(news).send(&mut self.sender, Recipients::All);
    }

    fn ask(&mut self, peer: usize) {
        if let Some(download) = self.download.as_ref().filter(|download| download.is_wanted())
            && peer != self.guardian.me.index()
        {
            download.ask(peer).send(&mut self.sender, Recipients::One(self.roster[peer].clone()));
        }
    }

    fn receive(&mut self, peer: usize, message: Message) {
        match message {
            Message::News(news) => self.hear(peer, news),
            Message::Ask { digest, offset } => {
                let part = self.offers.lock().part(digest, offset);
                if let Some(bytes) = part {
                    let to = Recipients::One(self.roster[peer].clone());
                    Message::Part { digest, offset, bytes }.send(&mut self.sender, to);
                }
            }
            Message::Part { digest, offset, bytes } => {
                if self.download.as_mut().is_some_and(|d| d.add(peer, digest, offset, &bytes)) {
                    self.ask(peer);
                }
            }
        }
    }

    fn hear(&mut self, peer: usize, News { height, newest, mut votes }: News) {
        let federation = &self.guardian.federation;
        if let Some(newest) = newest
            && newest.heading.epoch > self.newest_epoch()
            && newest.verify(federation)
        {
            self.note(newest);
        }
        self.hearsay.lock().heights[peer] = Some(height);
        self.offers.lock().hear(peer, height, self.guardian.context.current());

        votes.truncate(SIGNED_CHECKPOINTS_MAX);
        votes.retain(|vote @ (heading, signature)| {
            self.votes[peer].contains(vote)
                || heading.is_signed(federation, GuardianId(peer as u8), signature)
        });
        self.votes[peer] = votes;
        self.tally(peer);
    }

    /// Makes an endorsement of each of `voter`'s headings that t guardians have now signed.
    fn tally(&self, voter: usize) {
        let federation = &self.guardian.federation;
        for (heading, _) in &self.votes[voter] {
            let vote = |(id, votes): (_, &Vec<_>)| {
                votes
                    .iter()
                    .find(|(other, _)| other == heading)
                    .map(|(_, signature)| (id, *signature))
            };
            let signatures: Vec<_> =
                federation.guardian_ids().zip(&self.votes).filter_map(vote).collect();
            if signatures.len() >= federation.t() && heading.epoch > self.newest_epoch() {
                self.note(Endorsement { heading: *heading, signatures });
            }
        }
    }

    fn note(&self, newest: Endorsement) {
        let endorsements = &mut self.hearsay.lock().endorsements;
        if endorsements.len() >= ENDORSEMENTS_REMEMBERED_MAX {
            endorsements.pop_front();
        }
        endorsements.push_back(newest);
    }

    /// Sends the newest of our own checkpoints that is endorsed to the shelf.
    fn pass_on(&mut self) -> Result<(), Error> {
        let endorsed = self.own.iter().enumerate().rev().find_map(|(index, (heading, _))| {
            let hearsay = self.hearsay.lock();
            Some((
                index,
                hearsay.endorsements.iter().find(|e| e.heading.epoch == heading.epoch)?.clone(),
            ))
        });
        let Some((index, endorsement)) = endorsed else { return Ok(()) };
        // Promise 3: a guardian that computed another state must not go on answering from it.
        if endorsement.heading != self.own[index].0 {
            return Err(Error::Diverged(endorsement.heading.epoch));
        }
        let (_, checkpoint) = self.own.drain(..=index).next_back().expect("the range is not empty");
        self.endorsed.send_replace(Some(Certified { endorsement, checkpoint }));
        Ok(())
    }

    fn newest_epoch(&self) -> u64 {
        self.hearsay.lock().endorsements.back().map_or(0, |newest| newest.heading.epoch)
    }
}

/// Whether a guardian that has ended the epoch `latest` still signs the checkpoint of `epoch`.
///
/// If cheats sign nothing, every honest guardian is needed, the slowest too. So the rounder an
/// epoch's number, the longer it is signed, and two guardians that are far apart still meet in one.
fn is_still_signed(epoch: u64, latest: u64) -> bool {
    latest - epoch < SIGNING_EPOCHS << epoch.trailing_zeros().min(SIGNING_DOUBLINGS_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_checkpoints_are_signed_and_a_laggard_soon_reaches_one() {
        for latest in (1..400_000).step_by(9_973) {
            let signed = (1..=latest).filter(|epoch| is_still_signed(*epoch, latest));
            assert!(signed.count() <= SIGNED_CHECKPOINTS_MAX);
            for lag in [1, 4, 5, 100, 3_000, 60_000] {
                assert!((latest..=latest + lag).any(|epoch| is_still_signed(epoch, epoch + lag)));
            }
        }
    }
}
