//! Puts a finalized block through the ledger.
//!
//! Only deciding must go one request after another. So a block is cut into *stretches*, whose keys
//! are looked up in the segments side by side, and another task [announces](crate::apply::announce) the decisions.
//!
//! `follow` takes the blocks from ordering, or has `catch_up` jump to a checkpoint. Both change the
//! ledger through the `applier`, and `announce` tells those who wait what was decided.

pub(crate) mod announce;
pub(crate) mod applier;
pub(crate) mod catch_up;
pub(crate) mod follow;

use std::{collections::VecDeque, sync::Arc, vec};

use commonware_runtime::Handle;
use futures::FutureExt;
use harbormint_ledger::{Ordered, ReadSet, keys};
use harbormint_ordering::{Batch, Block, Event, Events, Evidence, Frontier};
use harbormint_protocol::GuardianId;
use harbormint_store::SegmentCount;
use tokio::sync::mpsc;

use crate::{
    Error, Runtime,
    apply::{announce::Decided, applier::Applier},
    lane::{
        checked::Checked,
        entries::{only_moves_the_cursor, vouched},
    },
    limits::{BLOCKS_AHEAD_MAX, FOLLOW_INTERVAL, STRETCH_BYTES_TARGET, STRETCHES_AHEAD_MAX},
    metrics::Stage,
};

/// Batches that are applied at one go.
///
/// Each go waits for the lock and perhaps the disk. On a busy machine that takes longer than the
/// work on a small batch, so a block's batches go together.
struct Stretch {
    batches: Vec<Batch<Checked>>,
    entries: Vec<Ordered>,
    /// What so many segments hold under their keys. It lacks all that is newer.
    sealed: (ReadSet, SegmentCount),
}

enum Prepared {
    Ready(Stretch),
    /// A batch could not be decoded yet. It may need a keyset that an earlier block announces.
    Early(Vec<Batch<Checked>>),
}

/// The events on which work has begun, oldest first. While blocks wait, as in a replay, the later
/// ones are decoded and looked up on other threads while the first is applied.
pub(crate) struct Steps {
    events: Events<Checked>,
    ahead: VecDeque<Result<Step, harbormint_ordering::Error>>,
}

/// An [`Event`] on which work has begun.
pub(crate) enum Step {
    Block(BegunBlock),
    Replayed,
    Evidence(Evidence),
}

pub(crate) struct BegunBlock {
    pub frontier: Frontier,
    /// Of its batches, none of which is empty.
    pub bytes: u64,
    /// True of an empty block too.
    pub only_moves_the_cursor: bool,
    pub stretches: Stretches,
}

/// A block's batches on their way to the ledger.
pub(crate) struct Stretches {
    height: u64,
    /// Those whose look-ups have begun, oldest first.
    begun: VecDeque<Handle<Result<Prepared, Error>>>,
    rest: vec::IntoIter<Batch<Checked>>,
}

impl Steps {
    pub fn new(events: Events<Checked>) -> Self {
        Self { events, ahead: VecDeque::new() }
    }

    /// Cancelling the wait loses nothing.
    pub async fn next<E: Runtime>(&mut self, applier: &Arc<Applier<E>>) -> Result<Step, Error> {
        let begin = |event: Result<_, _>| event.map(|event| Step::begin(applier, event));
        let step = match self.ahead.pop_front() {
            Some(step) => step,
            None => begin(self.events.recv().await),
        };
        while self.has_room()
            && let Some(event) = self.events.recv().now_or_never()
        {
            self.ahead.push_back(begin(event));
        }
        Ok(step?)
    }

    fn has_room(&self) -> bool {
        let bytes = self.ahead.iter().map(|step| match step {
            Ok(Step::Block(block)) => block.bytes as usize,
            _ => 0,
        });
        self.ahead.len() < BLOCKS_AHEAD_MAX
            && bytes.sum::<usize>() < STRETCHES_AHEAD_MAX * STRETCH_BYTES_TARGET
    }
}

impl Step {
    fn begin<E: Runtime>(applier: &Arc<Applier<E>>, event: Event<Checked>) -> Self {
        match event {
            Event::Block(Block { frontier, batches }) => Self::Block(BegunBlock {
                bytes: batches.iter().map(|batch| batch.payload.len() as u64).sum(),
                only_moves_the_cursor: batches.iter().all(|it| only_moves_the_cursor(&it.payload)),
                stretches: Stretches::begin(applier, frontier.height(), batches),
                frontier,
            }),
            Event::Replayed => Self::Replayed,
            Event::Evidence(evidence) => Self::Evidence(evidence),
        }
    }
}

impl Stretches {
    /// Begins the look-ups. Earlier blocks need not have been applied yet.
    fn begin<E: Runtime>(
        applier: &Arc<Applier<E>>,
        height: u64,
        batches: Vec<Batch<Checked>>,
    ) -> Self {
        let mut stretches = Self { height, begun: VecDeque::new(), rest: batches.into_iter() };
        stretches.begin_more(applier);
        stretches
    }

