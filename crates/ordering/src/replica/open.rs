//! Rebuilds a replica from its log, and starts the tasks around it.

use std::{collections::BTreeMap, sync::Arc, time::SystemTime};

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::Sender;
use commonware_runtime::Handle;
use commonware_utils::futures::AbortablePool;
use harbormint_disk::Quarantine;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng as _;
use tokio::sync::mpsc;

use super::{
    Origin, Replica, archive::Archive, chain::Chain, deliver::Delivery, fetch::Fetcher, lane::Lane,
    lane::Logged, own_lane::OwnLane, peers::Peers, salvager, serve, verdict_lag::VerdictLag,
};
use crate::{
    Config, Cut, Digest, Error, FinalBlock, Frontier, Runtime, Tip, Validator,
    handle::Undelivered,
    limits::PEER_REQUESTS_MAX,
    log::{Commit, Location, Log, Opened, Record},
    metrics::Metrics,
    network::Outbox,
};

/// A task that ends only when ordering must stop.
pub(crate) type Task = Handle<Result<(), Error>>;

/// A log that has been read through, and what was in it.
pub(crate) struct Recalled<B>(Opened<B>, Found);

pub(crate) async fn recall<E: Runtime>(
    context: E,
    quarantine: &Quarantine,
) -> Result<Recalled<E::Blob>, Error> {
    let mut found = Found::default();
    let opened =
        Log::open(context, quarantine, |record, location| found.add(record, location)).await?;
    Ok(Recalled(opened, found))
}

/// Durably voids all that the log holds above `height`. If that is any final block, it `keeps_copy` or not.
pub(crate) async fn rewind(
    context: &impl Runtime,
    quarantine: &Quarantine,
    height: u64,
    keeps_copy: bool,
) -> Result<(), Error> {
    let Recalled(Opened { mut log, reader, task }, found) =
        recall(context.child("log"), quarantine).await?;
    if found.greatest_height > height && keeps_copy {
        reader.keep_copy(context, quarantine, log.end()).await?;
    }
    log.append(&Record::Rewind(height), bytes::Bytes::new());
    log.flush();
    // The task ends once it has fsynced the last write.
    drop(log);
    task.await.map_err(|_| Error::Stopped)?
}

impl<B> Recalled<B> {
    /// The height of the last final block in the log.
    pub fn height(&self) -> u64 {
        self.1.greatest_height
    }

    /// The digest of its final block at `height`, if it has that block or the next.
    pub fn digest_at(&self, height: u64) -> Option<Digest> {
        self.1.commits.iter().rev().find_map(|(Commit { cut, .. }, _)| {
            match cut.height.checked_sub(height)? {
                0 => Some(cut.frontier().digest),
                1 => Some(cut.parent),
                _ => None,
            }
        })
    }

    /// Waits until nothing has the log open.
    pub async fn close(self) -> Result<(), Error> {
        let Opened { log, task, .. } = self.0;
        drop(log);
        task.await.map_err(|_| Error::Stopped)?
    }
}

