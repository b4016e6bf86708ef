//! The one task that owns the replica and joins it to the sessions, the network and the guardian.

use std::{sync::Arc, time::SystemTime};

use bytes::Bytes;
use commonware_cryptography::ed25519::PublicKey;
use commonware_macros::select;
use commonware_p2p::Sender;
use futures::{StreamExt as _, stream::FuturesUnordered};
use tokio::sync::{mpsc, watch};
use tracing::{debug, info};

use super::{
    library::Call,
    limits::STOW_GAP,
    sessions::{Sessions, is_due},
    standing::Standing,
    tally::Tally,
    wire::{Message, Start},
};
use crate::{
    Anchor, Error, Heard, LaneName, Role, Runtime, Status, Timing, Validator,
    handle::Wishes,
    limits::NEWS_GAP,
    network::{Federation, Inbox},
    replica::{Replica, Task},
    wire::Bulk,
};

pub(super) struct Driver<E: Runtime, V: Validator, S> {
    pub federation: Arc<Federation>,
    pub timing: Timing,
    pub status: watch::Sender<Status>,
    pub heard: watch::Sender<Vec<Option<Heard>>>,
    pub replica: Replica<V, S>,
    pub sessions: Sessions<E, S>,

    pub standing: Standing<E>,
    /// Where the federation starts, if this folder is new.
    pub origin: Anchor,
    /// The lane that we last put an empty batch in, to see it ordered.
    pub announced: Option<LaneName>,

    pub last_tick: SystemTime,
    pub last_beat: SystemTime,
    pub last_report: SystemTime,
    pub last_stow: SystemTime,
    /// Whether anything has happened since then.
    pub may_stow: bool,
}

/// Everything that can wake the driver.
pub(super) struct Inputs<C> {
    pub tasks: FuturesUnordered<Task>,
    pub calls: mpsc::UnboundedReceiver<(u64, Call)>,
    pub messages: mpsc::Receiver<(u8, Message)>,
    pub inbox: Inbox,
    pub appends: mpsc::Receiver<(Bytes, C)>,
    pub wishes: watch::Receiver<Wishes>,
}

impl<E: Runtime, V: Validator, S: Sender<PublicKey = PublicKey>> Driver<E, V, S> {
    /// Returns why ordering stopped.
    pub async fn run(mut self, context: E, inputs: &mut Inputs<V::Checked>) -> Error {
        loop {
            if let Err(error) = self.step(&context, inputs).await {
                return error;
            }
        }
    }

    async fn step(&mut self, context: &E, inputs: &mut Inputs<V::Checked>) -> Result<(), Error> {
        let tick = self.timing.heartbeat / 4;
        let stow_due = self.may_stow.then(|| self.last_stow + STOW_GAP);
        let deadlines = stow_due.into_iter().chain(self.news_due());
        let wake = deadlines.fold(self.last_tick + tick, SystemTime::min);
        let has_room = self.replica.has_room();
        let (mut fetched, mut slept) = (false, false);
        select! {
            _ = context.stopped() => return Err(Error::Stopped),
            ended = inputs.tasks.next() => {
                return Err(ended.and_then(Result::ok).and_then(Result::err).unwrap_or(Error::Stopped));
            },
            call = inputs.calls.recv() => {
                let (session, call) = call.ok_or(Error::Stopped)?;
                self.sessions.take_call(session, call)?;
            },
            () = self.replica.progress() => {},
            () = changed(&mut inputs.wishes) => {
                let jump = inputs.wishes.borrow_and_update().jump.clone();
                jump.map_or(Ok(()), |anchor| self.replica.jump(&anchor, context.current()))?;
            },
            append = async {
                if has_room { next(&mut inputs.appends).await } else { std::future::pending().await }
            } => self.replica.append(append.0, Some(append.1), context.current()),
            message = inputs.messages.recv() => match message.ok_or(Error::Stopped)? {
                (peer, Message::Signed { nonce, units }) => {
                    self.standing.answered(&self.federation, (peer, nonce), units);
                }
                (peer, message) => self.sessions.receive(peer, message, context.current()),
            },
            message = inputs.inbox.control.recv() => {
                let (peer, message) = message.ok_or(Error::Stopped)?;
                self.replica.receive(peer, message, context.current());
            },
            message = inputs.inbox.bulk.recv() => {
                let (peer, message) = message.ok_or(Error::Stopped)?;
                fetched = !matches!(message, Bulk::Push(_));
                self.replica.receive_bulk(peer, message, context.current());
            },
            () = context.sleep_until(wake) => slept = true,
        }

        let now = context.current();
        while let Some(cut) = self.sessions.next_block() {
            self.replica.decide(cut)?;
        }
        self.replica.commit(now)?;
        self.may_stow |= !slept;
        if self.may_stow && is_due(self.last_stow, STOW_GAP, now) {
            (self.may_stow, self.last_stow) = (false, now);
            self.replica.stow();
        }
        if self.role() != Role::Probing {
            self.sessions.launch();
        }
        let may_sign = |session| self.standing.role(session) == Role::Voting;
        self.sessions.sign(may_sign, |author| self.replica.stowed(author));

        let is_tick = is_due(self.last_tick, tick, now);
        if is_tick || fetched {
            self.replica.fetch(&[], self.timing.leader_timeout, now);
        }
        if is_tick {
            self.last_tick = now;
            let prune = inputs.wishes.borrow().prune;
            self.replica.prune(prune);
            self.review_standing(now).await?;
            self.review_sessions(now).await?;
        }
        if is_due(self.last_beat, self.timing.heartbeat / 2, now) {
            self.beat(now);
        } else if self.news_due().is_some_and(|due| due <= now) {
            self.report(now);
        }
        self.replica.flush();
        self.publish();
        Ok(())
    }

