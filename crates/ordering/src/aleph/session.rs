//! One run of the library, for a fixed number of rounds.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use aleph_bft::{DelayConfig, LocalIO, NodeCount, NodeIndex, Terminator};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::Sender;
use futures::io::Cursor;
use tokio::sync::{mpsc, oneshot};

use super::{
    backup::{self, File, Saved, Writer},
    library::{Call, Keys, Line, Packet, Port, Tasks, Unit},
    limits::{ANSWER_BYTES_TARGET, ANSWER_UNITS_MAX, RETRY_GAP, ROUND_MAX},
    limits::{SESSION_MESSAGES_MAX, UNIT_BATCHES_MAX, UNIT_GAP},
    tally::{Claim, Round},
    wire::Outlet,
};
use crate::{Error, Runtime, Tip, replica::Link, wire::encode};

/// The driver's end of a running session.
pub(super) struct Session {
    /// Ordered, and not yet counted.
    pub rounds: VecDeque<Round>,
    /// The library waits here for leave to sign its next unit.
    pub waiting: Option<oneshot::Sender<Vec<u8>>>,
    /// The last batch that we have claimed of each lane.
    claimed: Vec<Tip>,
    saved: Saved,
    inbox: mpsc::Sender<Packet>,
    exit: futures::channel::oneshot::Sender<()>,
    retired: oneshot::Sender<()>,
}

impl Session {
    /// Goes on from the session's file, if there is one.
    pub fn start<E: Runtime, S: Sender<PublicKey = PublicKey>>(
        context: E,
        keys: Keys,
        outlet: Outlet<S>,
        line: Line,
    ) -> Self {
        let (guardians, me, session) = (keys.federation.size(), keys.federation.me, keys.session);
        let (inbox, packets) = mpsc::channel(SESSION_MESSAGES_MAX);
        let (exit, exited) = futures::channel::oneshot::channel();
        let (retired, mut is_retired) = oneshot::channel();
        let saved = Saved::default();
        let (shared, failures) = (saved.clone(), line.clone());
        let run = move |context: E| async move {
            let file = File::open(&context, session).await?;
            let loaded: Vec<_> = file.units.iter().map(|unit| &unit.bytes[..]).collect();
            let loader = Cursor::new(loaded.concat());
            let writer = Writer::new(file, me, shared, line.clone());
            let (size, index) = (NodeCount(guardians), NodeIndex(me.into()));
            let delays = delays(guardians);
            let config =
                aleph_bft::create_config(size, index, session, ROUND_MAX, delays, Duration::ZERO);
            let context = Arc::new(context);
            aleph_bft::run_session(
                config.expect("any delays take at least no time"),
                LocalIO::new_with_unit_finalization_handler(line.clone(), line, writer, loader),
                Port::new(keys.clone(), outlet, packets),
                keys,
                Tasks(context.clone()),
                Terminator::create_root(exited, "session"),
            )
            .await;
            is_retired.try_recv().map_err(|_| Error::Engine)?;
            backup::remove(&*context, session).await
        };
        context.spawn(move |context| async move {
            if let Err(error) = run(context).await {
                failures.call(Call::Failed(error));
            }
        });
        let claimed = vec![Tip::default(); guardians];
        Self { rounds: VecDeque::new(), waiting: None, claimed, saved, inbox, exit, retired }
    }

    /// Ends it and deletes its file. The disk must already say that we never sign in it again.
    pub fn retire(self) {
        let _ = self.retired.send(());
        let _ = self.exit.send(());
    }

    /// Drops the packet if too many wait.
    pub fn receive(&self, packet: Packet) {
        let _ = self.inbox.try_send(packet);
    }

    /// Lets the library sign a unit, if it waits to. It claims what is new of the `stowed` batches.
    pub fn sign(&mut self, stowed: impl Fn(u8) -> Vec<Link>) {
        let Some(waiting) = self.waiting.take() else { return };
        let share = UNIT_BATCHES_MAX / self.claimed.len();
        let claims = (0..).zip(&mut self.claimed).filter_map(|(author, claimed)| {
            let links = stowed(author);
            let done = links.iter().position(|link| link.tip == *claimed).map_or(0, |at| at + 1);
            let news = &links[done..links.len().min(done + share)];
            *claimed = news.last()?.tip;
            Claim::of(author, news)
        });
        let _ = waiting.send(encode(&claims.collect::<Vec<_>>()));
    }

    /// How many rounds we have of each creator.
    pub fn lengths(&self) -> Vec<u16> {
        let mut lengths = vec![0; self.claimed.len()];
        for unit in self.saved.lock().iter() {
            let length = &mut lengths[usize::from(unit.creator)];
            *length = (unit.round + 1).max(*length);
        }
        lengths
    }

    /// How many rounds we have of the creator that is furthest.
    pub fn length(&self) -> u16 {
        self.lengths().into_iter().max().unwrap_or(0)
    }

    pub fn newest_of(&self, creator: u8) -> Option<Unit> {
        self.saved.lock().iter().rfind(|unit| unit.creator == creator).cloned()
    }

    /// The first units that a peer lacks, given its [`lengths`](Self::lengths).
    pub fn units_from(&self, lengths: &[u16]) -> Vec<Vec<u8>> {
        let (saved, mut bytes) = (self.saved.lock(), 0);
        let is_lacking = |unit: &&Unit| {
            lengths.get(usize::from(unit.creator)).is_some_and(|length| unit.round >= *length)
        };
        let fits = |unit: &&Unit| {
            let before = bytes;
            bytes += unit.bytes.len();
            before < ANSWER_BYTES_TARGET
        };
        let units = saved.iter().filter(is_lacking).take(ANSWER_UNITS_MAX).take_while(fits);
        units.map(|unit| unit.bytes.to_vec()).collect()
    }
}

/// The library's defaults suit rounds of half a second, and would leave a lost unit for 15 s.
fn delays(guardians: usize) -> DelayConfig {
    let retry = |tries: usize| RETRY_GAP * (1 + tries.min(6) as u32);
    // Among f+1 peers, one is up.
    let asked = move |_| crate::limits::faults(guardians) + 1;
    DelayConfig {
        tick_interval: RETRY_GAP / 6,
        unit_rebroadcast_interval_min: 2 * RETRY_GAP,
        unit_rebroadcast_interval_max: 4 * RETRY_GAP,
        unit_creation_delay: Arc::new(|_| UNIT_GAP),
        coord_request_delay: Arc::new(retry),
        coord_request_recipients: Arc::new(asked),
        parent_request_delay: Arc::new(retry),
        parent_request_recipients: Arc::new(asked),
        newest_request_delay: Arc::new(retry),
    }
}
