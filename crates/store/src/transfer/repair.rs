//! Makes a sound chunk or list of hashes of rotten copies, while more of them come.
//!
//! A vote is quick, and a search takes seconds of a core. So no vote waits for a search, and each
//! new copy puts off the search among the earlier ones. That is taken up again if the newer one
//! fails, since one more copy can make a splice too long.

use std::collections::{BTreeMap, HashSet};
use std::slice;
use std::sync::Arc;

use bytes::Bytes;
use commonware_macros::select;
use harbormint_disk::flipped_bit;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::donors::CorruptCopy;
use crate::limits::PAGE_BYTES;
use crate::remnant::Remnant;
use crate::splice::splice;
use crate::{Error, Files, Hash, Runtime, SegmentRef, chunk, segment};

/// Ends only if what the others make of our copy is right, if one of those two is right but for a
/// flipped bit that all share, or if pieces of the copies make up the chunk.
pub(super) async fn mend<E: Runtime>(
    files: &Files<E>,
    searches: &Arc<Semaphore>,
    own: &CorruptCopy,
    hash: Hash,
) -> Result<Bytes, Error> {
    let mut others = own.others.subscribe();
    let mut mending = Repairing {
        files,
        searches,
        own: &own.bytes,
        hash,
        paired: 0,
        votes: BTreeMap::new(),
        searched: HashSet::new(),
    };
    let mut untried = Vec::from_iter(others.borrow_and_update().clone());
    loop {
        let newest_first = async {
            while let Some(copies) = untried.last() {
                if let Some(sound) = mending.with(copies).await? {
                    return Ok(sound);
                }
                untried.pop();
            }
            match mending.undo_flip().await? {
                Some(sound) => Ok(sound),
                None => std::future::pending().await,
            }
        };
        select! {
            found = newest_first => return found,
            changed = others.changed() => changed.expect("`own` holds the sender"),
        }
        untried.extend(others.borrow_and_update().clone());
    }
}

/// Ends only if the copies of a file's list of hashes make up the right one. What our own pages
/// give counts as one more copy.
pub(super) async fn mend_list<E: Runtime>(
    files: &Files<E>,
    searches: &Arc<Semaphore>,
    (own, remnant): (&CorruptCopy, Arc<Remnant<E>>),
    SegmentRef { hash, len, .. }: SegmentRef,
) -> Result<Bytes, Error> {
    let mut others = own.others.subscribe();
    others.wait_for(Option::is_some).await.expect("`own` holds the sender");
    let computed = files.offload(|_| async move { Ok(remnant.computed_list(len).await) }).await?;
    loop {
        let copies = others.borrow_and_update().clone().unwrap_or_default();
        let turn = searches.clone().acquire_owned().await.expect("it is never closed");
        let (stored, computed) = (own.bytes.clone(), computed.clone());
        let search = |_| async move {
            // This goes on if the search is dropped, and the next search must wait for it.
            let _turn = turn;
            let is_right = |list: &[u8]| segment::file_hash(list) == hash;
            let voted = chunk::outvoted(&stored, &copies);
            // With each donor alone, so that a cheat's copy spoils nothing.
            let pairs = [&stored, &computed].into_iter().flat_map(|ours| {
                [&computed, &voted].into_iter().chain(&copies).map(move |other| (ours, other))
            });
            let mut spliced =
                pairs.filter_map(|(ours, other)| splice(ours, slice::from_ref(other), is_right));
            Ok([&computed, &voted]
                .into_iter()
                .find(|it| is_right(it))
                .cloned()
                .or_else(|| spliced.next()))
        };
        if let Some(sound) = files.offload(search).await? {
            return Ok(sound);
        }
        others.changed().await.expect("`own` holds the sender");
    }
}

struct Repairing<'a, E: Runtime> {
    files: &'a Files<E>,
    searches: &'a Arc<Semaphore>,
    own: &'a Bytes,
    hash: Hash,
    /// This many of the copies were spliced with ours in vain.
    paired: usize,
    /// The wrong result of each vote, by its number of copies.
    votes: BTreeMap<usize, Bytes>,
    /// What was searched for a flipped bit in vain.
    searched: HashSet<blake3::Hash>,
}

impl<E: Runtime> Repairing<'_, E> {
    /// It may be dropped at any point.
    async fn with(&mut self, copies: &[Bytes]) -> Result<Option<Bytes>, Error> {
        let (own, voters) = (self.own.clone(), copies.to_vec());
        let vote = |_| async move { Ok(chunk::outvoted(&own, &voters)) };
        let voted = self.files.offload(vote).await?;
        if segment::chunk_hash(&voted) == self.hash {
            return Ok(Some(voted));
        }
        let turn = self.searches.clone().acquire_owned().await;
        let turn = Arc::new(turn.expect("it is never closed"));
        // First with each donor alone, so that a cheat's copy spoils nothing.
        for copy in copies.chunks(1).skip(self.paired) {
            if let Some(sound) = self.splice(copy, turn.clone()).await? {
                return Ok(Some(sound));
            }
            self.paired += 1;
        }
        if let Some(sound) = self.splice(copies, turn.clone()).await? {
            return Ok(Some(sound));
        }
        self.votes.insert(copies.len(), voted);
        Ok(None)
    }

    /// The longest search, so it comes after every splice. It may be dropped at any point.
    async fn undo_flip(&mut self) -> Result<Option<Bytes>, Error> {
        for bytes in
            self.votes.values().rev().flat_map(|voted| [voted, self.own]).collect::<Vec<_>>()
        {
            let name = blake3::hash(bytes);
            if !self.searched.contains(&name) {
                let _turn = self.searches.acquire().await.expect("it is never closed");
                if let Some(sound) = undo_flip(self.files, bytes, self.hash).await? {
                    return Ok(Some(sound));
                }
                self.searched.insert(name);
            }
        }
        Ok(None)
    }

    async fn splice(
        &self,
        copies: &[Bytes],
        turn: Arc<OwnedSemaphorePermit>,
    ) -> Result<Option<Bytes>, Error> {
        let (own, copies, hash) = (self.own.clone(), copies.to_vec(), self.hash);
        let search = |_| async move {
            // This goes on if the search is dropped, and the next search must wait for it.
            let _turn = turn;
            Ok(splice(&own, &copies, |bytes| segment::chunk_hash(bytes) == hash))
        };
        self.files.offload(search).await
    }
}

