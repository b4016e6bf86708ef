//! Makes a sound checkpoint of the guardians' damaged copies, if this guardian has no other.
//!
//! Disks rot in different places, so the copies outvote each other's damage. The result counts only
//! if its hash and its signatures hold, as a peer's checkpoint does. The copies travel as sound
//! checkpoints do, under a digest that names only their epoch.

use std::collections::{BTreeMap, BTreeSet};

use commonware_runtime::Storage;
use harbormint_crypto::ed25519::Signature;
use harbormint_disk::{Partition, Quarantine, whole};
use harbormint_protocol::{Digest, Federation, GuardianId, decode, encode, hash};

use super::{Certified, Endorsement, Heading, wire::Message};
use crate::{
    Error,
    limits::{CHECKPOINT_PART_BYTES, CHECKPOINTS_KEPT},
};

/// The copies of one checkpoint.
pub(crate) struct Salvage {
    pub epoch: u64,
    pub digest: Digest,
    own: Vec<u8>,
    /// What each guardian has sent so far. The length of ours bounds it.
    received: Vec<Vec<u8>>,
}

impl Salvage {
    /// One for each of the newest checkpoints in the quarantine.
    pub async fn all(
        disk: &impl Storage,
        quarantine: &Quarantine,
        guardians: usize,
    ) -> Result<Vec<Self>, Error> {
        let entries = quarantine.entries(disk).await?.into_iter();
        let names = entries.filter(|it| it.partition == Partition::CHECKPOINTS);
        let epochs = names.filter_map(|it| Some(u64::from_be_bytes(it.name.try_into().ok()?)));
        let mut all = Vec::new();
        for epoch in BTreeSet::from_iter(epochs).into_iter().rev().take(CHECKPOINTS_KEPT) {
            let name = epoch.to_be_bytes();
            let own =
                whole::read_unchecked(disk, quarantine, Partition::CHECKPOINTS, &name).await?;
            let digest = hash("harbormint/1/damaged-checkpoint", &epoch);
            let received = vec![Vec::new(); guardians];
            all.extend(own.map(|own| Self { epoch, digest, own, received }));
        }
        Ok(all)
    }

    /// The part of our copy at `offset`.
    pub fn part(&self, offset: u64) -> Option<Vec<u8>> {
        let rest = self.own.get(usize::try_from(offset).ok()?..)?;
        Some(rest.chunks(CHECKPOINT_PART_BYTES).next()?.to_vec())
    }

    /// What to ask `peer` for next, unless its copy is complete.
    pub fn ask(&self, peer: usize) -> Option<Message> {
        let offset = self.received[peer].len();
        (offset < self.own.len())
            .then_some(Message::Ask { digest: self.digest, offset: offset as u64 })
    }

    /// Takes a part. Returns the checkpoint if that completes a copy, and the copies now give it.
    pub fn add(
        &mut self,
        federation: &Federation,
        (peer, offset, bytes): (usize, u64, &[u8]),
    ) -> Option<Certified> {
        let (received, len) = (&mut self.received[peer], self.own.len());
        (offset == received.len() as u64 && received.len() < len).then_some(())?;
        received.extend(bytes.iter().take(len - received.len()));
        (received.len() == len).then_some(())?;
        let copies = self.received.iter().chain([&self.own]).filter(|it| it.len() == len);
        combine(federation, &Vec::from_iter(copies.map(Vec::as_slice)))
    }
}

/// Guardians keep different sets of signatures, so those are matched by their signers' numbers.
fn combine(federation: &Federation, copies: &[&[u8]]) -> Option<Certified> {
    let voted = majority(copies);
    let heading: Heading = borsh::BorshDeserialize::deserialize(&mut &voted[..]).ok()?;
    let start = encode(&Endorsement { heading, signatures: Vec::new() }).len();
    let end = voted.len().checked_sub(heading.len.try_into().ok()?)?;
    let checkpoint = heading.open(&voted[end..])?;

    let mut by_signer = BTreeMap::<_, Vec<_>>::new();
    for copy in copies {
        for entry in copy.get(start..end)?.chunks_exact(size_of::<(GuardianId, Signature)>()) {
            by_signer.entry(GuardianId(entry[0])).or_default().push(&entry[1..]);
        }
    }
    let endorsement = federation.under_each_roster().find_map(|then| {
        let sound = by_signer.iter().filter_map(|(&signer, copies)| {
            let voted = majority(copies);
            let mut all = [&voted[..]].into_iter().chain(copies.iter().copied()).flat_map(decode);
            Some((signer, all.find(|it| heading.is_signed(&then, signer, it))?))
        });
        Some(Endorsement { heading, signatures: sound.collect() }).filter(|it| it.verify(&then))
    })?;
    Some(Certified { endorsement, checkpoint })
}

/// Each byte as more than half of the copies have it, if they do (Boyer and Moore). They are of one length.
fn majority(copies: &[&[u8]]) -> Vec<u8> {
    let count = |(leader, lead), byte| match lead {
        0 => (byte, 1),
        _ => (leader, if byte == leader { lead + 1 } else { lead - 1 }),
    };
    (0..copies[0].len()).map(|at| copies.iter().map(|it| it[at]).fold((0, 0), count).0).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Checkpoint;
    use harbormint_protocol::Dealt;
    use rand_chacha::ChaCha8Rng;
    use rand_core::SeedableRng;

    /// Guardian g lacks the signatures of g+1 and g+2, and has its own bad byte in the heading, in a signature and in the state.
    #[test]
    fn five_copies_with_other_signatures_and_other_damage_outvote_a_cheats_junk() {
        let dealt = Dealt::new(7, &mut ChaCha8Rng::seed_from_u64(0), |_| ()).unwrap();
        let identities = Vec::from_iter(dealt.guardians.iter().map(|it| it.identity.clone()));
        let federation = &dealt.federation;
        let sound = Checkpoint::genesis(federation).certify(federation, &identities);
        let copy = |guardian: usize| {
            let mut own = sound.clone();
            own.endorsement.signatures.retain(|it| (it.0.index() + 6 - guardian) % 7 > 1);
            let mut bytes = encode(&own);
            [10, 100, bytes.len() - 30].into_iter().for_each(|at| bytes[at + guardian] ^= 0xff);
            bytes
        };
        let (own, received) = (copy(0), vec![Vec::new(); 7]);
        let mut salvage = Salvage { epoch: 0, digest: Digest([0; 32]), own, received };
        assert_eq!(salvage.add(federation, (6, 0, &vec![7; 1 << 20])), None);
        assert_eq!((salvage.ask(6), salvage.received[6].len()), (None, salvage.own.len()));
        assert_eq!(salvage.add(federation, (1, 0, &copy(1))), None);
        let found = (2..5).map(|peer| salvage.add(federation, (peer, 0, &copy(peer)))).last();
        let found = found.flatten().unwrap();
        assert!(found.verify(federation) && found.checkpoint == sound.checkpoint);
    }
}
