//! Gathers signatures on checkpoints, and learns where the other guardians stand.
//!
//! Blocks are ordered and applied meanwhile, as far as the [window](super::window) reaches. So no
//! signature may wait for a new block: a guardian signs even while it is recovering. That is safe,
//! since a checkpoint follows from final blocks alone, whatever the guardian has forgotten.

use std::{collections::VecDeque, convert::Infallible, pin::pin, sync::Arc};

use commonware_macros::select;
use commonware_p2p::{Receiver as _, Recipients, Sender};
use commonware_utils::sync::Mutex;
use futures::{
    StreamExt,
    future::{self, BoxFuture},
    stream,
};
use harbormint_ordering::Handle;
use harbormint_protocol::{GuardianId, decode};
use harbormint_transport::{
    keys::PeerKey,
    policer::{Inbox, Muter},
};
use tokio::sync::{Mutex as AsyncMutex, mpsc, watch};

use super::{
    Certified, Checkpoint, Endorsement, FalseCheckpoint, Heading, Vote,
    download::Download,
    epochs,
    offers::Offers,
    salvage::Salvage,
    store::CheckpointStore,
    votes::{Votes, may_sign},
    wire::{Message, News},
};
use crate::{
    Error, Misconduct, Monitor, Runtime,
    evidence::EvidencePool,
    lag::Lag,
    lane::checked::Checked,
    limits::{
        ENDORSEMENTS_REMEMBERED_MAX, NEWS_INTERVAL, SAMPLE_INTERVAL, SIGNED_CHECKPOINTS_MAX,
        SNAPSHOTS_QUEUED_MAX,
    },
    seat::Seat,
};

/// A checkpoint of our own, ready once its files are fsynced.
pub(crate) type Snapshot = BoxFuture<'static, Result<Checkpoint, Error>>;

/// The rest of the guardian's side of the certifier.
pub(crate) struct Desk {
    pub snapshots: mpsc::Sender<Snapshot>,
    downloads: mpsc::Sender<Download>,
    hearsay: Arc<Mutex<Hearsay>>,
}

pub(crate) struct Certifier<E: Runtime, S> {
    context: Arc<E>,
    seat: Arc<Seat>,
    monitor: Monitor,
    evidence: Arc<EvidencePool<E>>,
    roster: Vec<PeerKey>,
    sender: S,
    muter: Muter,
    /// The newest of our own checkpoints that is endorsed, on its way to the checkpoint store.
    endorsed: watch::Sender<Option<Certified>>,
    ordering: Handle<Checked>,
    hearsay: Arc<Mutex<Hearsay>>,
    /// Our own checkpoints that are not endorsed yet, oldest first.
    own: VecDeque<(Heading, Checkpoint)>,
    /// The headings that each peer last said it has computed.
    computed: Vec<Vec<Heading>>,
    /// Signatures for the open epochs, ours too.
    votes: Votes,
    offers: Arc<Mutex<Offers>>,
    download: Option<Download>,
    /// Empty unless this guardian has started with none but damaged checkpoints.
    salvages: Vec<Salvage>,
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
    context: E,
    seat: Arc<Seat>,
    evidence: Arc<EvidencePool<E>>,
    lag: Lag,
    roster: Vec<PeerKey>,
    checkpoints: Arc<AsyncMutex<CheckpointStore<E>>>,
    (sender, receiver): (S, Inbox),
) -> (Desk, impl Future<Output = Result<Infallible, Error>>) {
    let (kept, ordering, offers, monitor, is_disk_tight, quarantine) = {
        let CheckpointStore { kept, ordering, offers, monitor, is_disk_tight, quarantine, .. } =
            &*checkpoints.lock().await;
        (
            kept.clone(),
            ordering.clone(),
            offers.clone(),
            Monitor::clone(monitor),
            is_disk_tight.clone(),
            quarantine.clone(),
        )
    };
    let keeper = context.child("keeper");
    let endorsements = kept.iter().map(|kept| kept.endorsement.clone()).collect();
    let hearsay = Arc::new(Mutex::new(Hearsay { heights: vec![None; roster.len()], endorsements }));
    let (snapshots, snapshots_queued) = mpsc::channel(SNAPSHOTS_QUEUED_MAX);
    let (downloads, downloads_queued) = mpsc::channel(1);
    let (endorsed, to_keep) = watch::channel(None);
    let mut certifier = Certifier {
        context: Arc::new(context),
        seat,
        monitor,
        evidence,
        computed: vec![Vec::new(); roster.len()],
        votes: Votes::default(),
        roster,
        sender,
        muter: receiver.muter().clone(),
        endorsed,
        ordering,
        hearsay: hearsay.clone(),
        own: VecDeque::new(),
        offers,
        download: None,
        salvages: Vec::new(),
    };
    let task = async move {
        if kept.is_empty() {
            certifier.salvages = Salvage::all(&keeper, &quarantine, certifier.roster.len()).await?;
        }
        let certifier = certifier.run(lag, receiver, snapshots_queued, downloads_queued);
        Ok(future::try_join(certifier, keep_endorsed(keeper, checkpoints, is_disk_tight, to_keep))
            .await?
            .0)
    };
    (Desk { snapshots, downloads, hearsay }, task)
}