/// The chunk with this hash, if `rotten` differs from it in one bit. It takes seconds of one core,
/// a page at a time, so that it can be dropped.
async fn undo_flip<E: Runtime>(
    files: &Files<E>,
    rotten: &[u8],
    hash: Hash,
) -> Result<Option<Bytes>, Error> {
    let pages = rotten.chunks(PAGE_BYTES);
    let page_hashes: Vec<Hash> = pages.map(|page| blake3::hash(page).into()).collect();
    for number in 0..page_hashes.len() {
        let (mut bytes, page_hashes) = (rotten.to_vec(), page_hashes.clone());
        let is_right = move |page_hash: blake3::Hash| {
            let mut tried = page_hashes.clone();
            tried[number] = page_hash.into();
            segment::join_pages(&tried) == hash
        };
        let search = |_| async move {
            let page = bytes.chunks_mut(PAGE_BYTES).nth(number).expect("it has a hash");
            Ok(flipped_bit::undo(page, is_right).then(|| bytes.into()))
        };
        if let Some(sound) = files.offload(search).await? {
            return Ok(Some(sound));
        }
    }
    Ok(None)
}

/// Bug 871. Time is simulated, and each step of a search takes at least a millisecond of it.
#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::time::Duration;

    use commonware_runtime::{Clock, Runner, Supervisor, deterministic};
    use tokio::sync::watch;

    use super::*;
    use crate::limits::{CHUNK_BYTES, PAGE_BYTES};

    /// Too short for one search for a flipped bit, which takes a step for each page.
    const MOMENT: Duration = Duration::from_millis((CHUNK_BYTES / PAGE_BYTES) as u64 - 1);

    fn copy(bad_bytes: &[usize]) -> Bytes {
        (0..CHUNK_BYTES).map(|at| if bad_bytes.contains(&at) { !7 } else { 7 }).collect()
    }

    /// Each copy has these bad bytes. The first is ours, and the last comes late.
    fn mends_as_the_last_copy_comes(bad_bytes: &[&[usize]], free_cores: usize) {
        let (sound, mut copies) = (copy(&[]), Vec::from_iter(bad_bytes.iter().copied().map(copy)));
        let (bytes, last) = (copies.remove(0), copies.pop().unwrap());
        let own = CorruptCopy { bytes, others: watch::Sender::new(Some(copies.clone())) };
        copies.push(last);
        deterministic::Runner::default().start(|context| async move {
            let files = Files::open(context.child("files")).await.unwrap();
            let searches = Arc::new(Semaphore::new(free_cores));
            let mut mended = pin!(mend(&files, &searches, &own, segment::chunk_hash(&sound)));
            select! {
                _ = &mut mended => panic!("the last copy was not needed"),
                () = context.sleep(MOMENT) => drop(own.others.send_replace(Some(copies))),
            }
            select! {
                mended = mended => assert!(mended.unwrap() == sound),
                () = context.sleep(MOMENT) => panic!("the last copy waits for a search"),
            }
        });
    }

    #[test]
    fn a_new_copy_does_not_wait_for_the_search_among_the_earlier_ones() {
        mends_as_the_last_copy_comes(&[&[1, 2], &[1, 3], &[1, 4], &[5]], 1);
    }

    #[test]
    fn a_vote_does_not_wait_for_the_search_of_another_chunk() {
        mends_as_the_last_copy_comes(&[&[1], &[1], &[2], &[3], &[4]], 0);
    }

    #[test]
    fn junk_that_comes_late_neither_spoils_nor_delays_the_splice_of_the_earlier_copies() {
        let mut copies = vec![copy(&[1, 2, 3]), copy(&[0, 2, 3]), copy(&[0, 1, 3])];
        let others = watch::Sender::new(Some(copies.clone()));
        let (own, sound) = (CorruptCopy { bytes: copy(&[0, 1, 2]), others }, copy(&[]));
        deterministic::Runner::timed(Duration::from_secs(60)).start(|context| async move {
            let files = Files::open(context.child("files")).await.unwrap();
            let searches = Arc::new(Semaphore::new(1));
            let mut mended = pin!(mend(&files, &searches, &own, segment::chunk_hash(&sound)));
            assert!(futures::poll!(&mut mended).is_pending());
            copies.push(vec![1; sound.len()].into());
            own.others.send_replace(Some(copies));
            select! {
                mended = mended => assert!(mended.unwrap() == sound),
                () = context.sleep(MOMENT) => panic!("the splice waits for a search"),
            }
        });
    }
}