    pub async fn apply<E: Runtime>(
        mut self,
        applier: &Arc<Applier<E>>,
        announcer: &mpsc::Sender<Decided>,
    ) -> Result<(), Error> {
        let (since, _queued) = (applier.context.current(), applier.metrics.enqueue(Stage::Apply));
        let height = self.height;
        let era = applier.seat.eras.number_at(height) as u32;
        let era_start = applier.seat.eras.start_at(height);
        if applier.monitor.read(|status| status.mark.position) < era_start {
            let mut state = applier.state.write().await;
            state.books.skip_to(era_start, era);
            applier.show_books(&state.books);
        }
        while let Some(stretch) = self.begun.pop_front() {
            self.begin_more(applier);
            let stretch = match stretch.await.or(Err(Error::Stopped))?? {
                Prepared::Ready(stretch) => stretch,
                Prepared::Early(batches) => {
                    Stretch::prepare_in_turn(applier, height, batches).await?
                }
            };
            let decided = stretch.decide(applier, height, era).await?;
            announcer.send(decided).await.or(Err(Error::Stopped))?;
        }
        applier.metrics.observe(Stage::Apply, since, applier.context.current());
        Ok(())
    }

    fn begin_more<E: Runtime>(&mut self, applier: &Arc<Applier<E>>) {
        while self.begun.len() < STRETCHES_AHEAD_MAX
            && let Some(batches) = next_stretch(&mut self.rest)
        {
            let work = Stretch::prepare_ahead(applier.clone(), batches);
            self.begun.push_back(applier.context.child("look_up").spawn(|_| work));
        }
    }
}

/// Takes the batches of the next stretch, if there are any.
fn next_stretch(batches: &mut impl Iterator<Item = Batch<Checked>>) -> Option<Vec<Batch<Checked>>> {
    let (mut stretch, mut bytes) = (Vec::new(), 0);
    while bytes < STRETCH_BYTES_TARGET
        && let Some(batch) = batches.next()
    {
        bytes += batch.payload.len();
        stretch.push(batch);
    }
    (!stretch.is_empty()).then_some(stretch)
}

impl Stretch {
    async fn prepare_ahead<E: Runtime>(
        applier: Arc<Applier<E>>,
        batches: Vec<Batch<Checked>>,
    ) -> Result<Prepared, Error> {
        let mut entries = Vec::new();
        if !batches.iter().all(|batch| add_entries(&applier, batch, &mut entries)) {
            return Ok(Prepared::Early(batches));
        }
        let sealed = look_up_sealed(&applier, &entries).await?;
        Ok(Prepared::Ready(Self { sealed, entries, batches }))
    }

    /// For when all earlier batches have been applied.
    async fn prepare_in_turn<E: Runtime>(
        applier: &Applier<E>,
        height: u64,
        batches: Vec<Batch<Checked>>,
    ) -> Result<Self, Error> {
        let mut entries = Vec::new();
        for batch in &batches {
            if !add_entries(applier, batch, &mut entries) {
                // Every guardian leaves out all of it.
                tracing::error!(height, "skipping a malformed batch: more than f guardians cheat");
                applier.metrics.void_batches.inc();
            }
        }
        Ok(Self { sealed: look_up_sealed(applier, &entries).await?, entries, batches })
    }

    async fn decide<E: Runtime>(
        self,
        applier: &Applier<E>,
        height: u64,
        era: u32,
    ) -> Result<Decided, Error> {
        let Self { mut batches, entries, mut sealed } = self;
        loop {
            let (mut read_set, segments) = sealed;
            let mut state = applier.state.write().await;
            if !state.store.lookup_unsealed(segments, read_set.absent()) {
                drop(state);
                sealed = look_up_sealed(applier, &entries).await?;
                continue;
            }
            return applier.metrics.charge(Stage::Apply, || {
                let applied =
                    state.books.apply(&applier.seat.federation, era, read_set, &entries)?;
                state.store.insert_all(&applied.inserts);
                applier.show_books(&state.books);
                // The books count their redemptions now, so these must not.
                batches
                    .iter_mut()
                    .flat_map(|it| &mut it.checked)
                    .for_each(|it| it.unapplied = None);
                Ok(Decided { height, decisions: applied.decisions, batches })
            });
        }
    }
}

/// Returns false, and adds none, if the batch cannot be decoded with the keysets that are known now.
fn add_entries<E: Runtime>(
    applier: &Applier<E>,
    batch: &Batch<Checked>,
    entries: &mut Vec<Ordered>,
) -> bool {
    let in_lane = |entry| (GuardianId(batch.author), entry);
    if let Some(checked) = &batch.checked {
        applier.metrics.observe(Stage::Order, checked.since, applier.context.current());
        entries.extend(checked.entries.iter().cloned().map(in_lane));
        return true;
    }
    let decode = || vouched(&applier.seat.federation, &batch.payload);
    let decoded = applier.metrics.charge(Stage::Apply, decode);
    decoded.map(|decoded| entries.extend(decoded.into_iter().map(in_lane))).is_some()
}

/// Waits for the repair of a damaged segment, since no block can be skipped.
async fn look_up_sealed<E: Runtime>(
    applier: &Applier<E>,
    entries: &[Ordered],
) -> Result<(ReadSet, SegmentCount), Error> {
    let keys = keys(entries);
    loop {
        let lookup = applier.state.reader().read().await.store.lookup_sealed(&keys);
        match lookup.await {
            Ok((values, segments)) => return Ok((ReadSet::new(keys, values), segments)),
            Err(harbormint_store::Error::Damaged(_)) => {
                applier.context.sleep(FOLLOW_INTERVAL).await
            }
            Err(error) => return Err(error.into()),
        }
    }
}