    fn news_due(&self) -> Option<SystemTime> {
        self.replica.has_news().then(|| self.last_report + NEWS_GAP)
    }

    fn role(&self) -> Role {
        self.standing.role(self.sessions.tally().map_or(0, Tally::session))
    }

    async fn review_standing(&mut self, now: SystemTime) -> Result<(), Error> {
        let grace = self.timing.leader_timeout;
        self.standing.conclude_probe(self.federation.size(), grace, now).await?;
        if self.standing.seeks_fresh() {
            let (lane, me) = (self.replica.lane_name(), usize::from(self.federation.me));
            if self.announced.replace(lane) != Some(lane) {
                self.replica.append(Bytes::new(), None, now);
            }
            if let Some(tally) =
                self.sessions.tally().filter(|it| it.anchor().tips[me].lane == lane)
            {
                self.standing.found_fresh(tally);
            }
        }
        self.standing.conclude_recovery(self.replica.delivered_height()).await
    }

    async fn review_sessions(&mut self, now: SystemTime) -> Result<(), Error> {
        self.sessions.pull(now);
        // The probe judges the disk as it was at boot.
        if self.role() == Role::Probing {
            return Ok(());
        }
        let Some(base) = self.sessions.next_base(now) else { return Ok(()) };
        if self.sessions.starts().contains(&base) {
            debug!(session = base.session, "a quorum has ended the session before");
        } else {
            info!(session = base.session, height = base.anchor.height, "joining a session");
        }
        self.standing.set_base(base.clone()).await?;
        self.rebase(&base);
        self.replica.sweep();
        Ok(())
    }

    pub fn rebase(&mut self, base: &Start) {
        if !self.sessions.starts().contains(base) && base.anchor.height > self.replica.head().height
        {
            self.replica.finalize(base.anchor.digest);
        }
        self.sessions.rebase(base);
    }

    fn report(&mut self, now: SystemTime) {
        self.last_report = now;
        self.replica.report(self.role() == Role::Voting, None);
    }

    /// What is said twice in each heartbeat, whether or not there is news.
    fn beat(&mut self, now: SystemTime) {
        self.last_beat = now;
        self.report(now);
        let origin = Start { session: 0, anchor: self.origin.clone() };
        let starts = self.sessions.starts().iter();
        let durable = starts.filter(|start| self.replica.is_durable(start.anchor.height)).cloned();
        let starts = durable.chain(self.standing.is_new().then_some(origin)).collect();
        self.sessions.announce(starts);
        for peer in self.federation.guardians().filter(|peer| *peer != self.federation.me) {
            if let Some(nonce) = self.standing.probe_for(peer) {
                self.sessions.send(peer, &Message::Probe(nonce));
            }
        }
        self.replica.update_metrics(now);
        self.heard.send_replace(self.replica.peers().heard());
    }

    pub fn publish(&self) {
        let status = Status {
            role: self.role(),
            leader: None,
            delivered_height: self.replica.delivered_height(),
            finalized_height: self.replica.finalized_height(),
            needs_jump: self.replica.needs_jump(),
            kept: self.replica.kept(),
        };
        self.status.send_if_modified(|old| std::mem::replace(old, status.clone()) != status);
    }
}

/// The next message, or none for ever.
pub(super) async fn next<T>(receiver: &mut mpsc::Receiver<T>) -> T {
    match receiver.recv().await {
        Some(message) => message,
        None => std::future::pending().await,
    }
}

async fn changed<T>(receiver: &mut watch::Receiver<T>) {
    if receiver.changed().await.is_err() {
        std::future::pending().await
    }
}
