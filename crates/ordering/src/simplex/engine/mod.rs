//! Runs Simplex, once this guardian may vote. Until then, only watches for finalizations.

pub(super) mod bridge;
pub(super) mod clock;
mod early;
mod leap;
pub(super) mod observer;
pub(super) mod own_votes;
pub(super) mod questions;
pub(super) mod reminder;
pub(super) mod slowed;

use std::time::Duration;

use commonware_codec::{Decode as _, DecodeExt as _};
use commonware_consensus::{
    Viewable as _,
    simplex::{
        self, Floor, ForwardPolicy, SkipPolicy, elector::RoundRobin, scheme::ed25519::Scheme,
        types::Certificate,
    },
    types::{Epoch, TermLength, ViewDelta},
};
use commonware_cryptography::{Sha256, blake3, certificate::Verifier as _, ed25519::PublicKey};
use commonware_macros::select;
use commonware_p2p::{Message, Receiver as _, Sender};
use commonware_parallel::Sequential;
use commonware_runtime::IoBuf;
use commonware_utils::{NZU32, NZUsize, NonZeroDuration};
use harbormint_disk::Partition;
use harbormint_transport::policer::Inbox;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng as _;
use tokio::sync::oneshot;

use self::{
    bridge::{Absentees, Bridge},
    clock::Retimed,
    early::Early,
    leap::Leaping,
    observer::{CertificateObserver, FALSE_FINALIZATION},
    own_votes::OwnVotes,
    slowed::Slowed,
};
use crate::{
    Digest, Error, Runtime,
    limits::{ENGINE_BACKLOG_MESSAGES_MAX, OPTIMISTIC_VIEWS, TERM_VIEWS, VIEW_TIMEOUTS},
    simplex::{
        equivocation::Inspected,
        vote_log::journal::{BUFFER_BYTES, page_cache},
    },
    votes::{Finalization, Vote},
};

pub(super) struct Engine<S> {
    /// What the first view builds on.
    pub genesis: Digest,
    pub scheme: Scheme,
    pub bridge: Bridge,
    pub absentees: Absentees,
    pub leader_timeout: Duration,
    pub votes: (OwnVotes<S>, Inspected<Inbox>),
    pub certificates: (S, Inbox),
    pub resolver: (S, Inbox),
}

impl<S: Sender<PublicKey = PublicKey>> Engine<S> {
    /// Signs nothing until `permit` comes, and then only in views above the finalization in it.
    pub async fn run(
        mut self,
        mut context: Slowed<impl Runtime>,
        mut permit: oneshot::Receiver<Option<Finalization>>,
    ) -> Result<(), Error> {
        let (own_votes, mut votes) = (self.votes.0, Early::new(self.votes.1));
        let floor = loop {
            select! {
                floor = &mut permit => break floor.map_err(|_| Error::Stopped)?,
                message = self.certificates.1.recv() => {
                    let message = message.map_err(|_| Error::Stopped)?;
                    watch(&mut context, (&self.scheme, &self.bridge), &self.certificates.1, message);
                },
                kept = votes.keep_next() => kept.map_err(|_| Error::Stopped)?,
                message = self.resolver.1.recv() => drop(message.map_err(|_| Error::Stopped)?),
            }
        };

        self.bridge.floor_view = floor.as_ref().map_or(0, |it| it.view().get());
        let observer = CertificateObserver {
            receiver: self.certificates.1,
            scheme: self.scheme.clone(),
            progress: self.bridge.progress.clone(),
            rng: ChaCha20Rng::from_rng(&mut context),
        };
        let (bridge, codec) = (&self.bridge, self.scheme.certificate_codec_config());
        let votes = Leaping::votes(votes, bridge.clone(), |bytes: IoBuf| {
            Some(Vote::decode(bytes).ok()?.view().get())
        });
        let certificates = Leaping::certificates(observer, bridge.clone(), move |bytes: IoBuf| {
            let certificate = Certificate::<Scheme, blake3::Digest>::decode_cfg(bytes, &codec);
            Some(certificate.ok()?.view().get())
        });
        let timeout = self.leader_timeout;
        let config = simplex::Config {
            scheme: self.scheme,
            elector: RoundRobin::<Sha256>::default().with_term(
                TermLength::new(NZU32!(TERM_VIEWS)),
                3 * timeout,
                ViewDelta::new(OPTIMISTIC_VIEWS),
            ),
            blocker: self.absentees,
            automaton: self.bridge.clone(),
            relay: self.bridge.clone(),
            reporter: self.bridge,
            track_historical_votes: true,
            strategy: Sequential,
            partition: Partition::VOTES.name.into(),
            mailbox_size: NZUsize!(ENGINE_BACKLOG_MESSAGES_MAX),
            epoch: Epoch::zero(),
            floor: floor.map_or(Floor::Genesis(blake3::Digest(self.genesis)), Floor::Finalized),
            replay_buffer: BUFFER_BYTES,
            write_buffer: BUFFER_BYTES,
            page_cache: page_cache(),
            leader_timeout: timeout,
            certification_timeout: VIEW_TIMEOUTS * timeout,
            timeout_retry: timeout / 2,
            view_retention: ViewDelta::new(OPTIMISTIC_VIEWS),
            // The failure detector decides who is silent. Its leaps of the clock would make everyone seem so.
            skip: SkipPolicy::Enabled { timeout: Duration::MAX, budget: Default::default() },
            fetch_timeout: NonZeroDuration::new(2 * timeout).expect("the timing was checked"),
            fetch_retry_delay: timeout / 8,
            forward: ForwardPolicy::Disabled,
        };
        let resolver = (Retimed(self.resolver.0, context.clock().dial.clone()), self.resolver.1);
        let engine = simplex::Engine::new(context, config);
        let _ =
            engine.start((own_votes, votes), (self.certificates.0, certificates), resolver).await;
        Err(Error::Engine)
    }
}

fn watch(
    context: &mut impl Runtime,
    (scheme, bridge): (&Scheme, &Bridge),
    certificates: &Inbox,
    (peer, bytes): Message<PublicKey>,
) {
    let certificate = Certificate::decode_cfg(bytes, &scheme.certificate_codec_config());
    if let Ok(Certificate::Finalization(finalization)) = certificate
        && finalization.view().get() > bridge.progress.borrow().finalized_view()
    {
        if finalization.verify(context, scheme, &Sequential) {
            bridge.finalized(finalization);
        } else {
            certificates.muter().mute(&peer, FALSE_FINALIZATION);
        }
    }
}