/// A slow disk skips checkpoints here, and holds up neither the certifier nor the blocks.
async fn keep_endorsed<E: Runtime>(
    context: E,
    checkpoints: Arc<AsyncMutex<CheckpointStore<E>>>,
    mut is_disk_tight: watch::Receiver<bool>,
    mut endorsed: watch::Receiver<Option<Certified>>,
) -> Result<Infallible, Error> {
    loop {
        let tight = async {
            if is_disk_tight.wait_for(|it| *it).await.is_err() {
                future::pending().await
            }
            context.sleep(SAMPLE_INTERVAL).await;
        };
        select! {
            changed = endorsed.changed() => changed.map_err(|_| Error::Stopped)?,
            () = tight => {
                checkpoints.lock().await.make_room().await?;
                continue;
            },
        }
        // A catch-up holds the checkpoint store, so that the files which it fetches are not swept away.
        let mut checkpoints = checkpoints.lock().await;
        let newest = endorsed.borrow_and_update().clone().expect("only checkpoints are sent");
        checkpoints.keep(newest).await?;
    }
}

impl<E: Runtime, S: Sender<PublicKey = PeerKey>> Certifier<E, S> {
    async fn run(
        mut self,
        lag: Lag,
        mut receiver: Inbox,
        mut snapshots: mpsc::Receiver<Snapshot>,
        mut downloads: mpsc::Receiver<Download>,
    ) -> Result<Infallible, Error> {
        let mut written =
            pin!(stream::poll_fn(|cx| snapshots.poll_recv(cx)).then(|snapshot| snapshot));
        let context = self.context.clone();
        // A checkpoint that is being signed or fetched does not keep the mint awake.
        let pause = async |is_busy| {
            if is_busy {
                context.sleep(NEWS_INTERVAL).await;
            } else {
                lag.pause(&*context, NEWS_INTERVAL).await;
            }
        };
        let mut tick = pin!(pause(true));
        loop {
            select! {
                () = &mut tick => {
                    let is_fetching = self.download.as_ref().is_some_and(Download::is_wanted);
                    tick.set(pause(is_fetching || !self.own.is_empty()));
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
        self.offers.lock().add(&checkpoint);
        self.own.push_back((checkpoint.heading(), checkpoint));
        self.sign();
        self.tell();
    }

    /// Whether signatures are exchanged for its epoch. Those are the oldest that are not certified,
    /// so that the slowest honest guardian comes to one, however far ahead the others are.
    fn is_open(&self, heading: &Heading) -> bool {
        let distance = epochs::distance(self.newest_epoch(), heading.epoch);
        (1..=SIGNED_CHECKPOINTS_MAX as u64).contains(&distance)
    }

    fn open_headings(&self) -> Vec<Heading> {
        self.own.iter().map(|own| own.0).filter(|heading| self.is_open(heading)).collect()
    }

    fn own_vote(&self, epoch: u64) -> Option<&Vote> {
        self.votes.cast(epoch).find(|vote| vote.guardian == self.seat.me)
    }

    /// Signs those of our checkpoints that may now be signed. Returns whether there were any.
    fn sign(&mut self) -> bool {
        let Seat { federation, keys, me, .. } = &*self.seat.clone();
        let mut due = self.open_headings();
        due.retain(|heading| {
            self.own_vote(heading.epoch).is_none()
                && may_sign(heading, &self.computed, federation.f())
        });
        for &heading in &due {
            let signature = keys.identity.sign(&heading.message(federation));
            self.count(Vote { guardian: *me, heading, signature });
        }
        !due.is_empty()
    }

    /// Says where we stand. It is said again and again, since any message may be lost.
    fn tell(&mut self) {
        let height = self.monitor.read(|status| status.height);
        let newest = self.hearsay.lock().endorsements.back().cloned();
        let computed = self.open_headings();
        let votes = computed.iter().filter_map(|heading| self.own_vote(heading.epoch));
        let votes = votes.map(|vote| (vote.heading, vote.signature)).collect();
        let news = News { height, newest, computed, votes };
        Message::News(news).send(&mut self.sender, Recipients::All);
    }

    fn ask(&mut self, peer: usize) {
        let download = self.download.iter().filter(|it| it.is_wanted()).map(|it| it.ask(peer));
        let newest = self.newest_epoch();
        let salvages = self.salvages.iter().filter(|it| it.epoch > newest);
        let asks = download.chain(salvages.filter_map(|it| it.ask(peer)));
        for ask in asks.filter(|_| peer != self.seat.me.index()) {
            ask.send(&mut self.sender, Recipients::One(self.roster[peer].clone()));
        }
    }

    fn receive(&mut self, peer: usize, message: Message) {
        match message {
            Message::News(news) => self.hear(peer, news),
            Message::Ask { digest, offset } => {
                let part = match self.salvages.iter().find(|it| it.digest == digest) {
                    Some(salvage) => salvage.part(offset),
                    None => self.offers.lock().part(digest, offset),
                };
                if let Some(bytes) = part {
                    let to = Recipients::One(self.roster[peer].clone());
                    Message::Part { digest, offset, bytes }.send(&mut self.sender, to);
                }
            }
            Message::Part { digest, offset, bytes } => {
                if self.download.as_mut().is_some_and(|d| d.add(peer, digest, offset, &bytes)) {
                    self.ask(peer);
                }
                let salvage = self.salvages.iter_mut().find(|it| it.digest == digest);
                let found =
                    salvage.and_then(|it| it.add(&self.seat.federation, (peer, offset, &bytes)));
                if let Some(Certified { endorsement, checkpoint }) = found
                    && self.is_news(&endorsement)
                    && self.is_endorsed(&endorsement)
                {
                    tracing::warn!(epoch = checkpoint.epoch, "made a checkpoint of damaged copies");
                    // Peers fetch it from here, and we from them.
                    self.offers.lock().add(&checkpoint);
                    self.note(endorsement);
                }
            }
        }
    }

    fn hear(&mut self, peer: usize, News { height, newest, mut computed, votes }: News) {
        if let Some(newest) = newest.filter(|it| self.is_news(it)) {
            if !self.is_endorsed(&newest) {
                return self.muter.mute(&self.roster[peer], "an endorsement that no quorum signed");
            }
            self.note(newest);
        }
        self.hearsay.lock().heights[peer] = Some(height);
        self.offers.lock().hear(peer, height, self.context.current());

        for (heading, signature) in votes.into_iter().take(SIGNED_CHECKPOINTS_MAX) {
            self.hear_vote(Vote { guardian: GuardianId(peer as u8), heading, signature });
        }
        computed.truncate(SIGNED_CHECKPOINTS_MAX);
        self.computed[peer] = computed;
        if self.sign() {
            self.tell();
        }
    }

    fn is_news(&self, Endorsement { heading, .. }: &Endorsement) -> bool {
        heading.epoch > self.newest_epoch() && !epochs::is_void(&self.seat.eras, heading)
    }

    /// Whether a quorum of its own time has signed it.
    fn is_endorsed(&self, endorsement: &Endorsement) -> bool {
        let roster = self.seat.eras.roster_number_at(endorsement.heading.height);
        self.seat.federation.under_roster(roster).is_some_and(|it| endorsement.verify(&it))
    }

    fn hear_vote(&mut self, vote: Vote) {
        if epochs::is_void(&self.seat.eras, &vote.heading) {
            return;
        }
        if self.is_open(&vote.heading) {
            if self.votes.wants(&vote) && self.is_signed(&vote) {
                self.count(vote);
            }
        } else if let Some(truth) = self.endorsement(vote.heading.epoch)
            && self.is_new_lie(&vote, &truth)
            && self.is_signed(&vote)
        {
            self.accuse(vote, &truth);
        }
    }

    /// Mutes the guardian that sent `vote` as its own, if it is not.
    fn is_signed(&self, vote: &Vote) -> bool {
        let is_signed = vote.verify(&self.seat.federation);
        if !is_signed {
            let peer = &self.roster[vote.guardian.index()];
            self.muter.mute(peer, "a false signature on a checkpoint");
        }
        is_signed
    }

    /// Takes a verified vote, which may certify a checkpoint or complete a proof.
    fn count(&mut self, vote: Vote) {
        self.votes.add(vote);
        let leading = self.votes.leading(vote.heading.epoch).expect("there is a vote");
        if leading.signatures.len() >= self.seat.federation.t() {
            self.note(leading);
        } else if self.seat.federation.committee().includes_honest(leading.signatures.len()) {
            self.accuse_all_against(&leading);
        }
    }

    /// Takes a verified endorsement that is newer than all before it.
    fn note(&mut self, newest: Endorsement) {
        self.accuse_all_against(&newest);
        self.votes.forget_up_to(newest.heading.epoch);
        self.ordering.slide_window(newest.heading.height);
        let endorsements = &mut self.hearsay.lock().endorsements;
        if endorsements.len() >= ENDORSEMENTS_REMEMBERED_MAX {
            endorsements.pop_front();
        }
        endorsements.push_back(newest);
    }

    fn accuse_all_against(&self, truth: &Endorsement) {
        let lies = self.votes.cast(truth.heading.epoch).filter(|it| self.is_new_lie(it, truth));
        lies.for_each(|lie| self.accuse(*lie, truth));
    }

    fn is_new_lie(&self, vote: &Vote, truth: &Endorsement) -> bool {
        vote.contradicts(&truth.heading)
            && !self.monitor.has_convicted((vote.guardian, FalseCheckpoint::OFFENCE))
    }

    fn accuse(&self, lie: Vote, truth: &Endorsement) {
        let proof = Box::new(FalseCheckpoint { lie, truth: truth.clone() });
        self.evidence.accuse(Misconduct::Checkpoint(proof));
    }

    fn endorsement(&self, epoch: u64) -> Option<Endorsement> {
        self.hearsay.lock().endorsements.iter().find(|it| it.heading.epoch == epoch).cloned()
    }

    /// Sends the newest of our own checkpoints that is endorsed to the checkpoint store.
    fn pass_on(&mut self) -> Result<(), Error> {
        let newest = self.newest_epoch();
        let own = self.own.iter().enumerate().rev();
        let mut newest_first = own.skip_while(|(_, (heading, _))| heading.epoch > newest);
        let endorsed = newest_first
            .find_map(|(index, (heading, _))| Some((index, self.endorsement(heading.epoch)?)));
        let Some((index, endorsement)) = endorsed else {
            // No endorsement is taken for an epoch below the newest, so these will never have one.
            self.own.retain(|(heading, _)| heading.epoch > newest);
            return Ok(());
        };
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
