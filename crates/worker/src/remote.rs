//! A worker on a machine of its own. It has no disk, no vote and no clients, and listens on no port.

use std::{convert::Infallible, num::NonZeroUsize, sync::Arc};

use commonware_macros::select;
use commonware_runtime::{Clock, Network, Resolver, SinkOf, Spawner, StreamOf};
use harbormint_crypto::ed25519::{PublicKey, SigningKey};
use harbormint_protocol::{FederationId, limits::FRAME_BYTES_MAX};
use harbormint_transport::session;
use rand_core::CryptoRng;
use tokio::sync::mpsc;

use crate::{
    Error,
    job::Job,
    limits::{LINK_PING_INTERVAL, REDIAL_INTERVAL},
    link::before_silence,
    threads,
    wire::{self, Hello, ToGuardian, ToWorker},
};

/// All that a worker is given. The key shares come from its guardian, and stay in memory.
#[derive(Clone)]
pub struct Remote {
    /// The mint.
    pub federation: FederationId,
    /// The identity that its guardian must prove.
    pub guardian: PublicKey,
    /// Where that guardian listens for clients, as `host:port`.
    pub address: String,
    /// Where else it may be. The two are tried by turns.
    pub other_address: Option<String>,
    /// The key that the guardian's operator has listed.
    pub key: Arc<SigningKey>,
    /// How many jobs it runs at once.
    pub cores: NonZeroUsize,
}

impl Remote {
    /// Works for the guardian, and dials it again whenever the link fails.
    pub async fn run(
        mut self,
        context: impl Spawner + Clock + Network + Resolver + CryptoRng,
    ) -> Infallible {
        let (mut last_failure, mut other_failure) = (String::new(), String::new());
        loop {
            let Err(failure) = self.work(&context, &mut last_failure).await;
            if last_failure != failure.to_string() {
                last_failure = failure.to_string();
                tracing::warn!(
                    address = self.address,
                    "not working, and will try again: {failure}"
                );
            }
            if let Some(other) = &mut self.other_address {
                std::mem::swap(&mut self.address, other);
                std::mem::swap(&mut last_failure, &mut other_failure);
            }
            context.sleep(REDIAL_INTERVAL).await;
        }
    }

    /// Dials the guardian, and exchanges hellos.
    pub async fn join<E: Spawner + Clock + Network + Resolver + CryptoRng>(
        &self,
        context: &E,
    ) -> Result<(session::Sender<SinkOf<E>>, session::Receiver<StreamOf<E>>), Error> {
        let (mut sender, mut receiver) = session::dial_as(
            context.child("dial"),
            &self.federation.0,
            &self.key,
            &self.address,
            self.guardian,
            FRAME_BYTES_MAX as u32,
        )
        .await?;
        let hello = select! {
            hello = wire::recv::<Hello>(&mut receiver) => hello?,
            () = context.sleep(LINK_PING_INTERVAL) => return Err(Error::Unlisted),
        };
        let cores = self.cores.get().try_into().unwrap_or(u16::MAX);
        wire::send(&mut sender, &Hello::new(cores)).await?;
        hello.check()?;
        Ok((sender, receiver))
    }

    async fn work(
        &self,
        context: &(impl Spawner + Clock + Network + Resolver + CryptoRng),
        last_failure: &mut String,
    ) -> Result<Infallible, Error> {
        let (mut sender, mut receiver) = self.join(context).await?;
        tracing::info!(address = self.address, cores = self.cores, "working for the guardian");
        last_failure.clear();

        let (answers, mut unsent) = mpsc::unbounded_channel::<ToGuardian>();
        let reports = answers.clone();
        let done = move |report: crate::job::Report| drop(reports.send(Some(report.into())));
        let jobs = threads::start(context, self.cores, done);
        let read = async {
            let mut keys = None;
            loop {
                match before_silence(context, wire::recv(&mut receiver)).await? {
                    ToWorker::Keys(federation, chain, eras, shares) => {
                        keys = Some(Arc::new(shares.into_keys(&federation, &chain, &eras)?));
                    }
                    ToWorker::Job(number, tasks) => {
                        let keys = keys.clone().ok_or(Error::Malformed)?;
                        let _ = jobs.send(Job { number, keys, tasks });
                    }
                    ToWorker::Ping => drop(answers.send(None)),
                }
            }
        };
        let write = async {
            loop {
                wire::send(&mut sender, &unsent.recv().await.expect("we hold a sender")).await?;
            }
        };
        select! {
            failure = read => failure,
            failure = write => failure,
        }
    }
}
