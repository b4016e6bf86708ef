//! Gets a checkpoint's bytes. Every peer is asked for all of them, so none can hold us up.

use harbormint_protocol::Digest;
use tokio::sync::oneshot;

use super::{Certified, Endorsement, wire::Message};

pub(crate) struct Download {
    endorsement: Endorsement,
    /// What each guardian has sent so far. The endorsed length bounds it.
    received: Vec<Vec<u8>>,
    done: Option<oneshot::Sender<Certified>>,
}

impl Download {
    pub fn new(endorsement: Endorsement, guardians: usize) -> (Self, oneshot::Receiver<Certified>) {
        let (done, result) = oneshot::channel();
        (Self { endorsement, received: vec![Vec::new(); guardians], done: Some(done) }, result)
    }

    pub fn is_wanted(&self) -> bool {
        self.done.as_ref().is_some_and(|done| !done.is_closed())
    }

    /// What to ask `peer` for next.
    pub fn ask(&self, peer: usize) -> Message {
        Message::Ask {
            digest: self.endorsement.heading.digest,
            offset: self.received[peer].len() as u64,
        }
    }

    /// Takes a part, and returns whether `peer` should be asked for the next one.
    pub fn add(&mut self, peer: usize, digest: Digest, offset: u64, bytes: &[u8]) -> bool {
        let (heading, received) = (self.endorsement.heading, &mut self.received[peer]);
        if digest != heading.digest || offset != received.len() as u64 || bytes.is_empty() {
            return false;
        }
        received.extend(bytes);
        if (received.len() as u64) < heading.len {
            return true;
        }
        if let Some(checkpoint) = heading.open(&std::mem::take(received))
            && let Some(done) = self.done.take()
        {
            let _ = done.send(Certified { endorsement: self.endorsement.clone(), checkpoint });
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use harbormint_protocol::{Dealt, encode};
    use rand_chacha::ChaCha8Rng;
    use rand_core::SeedableRng;

    use super::*;
    use crate::Checkpoint;

    #[test]
    fn wrong_and_endless_parts_do_not_hold_up_an_honest_peer() {
        let dealt = Dealt::new(4, &mut ChaCha8Rng::seed_from_u64(0), |_| ()).unwrap();
        let identities: Vec<_> = dealt.guardians.iter().map(|keys| keys.identity.clone()).collect();
        let certified =
            Checkpoint::genesis(&dealt.federation).certify(&dealt.federation, &identities);
        let (bytes, digest) = (encode(&certified.checkpoint), certified.endorsement.heading.digest);
        let (mut download, mut result) = Download::new(certified.endorsement.clone(), 4);

        assert!(download.add(1, digest, 0, &bytes[..10]));
        assert!(!download.add(2, digest, 0, &vec![0; bytes.len()]));
        assert!(!download.add(3, digest, 0, &vec![0; 100 * bytes.len()]));
        assert!(download.received[3].is_empty() && result.try_recv().is_err());

        download.add(1, digest, 10, &bytes[10..]);
        assert_eq!(result.try_recv(), Ok(certified));
    }
}
