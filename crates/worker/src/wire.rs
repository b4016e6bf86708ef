//! What a guardian and a worker on another machine say to each other, inside an encrypted session.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_runtime::{Sink, Stream};
use harbormint_crypto::{bls::Hint, ed25519::SigningKey};
use harbormint_protocol::{
    Chain, Eras, Federation, GuardianKeys, Rejection, encode, limits::FRAME_BYTES_MAX,
};
use harbormint_transport::session::{Receiver, Sender};
use zeroize::Zeroizing;

pub use crate::job::Task;
use crate::{
    Cost, Keys,
    job::{Job, Outcome, Report},
    limits::MESSAGE_BYTES_MAX,
    sign::Signed,
};

/// Both ends must judge entries alike, so they are built from the same source: see `build.rs`.
pub(crate) const VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), "/", env!("HARBORMINT_SOURCE"));

/// Why a link has ended.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The connection failed.
    #[error(transparent)]
    Transport(#[from] harbormint_transport::Error),
    /// The other end is silent.
    #[error("the other end does not answer")]
    Silent,
    /// The guardian took the worker for a client.
    #[error("the guardian has not listed this worker's key")]
    Unlisted,
    /// The other end is of another release.
    #[error("the other end runs version {0}, and this one {VERSION}")]
    Version(String),
    /// The other end sent what no honest one would.
    #[error("the other end sent a malformed message")]
    Malformed,
}

/// The first message each way. The guardian speaks first, so a worker that is not listed says nothing.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Hello {
    pub version: String,
    /// The worker's. The guardian says 0.
    pub cores: u16,
}

/// What a guardian sends after its hello.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum ToWorker {
    /// For all later jobs: the federation as JSON, its amendments and eras, and a key file whose identity is zeros.
    Keys(Vec<u8>, Arc<Chain>, Eras, Secret),
    /// A job's number and its tasks.
    Job(u64, Arc<[Task]>),
    /// Sent when there has been nothing else for a while. The worker answers `None`.
    Ping,
}

/// A job's report, or the answer to a ping.
pub type ToGuardian = Option<WireReport>;

/// A worker's answer to a job.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct WireReport {
    /// The job's.
    pub number: u64,
    /// One for each task.
    pub outcomes: Vec<WireOutcome>,
    /// See [`Cost::verify`].
    pub verify_us: u32,
    /// See [`Cost::sign`].
    pub sign_us: u32,
}

/// Why a task's entry is rejected, its shares and its hints.
pub type WireOutcome = (Option<Rejection>, Signed, Vec<Hint>);

/// Key shares, which are wiped when they are dropped.
#[derive(BorshSerialize, BorshDeserialize, zeroize::ZeroizeOnDrop)]
pub struct Secret(Vec<u8>);

impl Hello {
    pub fn new(cores: u16) -> Self {
        Self { version: VERSION.into(), cores }
    }

    pub fn check(self) -> Result<u16, Error> {
        if self.version == VERSION { Ok(self.cores) } else { Err(Error::Version(self.version)) }
    }
}

impl From<&Keys> for ToWorker {
    fn from(keys: &Keys) -> Self {
        let file =
            GuardianKeys { identity: SigningKey::from_seed([0; 32]), shares: keys.shares.clone() };
        let federation = serde_json::to_vec(&*keys.federation).expect("a federation is JSON");
        Self::Keys(
            federation,
            keys.federation.amendments(),
            keys.federation.entered_eras().unwrap_or_default(),
            Secret(file.to_bytes().to_vec()),
        )
    }
}

impl Secret {
    pub(crate) fn into_keys(
        self,
        federation: &[u8],
        chain: &Chain,
        eras: &Eras,
    ) -> Result<Keys, Error> {
        let federation: Federation =
            serde_json::from_slice(federation).or(Err(Error::Malformed))?;
        federation.follow(&chain.0);
        federation.enter(eras).then_some(()).ok_or(Error::Malformed)?;
        let shares = GuardianKeys::from_bytes(&self.0).ok_or(Error::Malformed)?.shares;
        Ok(Keys::new(Arc::new(federation), shares))
    }
}

impl From<Report> for WireReport {
    fn from(Report { number, outcomes, cost, .. }: Report) -> Self {
        let outcome = |it: Outcome| (it.verdict.and_then(Result::err), it.shares, it.hints);
        let us = |time: Duration| time.as_micros().try_into().unwrap_or(u32::MAX);
        let outcomes = outcomes.into_iter().map(outcome).collect();
        Self { number, outcomes, verify_us: us(cost.verify), sign_us: us(cost.sign) }
    }
}

impl WireReport {
    /// Takes the worker's word for the cryptography of `job`.
    pub(crate) fn about(self, job: &Job) -> Result<Report, Error> {
        if self.outcomes.len() != job.tasks.len() {
            return Err(Error::Malformed);
        }
        let outcome = |(task, (rejection, shares, hints)): (&Task, WireOutcome)| Outcome {
            verdict: task.entry().map(|_| rejection.map_or(Ok(()), Err)),
            shares,
            hints,
        };
        let [verify, sign] =
            [self.verify_us, self.sign_us].map(|us| Duration::from_micros(us.into()));
        let outcomes = job.tasks.iter().zip(self.outcomes).map(outcome).collect();
        let cost = Cost { verify, sign };
        Ok(Report { number: self.number, outcomes, cost, preempted: Duration::ZERO })
    }
}

/// A message is as many full frames as it takes, and then one that is not full.
pub async fn send(
    sender: &mut Sender<impl Sink>,
    message: &(impl BorshSerialize + Sync),
) -> Result<(), Error> {
    let bytes = encode(message);
    send_bytes(sender, bytes.into()).await
}

/// Like [`send`], and wipes our copy of the bytes.
pub(crate) async fn send_keys(sender: &mut Sender<impl Sink>, keys: &Keys) -> Result<(), Error> {
    send_bytes(sender, Bytes::from_owner(Zeroizing::new(encode(&ToWorker::from(keys))))).await
}

async fn send_bytes(sender: &mut Sender<impl Sink>, bytes: Bytes) -> Result<(), Error> {
    let frame = |start: usize| bytes.slice(start..bytes.len().min(start + FRAME_BYTES_MAX));
    let frames: Vec<_> = (0..=bytes.len()).step_by(FRAME_BYTES_MAX).map(frame).collect();
    Ok(sender.send_many(frames).await?)
}

/// Reads what [`send`] wrote.
pub async fn recv<T: BorshDeserialize>(receiver: &mut Receiver<impl Stream>) -> Result<T, Error> {
    let mut frame = receiver.recv().await?;
    let mut whole = Zeroizing::new(Vec::new());
    while frame.len() == FRAME_BYTES_MAX && whole.len() < MESSAGE_BYTES_MAX {
        whole.extend_from_slice(&frame);
        frame = receiver.recv().await?;
    }
    if whole.is_empty() {
        return borsh::from_slice(&frame).or(Err(Error::Malformed));
    }
    whole.extend_from_slice(&frame);
    borsh::from_slice(&whole).or(Err(Error::Malformed))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_earlier_release_with_the_same_package_version_is_refused() {
        let earlier = Hello { version: concat!(env!("CARGO_PKG_VERSION"), "/1").into(), cores: 1 };
        assert!(matches!(earlier.check(), Err(Error::Version(_))));
        assert_eq!(Hello::new(1).check().unwrap(), 1);
    }
}
