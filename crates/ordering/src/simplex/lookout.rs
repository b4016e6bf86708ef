//! Takes finalizations off the wire when the engine is too slow to report them.
//!
//! The engine works through every view, with several fsyncs for each. On a slow disk it falls ever
//! further behind, even on heartbeats. The others can order without it, but if one of them cheats,
//! members need this guardian's shares. So its blocks must not wait for its engine.

use std::{fmt, num::NonZeroUsize};

use commonware_codec::Decode as _;
use commonware_consensus::{
    Viewable as _,
    simplex::{scheme::ed25519::Scheme, types::Certificate},
};
use commonware_cryptography::{certificate::Verifier as _, ed25519::PublicKey};
use commonware_p2p::{Message, Receiver};
use commonware_parallel::Sequential;
use rand_chacha::ChaCha20Rng;
use tokio::sync::watch;

use super::{bridge::Progress, votes::Finalization};
use crate::limits::ENGINE_LAG_VIEWS_MAX;

/// The certificate channel, with a lookout on it.
pub(super) struct Lookout<R> {
    pub receiver: R,
    pub scheme: Scheme,
    pub progress: watch::Sender<Progress>,
    pub rng: ChaCha20Rng,
}

impl<R: Receiver<PublicKey = PublicKey>> Receiver for Lookout<R> {
    type Error = R::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, R::Error> {
        let (key, bytes) = self.receiver.recv().await?;
        let config = self.scheme.certificate_codec_config();
        if let Ok(Certificate::Finalization(finalization)) =
            Certificate::decode_cfg(bytes.clone(), &config)
            && self.is_far_ahead(&finalization)
            && finalization.verify(&mut self.rng, &self.scheme, &Sequential)
        {
            self.progress.send_modify(|progress| progress.overheard = Some(finalization));
        }
        Ok((key, bytes))
    }

    fn capacity(&self) -> NonZeroUsize {
        self.receiver.capacity()
    }
}

impl<R> Lookout<R> {
    /// While the engine keeps up, nothing is verified twice.
    fn is_far_ahead(&self, finalization: &Finalization) -> bool {
        let known = self.progress.borrow().newest().map_or(0, |newest| newest.view().get());
        finalization.view().get() > known + ENGINE_LAG_VIEWS_MAX
    }
}

impl<R: fmt::Debug> fmt::Debug for Lookout<R> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.receiver.fmt(formatter)
    }
}
