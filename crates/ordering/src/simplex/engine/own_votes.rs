//! Shows each of this guardian's votes to its caller, after the journal has it and before it leaves.

use std::time::SystemTime;

use commonware_actor::{Feedback, Unreliable};
use commonware_codec::DecodeExt as _;
use commonware_consensus::Viewable as _;
use commonware_p2p::{CheckedSender, LimitedSender, Recipients};
use commonware_runtime::IoBufs;
use tokio::sync::watch;

use super::{bridge::Progress, reminder::SentVotes};
use crate::{
    handle::VoteHook,
    votes::{Vote, last_votes},
};

/// The sending end of the vote channel.
#[derive(Clone)]
pub(crate) struct OwnVotes<S> {
    pub sender: S,
    pub hook: VoteHook,
    pub progress: watch::Sender<Progress>,
    pub sent: SentVotes,
}

pub(crate) struct Checked<'a, C> {
    sender: C,
    hook: &'a VoteHook,
    progress: &'a watch::Sender<Progress>,
    sent: &'a SentVotes,
}

impl<S: LimitedSender> LimitedSender for OwnVotes<S> {
    type PublicKey = S::PublicKey;
    type Checked<'a> = Checked<'a, S::Checked<'a>>;

    fn check(&mut self, to: Recipients<S::PublicKey>) -> Result<Self::Checked<'_>, SystemTime> {
        let Self { sender, hook, progress, sent } = self;
        Ok(Checked { sender: sender.check(to)?, hook, progress, sent })
    }
}

impl<C: CheckedSender> CheckedSender for Checked<'_, C> {
    type PublicKey = C::PublicKey;

    fn recipients(&self) -> Vec<C::PublicKey> {
        self.sender.recipients()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let message = message.into().coalesce();
        let vote = Vote::decode(message.clone()).expect("the engine sends only votes here");
        if self.hook.get().is_some_and(|hook| !hook(last_votes([&vote]))) {
            return Unreliable::Rejected;
        }
        self.sent.add(vote.view().get(), message.clone());
        if let Vote::Finalize(vote) = vote {
            let cast = Some((vote.view().get(), vote.proposal.payload.0));
            self.progress.send_if_modified(|progress| {
                (cast > progress.own_finalize).then(|| progress.own_finalize = cast).is_some()
            });
        }
        self.sender.send(message, priority)
    }
}
