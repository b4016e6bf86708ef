//! Hands committed blocks to the guardian, at the guardian's pace.
//!
//! A block stays in memory from its commit on if there is room, and is otherwise read back from the log.
//! Each kind has its own room, or later blocks could leave none for the one that is due.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use commonware_runtime::Blob;
use futures::{StreamExt, future::try_join_all, stream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};

use super::archive::Archive;
use crate::{
    Batch, Block, Error, Event, Evidence, Frontier,
    batch::weight,
    handle::Undelivered,
    limits::EVENTS_MAX,
    log::{Location, Log, Reader},
};

pub(super) struct Delivery<C> {
    jobs: mpsc::Sender<Job<C>>,
    /// The last block that has left `jobs`.
    delivered: watch::Receiver<u64>,
    /// The last block that the guardian has jumped over.
    skipped_height: u64,
    /// The last block put in `jobs`, or jumped over.
    queued_height: u64,
    /// The last block that an earlier boot can have delivered, until we have said `Replayed`.
    replay_height: Option<u64>,
    /// Batches by height, which save reading the log and keep the validator's work.
    in_memory: BTreeMap<u64, (Vec<Batch<C>>, OwnedSemaphorePermit)>,
    in_memory_room: Arc<Semaphore>,
    /// Bounded, since each kind is reported once for each guardian.
    evidence: VecDeque<Evidence>,
}

enum Job<C> {
    Send(Undelivered<C>),
    Read(Frontier, Vec<Location>),
}

impl<C: Send + 'static> Delivery<C> {
    /// Also returns the task that fills `events`, which ends when the log cannot be read.
    pub fn new<B: Blob>(
        height: u64,
        replay_height: u64,
        room_bytes: usize,
        reader: Reader<B>,
        events: mpsc::Sender<Undelivered<C>>,
    ) -> (Self, impl Future<Output = Result<(), Error>> + use<B, C>) {
        let (jobs, queued) = mpsc::channel(EVENTS_MAX);
        let (publish, delivered) = watch::channel(height);
        let delivery = Self {
            jobs,
            delivered,
            skipped_height: height,
            queued_height: height,
            replay_height: Some(replay_height),
            in_memory: BTreeMap::new(),
            in_memory_room: Arc::new(Semaphore::new(room_bytes)),
            evidence: VecDeque::new(),
        };
        (delivery, run(queued, reader, room_bytes, events, publish))
    }

    /// The last block that the guardian has been given, or has jumped over.
    pub fn height(&self) -> u64 {
        self.skipped_height.max(*self.delivered.borrow())
    }

    /// Waits until an event has been handed over.
    pub async fn progress(&mut self) {
        if self.delivered.changed().await.is_err() {
            std::future::pending().await
        }
    }

    pub fn remember(&mut self, height: u64, batches: Vec<Batch<C>>) {
        let weight: usize = batches.iter().map(|batch| weight(&batch.payload)).sum();
        if let Ok(room) = self.in_memory_room.clone().try_acquire_many_owned(weight as u32) {
            self.in_memory.insert(height, (batches, room));
        }
    }

    pub fn report(&mut self, evidence: Evidence) {
        self.evidence.push_back(evidence);
    }

    /// Leaves out the blocks up to `height`.
    pub fn skip_to(&mut self, height: u64) {
        self.skipped_height = self.skipped_height.max(height);
        if height > self.queued_height {
            self.queued_height = height;
            self.in_memory.retain(|kept, _| *kept > height);
        }
    }

    /// Queues as much as there is room for.
    pub fn pump(&mut self, archive: &Archive, log: &Log) {
        while self.jobs.capacity() > 0
            && let Some(job) = self.next_job(archive, log)
        {
            // If the task has failed, its handle says why.
            let _ = self.jobs.try_send(job);
        }
    }

    fn next_job(&mut self, archive: &Archive, log: &Log) -> Option<Job<C>> {
        if self.replay_height.take_if(|height| *height <= self.queued_height).is_some() {
            return Some(Job::Send((Event::Replayed, None)));
        }
        if let Some(evidence) = self.evidence.pop_front() {
            return Some(Job::Send((Event::Evidence(evidence), None)));
        }
        // The guardian signs what it is given, so it must be given the same after a power cut.
        let block = archive.at(self.queued_height + 1).filter(|it| log.is_synced(it.location))?;
        self.queued_height += 1;
        let frontier = block.commit.cut.frontier();
        Some(match self.in_memory.remove(&frontier.height) {
            Some((batches, room)) => {
                Job::Send((Event::Block(Block { frontier, batches }), Some(room)))
            }
            None => {
                Job::Read(frontier, block.commit.batches.iter().map(|it| it.location).collect())
            }
        })
    }
}

async fn run<C>(
    mut jobs: mpsc::Receiver<Job<C>>,
    reader: Reader<impl Blob>,
    room_bytes: usize,
    events: mpsc::Sender<Undelivered<C>>,
    delivered: watch::Sender<u64>,
) -> Result<(), Error> {
    let read_room = Arc::new(Semaphore::new(room_bytes));
    let carry_out = |job| {
        let (read_room, reader) = (read_room.clone(), reader.clone());
        async move {
            match job {
                Job::Send(event) => Ok::<_, Error>(Some(event)),
                Job::Read(frontier, locations) => {
                    let bytes: usize = locations.iter().map(|it| it.length as usize).sum();
                    let room = read_room.acquire_many_owned(bytes.min(room_bytes) as u32).await;
                    Ok(read(&reader, frontier, &locations).await?.map(|event| (event, room.ok())))
                }
            }
        }
    };
    // A replay would otherwise wait for the disk once for each block. Room is granted oldest first.
    let mut done = stream::poll_fn(|cx| jobs.poll_recv(cx)).map(carry_out).buffered(EVENTS_MAX);
    while let Some(event) = done.next().await {
        let event = event?;
        let height = match &event {
            Some((Event::Block(block), _)) => block.frontier.height,
            _ => *delivered.borrow(),
        };
        if let Some(event) = event {
            events.send(event).await.map_err(|_| Error::Stopped)?;
        }
        delivered.send_replace(height);
    }
    Ok(())
}

/// `None` if the block was pruned meanwhile, which means that the guardian has no use for it.
async fn read<C>(
    reader: &Reader<impl Blob>,
    frontier: Frontier,
    locations: &[Location],
) -> Result<Option<Event<C>>, Error> {
    let mut batches = Vec::new();
    for batch in try_join_all(locations.iter().map(|location| reader.batch(*location))).await? {
        let Some(batch) = batch else { return Ok(None) };
        if !batch.payload.is_empty() {
            let author = batch.signed.header.author;
            batches.push(Batch { author, payload: batch.payload, checked: None });
        }
    }
    Ok(Some(Event::Block(Block { frontier, batches })))
}
