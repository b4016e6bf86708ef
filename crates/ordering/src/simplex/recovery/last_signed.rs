//! Keeps the last things that each peer signed, to show a peer with an old disk what it forgot.
//!
//! They are saved, since all guardians may restart together. Nothing waits for that: they are
//! written at once, which outlasts a kill, and fsynced a little later, which outlasts a power cut.
//! Two files take turns, so a torn write leaves the other whole.
//!
//! No signature is checked here. A peer fills only its own place, and checks what it is shown.

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_consensus::Viewable as _;
use commonware_macros::select;
use commonware_runtime::{Blob, Clock, Storage, WriteOptions};
use harbormint_disk::{Partition, Quarantine};
use tokio::sync::watch;

use crate::{Digest, Error, Milestone, Timing, block::hash, votes::Vote, wire::encode};

const PARTITION: Partition = Partition::PEERS;

/// For each guardian in the roster.
#[derive(Clone)]
pub(crate) struct LastSigned(watch::Sender<Vec<Signed>>);

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Signed {
    /// The view and the encoding of its newest vote of each kind.
    votes: [Option<(u64, Vec<u8>)>; 3],
    milestone: Option<Milestone>,
}

/// The two files.
pub(crate) struct Saver<B> {
    /// The first is written next. The second holds the last fsynced state.
    files: [B; 2],
    state: watch::Receiver<Vec<Signed>>,
}

impl LastSigned {
    /// Reads what was saved. A file that is torn or missing is done without.
    pub async fn open<S: Storage>(
        storage: &S,
        quarantine: &Quarantine,
        guardians: usize,
    ) -> Result<(Self, Saver<S::Blob>), Error> {
        let mut saved = [
            read(storage, quarantine, b"a", guardians).await?,
            read(storage, quarantine, b"b", guardians).await?,
        ];
        saved.sort_by_key(|(_, state)| state.iter().map(Signed::age).collect::<Vec<_>>());
        let [(older, _), (newer, state)] = saved;
        newer.sync().await.map_err(Error::disk)?;
        let (sender, state) = watch::channel(state);
        Ok((Self(sender), Saver { files: [older, newer], state }))
    }

    /// Takes a vote that came from `peer`, as `bytes`.
    pub fn note_vote(&self, peer: u8, vote: &Vote, bytes: &[u8]) {
        let kind = match vote {
            Vote::Notarize(_) => 0,
            Vote::Nullify(_) => 1,
            Vote::Finalize(_) => 2,
        };
        self.0.send_if_modified(|all| {
            let (kept, view) = (&mut all[usize::from(peer)].votes[kind], vote.view().get());
            let is_newer = kept.as_ref().is_none_or(|(newest, _)| *newest < view);
            is_newer.then(|| *kept = Some((view, bytes.to_vec()))).is_some()
        });
    }

    pub fn note_milestone(&self, peer: u8, milestone: Milestone) {
        self.0.send_if_modified(|all| {
            let kept = &mut all[usize::from(peer)].milestone;
            let is_newer = kept.is_none_or(|newest| newest.age() < milestone.age());
            is_newer.then(|| *kept = Some(milestone)).is_some()
        });
    }

    /// The newest vote of each kind that `peer` has sent, and its newest milestone.
    pub fn of(&self, peer: u8) -> (Vec<Vec<u8>>, Option<Milestone>) {
        let Signed { votes, milestone } = self.0.borrow()[usize::from(peer)].clone();
        (votes.into_iter().flatten().map(|(_, bytes)| bytes).collect(), milestone)
    }
}

impl Signed {
    /// None of these ever falls, so they tell which of two states is the later.
    fn age(&self) -> ([Option<u64>; 3], Option<(u64, u64)>) {
        let views = self.votes.each_ref().map(|vote| vote.as_ref().map(|(view, _)| *view));
        (views, self.milestone.map(|milestone| milestone.age()))
    }
}

impl<B: Blob> Saver<B> {
    /// Ends when a write fails. It is idle while no peer signs anything.
    pub async fn run(mut self, clock: impl Clock, timing: Timing) -> Result<(), Error> {
        while self.state.changed().await.is_ok() {
            let due = clock.current() + timing.leader_timeout;
            loop {
                self.write().await?;
                clock.sleep(timing.heartbeat / 8).await;
                select! {
                    () = clock.sleep_until(due) => break,
                    changed = self.state.changed() => changed.map_err(|_| Error::Stopped)?,
                }
            }
            self.files[0].sync().await.map_err(Error::disk)?;
            self.files.swap(0, 1);
        }
        Ok(())
    }

    async fn write(&mut self) -> Result<(), Error> {
        let bytes = {
            let state = self.state.borrow_and_update();
            encode(&(checksum(&state), &*state))
        };
        self.files[0].write_at(0, bytes, WriteOptions::default()).await.map_err(Error::disk)
    }
}

async fn read<S: Storage>(
    storage: &S,
    quarantine: &Quarantine,
    name: &[u8],
    guardians: usize,
) -> Result<(S::Blob, Vec<Signed>), Error> {
    let (file, size) = quarantine.open_or_replace(storage, PARTITION, name).await?;
    let bytes = PARTITION.read(name, &file, 0, size as usize).await?;
    let state = parse(&bytes).filter(|state| state.len() == guardians);
    Ok((file, state.unwrap_or_else(|| vec![Signed::default(); guardians])))
}

/// A file is never shortened, so bytes may be left over.
fn parse(mut bytes: &[u8]) -> Option<Vec<Signed>> {
    let (expected, state) = <(Digest, Vec<Signed>)>::deserialize(&mut bytes).ok()?;
    (checksum(&state) == expected).then_some(state)
}

fn checksum(state: &[Signed]) -> Digest {
    hash("harbormint ordering last signed", &state)
}

#[cfg(test)]
mod fuzz {
    use harbormint_fuzz::Target;

    use super::*;

    #[test]
    fn files() {
        let milestone = Some(Milestone { height: 7, view: 3, signature: [1; 64] });
        let state = vec![Signed { votes: [Some((3, vec![1; 40])), None, None], milestone }; 2];
        Target::new("last signed", [encode(&(checksum(&state), &state))])
            .with_byte_strings()
            .run(parse, |read| assert!(read == state));
    }
}
