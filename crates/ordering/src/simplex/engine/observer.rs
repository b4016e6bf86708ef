//! Takes finalizations off the wire when the engine is too slow to report them.
//!
//! The engine works through every view, with several fsyncs for each. On a slow disk it falls ever
//! further behind, even on heartbeats. The others can order without it, but if one of them cheats,
//! members need this guardian's shares. So its blocks must not wait for its engine.

use std::{fmt, io, num::NonZeroUsize};

use commonware_codec::Decode as _;
use commonware_consensus::{
    Viewable as _,
    simplex::{scheme::ed25519::Scheme, types::Certificate},
};
use commonware_cryptography::{certificate::Verifier as _, ed25519::PublicKey};
use commonware_p2p::{Message, Receiver};
use commonware_parallel::Sequential;
use harbormint_transport::policer::Inbox;
use rand_chacha::ChaCha20Rng;
use tokio::sync::watch;

use super::bridge::Progress;
use crate::{
    limits::{ENGINE_LAG_VIEWS_MAX, OPTIMISTIC_VIEWS},
    votes::Finalization,
};

pub(super) const FALSE_FINALIZATION: &str = "a finalization that no quorum signed";

/// The certificate channel, with an observer on it.
pub(crate) struct CertificateObserver {
    pub receiver: Inbox,
    pub scheme: Scheme,
    pub progress: watch::Sender<Progress>,
    pub rng: ChaCha20Rng,
}

impl Receiver for CertificateObserver {
    type Error = io::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> io::Result<Message<PublicKey>> {
        let config = self.scheme.certificate_codec_config();
        loop {
            let (peer, bytes) = self.receiver.recv().await?;
            if let Ok(Certificate::Finalization(finalization)) =
                Certificate::decode_cfg(bytes.clone(), &config)
                && self.is_far_ahead(&finalization)
            {
                if !finalization.verify(&mut self.rng, &self.scheme, &Sequential) {
                    self.receiver.muter().mute(&peer, FALSE_FINALIZATION);
                    continue;
                }
                self.progress.send_modify(|progress| {
                    let far = progress.finalized_view() + OPTIMISTIC_VIEWS;
                    progress.is_leaping |= finalization.view().get() > far;
                    progress.overheard = Some(finalization);
                });
            }
            return Ok((peer, bytes));
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.receiver.capacity()
    }
}

impl CertificateObserver {
    /// While the engine keeps up, nothing is verified twice. Once it has to leap, it leaps all the way.
    fn is_far_ahead(&self, finalization: &Finalization) -> bool {
        let progress = self.progress.borrow();
        let known = progress.newest().map_or(0, |newest| newest.view().get());
        let lag_max = if progress.is_leaping { 0 } else { ENGINE_LAG_VIEWS_MAX };
        finalization.view().get() > known + lag_max
    }
}

impl fmt::Debug for CertificateObserver {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.receiver.fmt(formatter)
    }
}