impl<V: Validator, S: Sender<PublicKey = PublicKey>> Replica<V, S> {
    pub async fn open<E: Runtime>(
        context: &mut E,
        Recalled(Opened { log, reader, task }, mut found): Recalled<E::Blob>,
        config: &Config,
        validator: V,
        outbox: Outbox<S>,
        metrics: Arc<Metrics>,
        events: mpsc::Sender<Undelivered<V::Checked>>,
    ) -> Result<(Self, Vec<Task>), Error> {
        let roster = outbox.roster.clone();
        let guardians = roster.size();
        let head = found.head(&config.frontier, reader.start())?.for_roster_of(guardians);

        let first = config.replay_from.filter(|height| found.archive.pruned_height() <= *height);
        let may_lack_state = first != config.replay_from;
        let is_cut_off = found.greatest_height > head.height;
        // Blocks that are not replayed are compared with nothing, and will be pruned in time.
        if may_lack_state || is_cut_off {
            reader.keep_copy(&*context, &config.quarantine, log.end()).await?;
        }
        let first = first.unwrap_or(config.frontier.height);
        let (delivery, deliver) = Delivery::new(
            first,
            found.greatest_height,
            config.undelivered_bytes_max,
            reader.clone(),
            events,
        );
        let mut tasks = vec![task, context.child("deliver").spawn(|_| deliver)];
        let mut servers = Vec::new();
        for peer in roster.guardians() {
            let (server, answers) = mpsc::channel(2 * PEER_REQUESTS_MAX);
            let (reader, outbox, metrics) = (reader.clone(), outbox.clone(), metrics.clone());
            let run = move |clock| serve::run(clock, peer, answers, reader, outbox, metrics);
            tasks.push(context.child("serve").spawn(run));
            servers.push(server);
        }

        let salvager = salvager::start(&*context, &config.quarantine, servers.clone()).await?;

        let nonces = ChaCha20Rng::from_rng(context);
        let ordered = &head.tips[usize::from(roster.me)];
        let mut replica = Self {
            own: OwnLane::open(config.signer.clone(), nonces, ordered, context.current()),
            flow: super::flow::Flow::new(guardians),
            naming: super::naming::Naming::new(roster.committee(), roster.me),
            attested: Vec::new(),
            pushed: vec![Tip::default(); guardians],
            lanes: (0..guardians).map(|_| Lane::new(config.lane_window_bytes)).collect(),
            verdict_lags: vec![
                VerdictLag::new(config.timing.leader_timeout, context.current());
                guardians
            ],
            chain: Chain::new(head),
            archive: found.archive,
            proof: found.proof.filter(|(proof, _)| proof.era == roster.era),
            restart_height: config.restart.map_or(0, |restart| restart.height),
            pruned_height: 0,
            window: config.window,
            certified_height: config.frontier.height,
            fresh_height: None,
            fresh_commit: None,
            peers: Peers::new(guardians),
            fetcher: Fetcher::new(guardians),
            repairs: vec![None; guardians],
            validations: AbortablePool::default(),
            has_news: false,
            canary_sent: SystemTime::UNIX_EPOCH,
            is_ready: false,
            is_short_of_disk: false,
            is_leaving: false,
            ordered_at: None,
            convicted: Vec::new(),
            timing: config.timing,
            roster,
            validator,
            log,
            delivery,
            servers,
            salvager,
            outbox,
            metrics,
        };

        if let Some(restart) = config.restart.filter(|it| it.height > replica.head().height) {
            replica.finalize(restart.block.0, Vec::new());
        }

        // We may have voted for these, and be among the few who hold them. No commit names them, so
        // they may be forged.
        let mut height = replica.head().height;
        for (cut, location) in found.proposals {
            if cut.height > replica.head().height {
                height = height.max(cut.height);
                replica.chain.add_logged(cut, location);
            }
        }
        for ((author, tip), location) in found.batches {
            let Some(batch) = reader.batch(location).await? else { continue };
            replica.hold(batch, Origin::Asked, context.current());
            if let Some(held) = replica.lanes[usize::from(author)].get_mut(&tip) {
                held.logged = Some(Logged { location, height });
            }
        }
        Ok((replica, tasks))
    }
}

/// What matters in the part of the log that has been read.
#[derive(Default)]
struct Found {
    archive: Archive,
    /// They go into the archive once the whole log is read, since a rewind can undo even a jump.
    commits: Vec<(Commit, Location)>,
    greatest_height: u64,
    proof: Option<(Arc<FinalBlock>, Location)>,
    proposals: Vec<(Cut, Location)>,
    batches: BTreeMap<(u8, Tip), Location>,
}

impl Found {
    fn add(&mut self, record: Record, location: Location) {
        match record {
            Record::Batch(signed) => {
                self.batches.insert((signed.header.author, signed.header.tip()), location);
            }
            Record::Proposal(cut) => self.proposals.push((cut, location)),
            Record::Proof(proof) => self.proof = Some((Arc::new(proof), location)),
            Record::ProvenCommit(proof, batches) => {
                self.add(Record::Commit(Commit { cut: proof.cut.clone(), batches }), location);
                self.add(Record::Proof(proof), location);
            }
            Record::Commit(commit) => {
                let Cut { height, tips, .. } = &commit.cut;
                self.greatest_height = self.greatest_height.max(*height);
                self.proposals.retain(|(cut, _)| cut.height > *height);
                self.batches.retain(|(by, tip), _| tip.place() > tips[usize::from(*by)].place());
                self.commits.push((commit, location));
            }
            Record::Rewind(height) => {
                let mut commits = std::mem::take(&mut self.commits);
                commits.retain(|(commit, _)| commit.cut.height <= height);
                let greatest_height = self.greatest_height.min(height);
                *self = Self { commits, greatest_height, ..Self::default() };
            }
        }
    }

    /// The last committed block that follows on from `frontier`, in a log pruned up to `start`.
    fn head(&mut self, frontier: &Frontier, start: u64) -> Result<Frontier, Error> {
        for (commit, location) in self.commits.drain(..) {
            if commit.cut.height != self.archive.height() + 1 {
                // There was a jump here.
                self.archive = Archive::after(commit.cut.height - 1);
            }
            self.archive.push(commit, location);
        }
        let partial = self.archive.blocks().filter(|block| block.first_offset() < start);
        if let Some(height) = partial.last().map(|block| block.commit.cut.height) {
            self.archive.prune(height);
        }
        match self.archive.digest_at(frontier.height) {
            Some(digest) if digest != frontier.digest => {
                return Err(Error::Conflict(frontier.height));
            }
            Some(_) => {}
            None => self.archive = Archive::after(frontier.height),
        }
        let last = self.archive.at(self.archive.height());
        Ok(last.map_or_else(|| frontier.clone(), |block| block.commit.cut.frontier()))
    }
}
