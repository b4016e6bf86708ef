//! The first bytes on every connection say which version of the protocol their sender speaks.
//!
//! They come before the handshake, which a later version may change, and their form never will.
//! Nobody waits for them before sending, so they cost no round trip. Anyone on the way can alter
//! them, so they only explain a refusal: the version is in the handshake's namespace too.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use commonware_runtime::{Error as IoError, IoBufs, Sink, Stream};
use commonware_utils::sync::Mutex;
use tracing::warn;

pub use crate::error::Mismatch;
use crate::keys::PeerKey;
use crate::limits::MISMATCH_REPORT_INTERVAL;

/// The version that clients speak. It goes up with any change that a program of the version before
/// would misread.
pub const VERSION: u32 = 1;

/// The version that guardians speak among themselves. It also goes up with any change to the
/// ledger's state, since guardians that differ in that cannot certify a checkpoint together.
pub const PEER_VERSION: u32 = 4;

/// A stream that fails unless it begins with our own greeting.
pub(crate) struct Greeted<I> {
    stream: I,
    /// Our version, until the greeting has been read.
    expected: Option<(u32, Verdict)>,
}

/// Says afterwards whether a [`Greeted`] failed for its version.
pub(crate) type Verdict = Arc<OnceLock<Mismatch>>;

/// Logs peers and callers of another version, now and then. commonware tries again in silence, so
/// this is all that an operator hears of them.
#[derive(Default)]
pub(crate) struct Complaints {
    /// When each peer may next be reported. A caller has no name yet.
    quiet_until: Mutex<BTreeMap<Option<PeerKey>, SystemTime>>,
}

const MAGIC: [u8; 4] = *b"hmnt";

/// The length of a greeting.
pub const GREETING_BYTES: usize = MAGIC.len() + size_of::<u32>();

/// The version that `bytes` name, if they are a greeting.
pub fn in_greeting(bytes: &[u8]) -> Option<u32> {
    bytes.strip_prefix(&MAGIC)?.first_chunk().copied().map(u32::from_le_bytes)
}

/// Sends our greeting. The other side's is checked at the first read.
pub(crate) async fn greet<I>(
    sink: &mut impl Sink,
    stream: I,
    version: u32,
) -> (Greeted<I>, Verdict) {
    // A sink that has failed fails again, and the handshake reports that.
    let _ = sink.send(greeting(version)).await;
    let verdict = Verdict::default();
    (Greeted { stream, expected: Some((version, verdict.clone())) }, verdict)
}

/// A handshake's namespace that no other version has.
pub(crate) fn bind(namespace: &[u8], version: u32) -> Vec<u8> {
    [namespace, &greeting(version)].concat()
}

fn greeting(version: u32) -> Vec<u8> {
    [MAGIC, version.to_le_bytes()].concat()
}

impl Complaints {
    pub(crate) fn report(&self, peer: Option<PeerKey>, verdict: &Verdict, now: SystemTime) {
        let Some(mismatch) = verdict.get() else { return };
        let mut quiet_until = self.quiet_until.lock();
        if quiet_until.get(&peer).is_some_and(|until| now < *until) {
            return;
        }
        match &peer {
            Some(key) => warn!("refusing the guardian with the key {key}: {mismatch}"),
            None => warn!("refusing a caller: {mismatch}"),
        }
        quiet_until.insert(peer, now + MISMATCH_REPORT_INTERVAL);
    }
}

impl<I> Greeted<I> {
    /// A stream whose greeting has been checked already.
    pub(crate) fn already(stream: I) -> Self {
        Self { stream, expected: None }
    }

    /// The stream, which is past the greeting if anything has been read.
    pub(crate) fn into_inner(self) -> I {
        self.stream
    }
}

impl<I: Stream> Greeted<I> {
    /// Reads the greeting, unless that has been done.
    pub(crate) async fn check(&mut self) -> Result<(), IoError> {
        if let Some((our_version, verdict)) = &self.expected {
            let ours = greeting(*our_version);
            let theirs = self.stream.recv(ours.len()).await?.coalesce();
            if theirs.as_ref() != ours {
                if let Some(version) = in_greeting(theirs.as_ref()) {
                    verdict.get_or_init(|| Mismatch(version, *our_version));
                }
                return Err(IoError::Closed);
            }
            self.expected = None;
        }
        Ok(())
    }
}

impl<I: Stream> Stream for Greeted<I> {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, IoError> {
        self.check().await?;
        self.stream.recv(len).await
    }

    fn peek(&self, max_len: usize) -> &[u8] {
        if self.expected.is_some() { &[] } else { self.stream.peek(max_len) }
    }
}

#[cfg(test)]
mod fuzz {
    use futures::FutureExt;
    use harbormint_fuzz::Target;

    use super::*;

    struct Recorded(Vec<u8>);

    impl Stream for Recorded {
        async fn recv(&mut self, len: usize) -> Result<IoBufs, IoError> {
            let rest = self.0.split_off(len.min(self.0.len()));
            let bytes = std::mem::replace(&mut self.0, rest);
            if bytes.len() == len { Ok(bytes.into()) } else { Err(IoError::RecvFailed) }
        }

        fn peek(&self, max_len: usize) -> &[u8] {
            &self.0[..max_len.min(self.0.len())]
        }
    }

    #[test]
    fn greetings() {
        let decode = |bytes: &[u8]| {
            let (stream, verdict) = (Recorded(bytes.to_vec()), Verdict::default());
            let mut greeted = Greeted { stream, expected: Some((VERSION, verdict.clone())) };
            assert!(greeted.peek(1).is_empty());
            let read = greeted.recv(0).now_or_never().expect("the bytes are there");
            assert_eq!(read.is_ok(), bytes.starts_with(&greeting(VERSION)));
            assert_ne!(verdict.get(), Some(&Mismatch(VERSION, VERSION)));
            read.ok()
        };
        Target::new("greeting", [[greeting(VERSION), vec![1; 4]].concat()]).run(decode, drop);
    }
}
