//! Keeping events, and reading them back.
//!
//! A part's folder holds `federation.json`, `opening.bin`, perhaps `amendments.bin`, and numbered
//! `.events` files. Each of
//! those is a *chunk*: whole events in Borsh, each after its time in microseconds. Chunks are
//! independent, so that they can be checked side by side and never need be in memory together.

use std::{
    borrow::Cow,
    fs, io, mem,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc},
    thread,
    time::Duration,
};

use borsh::BorshDeserialize;
use harbormint_protocol::{Chain, Federation, encode};

use super::{Event, Opening};

/// Takes one part's events from any number of threads. Clones add to the same record.
#[derive(Clone)]
pub struct Recorder(Arc<Mutex<Option<Recording>>>);

/// The record of a run: one part, or several merged.
#[derive(Clone)]
pub struct History {
    pub(super) federation: Arc<Federation>,
    pub(super) parts: Vec<Part>,
}

/// Why a record cannot be kept or read.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum RecordError {
    #[error("{}: {}", .0.display(), .1)]
    File(PathBuf, io::Error),
    #[error("{} holds no record", .0.display())]
    Missing(PathBuf),
    #[error("{} already holds a record", .0.display())]
    Occupied(PathBuf),
    #[error("these are not different parts of one run")]
    Unrelated,
    #[error("the record was already finished")]
    Finished,
}

#[derive(Clone)]
pub(super) struct Part {
    pub opening: Opening,
    pub chunks: Vec<Chunk>,
}

#[derive(Clone)]
pub(super) enum Chunk {
    Memory(Arc<Vec<u8>>),
    File { path: PathBuf, size_bytes: u64 },
}

struct Recording {
    federation: Arc<Federation>,
    opening: Opening,
    buffer: Vec<u8>,
    sink: Sink,
}

enum Sink {
    Memory(Vec<Chunk>),
    /// A thread of its own does the writing, so that a slow disk does not show up as latency.
    Folder(PathBuf, mpsc::SyncSender<Vec<u8>>, thread::JoinHandle<Result<Vec<Chunk>, RecordError>>),
}

const CHUNK_BYTES: usize = 4 << 20;
const UNWRITTEN_CHUNKS_MAX: usize = 256;
const FEDERATION_FILE: &str = "federation.json";
const AMENDMENTS_FILE: &str = "amendments.bin";
const OPENING_FILE: &str = "opening.bin";
const CHUNK_EXTENSION: &str = "events";

impl Recorder {
    /// A record that stays in memory. A request and its answer take about 4 KB.
    pub fn in_memory(federation: Arc<Federation>, opening: Opening) -> Self {
        Self::new(federation, opening, Sink::Memory(Vec::new()))
    }

    /// A record that is written to `folder`, which is made if need be.
    pub fn in_folder(
        folder: &Path,
        federation: Arc<Federation>,
        opening: Opening,
    ) -> Result<Self, RecordError> {
        if folder.join(OPENING_FILE).exists() {
            return Err(RecordError::Occupied(folder.into()));
        }
        fs::create_dir_all(folder).map_err(at(folder))?;
        let file = serde_json::to_vec_pretty(&*federation).expect("a federation is plain data");
        write(&folder.join(FEDERATION_FILE), &file)?;
        write(&folder.join(OPENING_FILE), &encode(&opening))?;

        let (sender, chunks) = mpsc::sync_channel(UNWRITTEN_CHUNKS_MAX);
        let (path, folder) = (folder.join(AMENDMENTS_FILE), folder.to_owned());
        let save = move |(number, bytes): (usize, Vec<u8>)| {
            let path = folder.join(format!("{number:06}.{CHUNK_EXTENSION}"));
            write(&path, &bytes).map(|()| Chunk::File { path, size_bytes: bytes.len() as u64 })
        };
        let writer = thread::spawn(move || chunks.into_iter().enumerate().map(save).collect());
        Ok(Self::new(federation, opening, Sink::Folder(path, sender, writer)))
    }

    /// Adds an event, in any order. `time` is on one monotonic clock for the whole part.
    ///
    /// A failure to write is reported by [`Self::finish`], after which events are ignored.
    pub fn record(&self, time: Duration, event: &Event) {
        let bytes = encode(&(time.as_micros() as u64, event));
        if let Some(recording) = &mut *self.lock() {
            recording.buffer.extend_from_slice(&bytes);
            if recording.buffer.len() >= CHUNK_BYTES {
                recording.flush();
            }
        }
    }

    /// Ends the record, for all clones.
    pub fn finish(&self) -> Result<History, RecordError> {
        let mut recording = self.lock().take().ok_or(RecordError::Finished)?;
        recording.flush();
        let Recording { federation, opening, sink, .. } = recording;
        let chunks = match sink {
            Sink::Memory(chunks) => chunks,
            Sink::Folder(amendments, sender, writer) => {
                write(&amendments, &encode(&*federation.amendments()))?;
                drop(sender);
                writer.join().expect("the writer does not panic")?
            }
        };
        Ok(History { federation, parts: vec![Part { opening, chunks }] })
    }

    fn new(federation: Arc<Federation>, opening: Opening, sink: Sink) -> Self {
        let recording = Recording { federation, opening, buffer: Vec::new(), sink };
        Self(Arc::new(Mutex::new(Some(recording))))
    }

    fn lock(&self) -> MutexGuard<'_, Option<Recording>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Recording {
    fn flush(&mut self) {
        let bytes = mem::take(&mut self.buffer);
        match &mut self.sink {
            Sink::Memory(chunks) => chunks.push(Chunk::Memory(Arc::new(bytes))),
            // The writer hangs up only on an error, which it keeps for `finish`.
            Sink::Folder(_, sender, _) => drop(sender.send(bytes)),
        }
    }
}

impl History {
    /// Reads the part in `folder`, or else merges all the parts in the folders below it.
    pub fn open(folder: &Path) -> Result<Self, RecordError> {
        Self::search(folder)?.ok_or_else(|| RecordError::Missing(folder.into()))
    }

    /// Joins the records of different parts of one run.
    pub fn merge(mut self, other: Self) -> Result<Self, RecordError> {
        self.federation.follow(&other.federation.amendments().0);
        self.parts.extend(other.parts);
        self.parts.sort_by_key(|part| part.opening.part);
        let related = |a: &Part, b: &Part| {
            a.opening.part < b.opening.part
                && a.opening == Opening { part: a.opening.part, ..b.opening }
        };
        let sound =
            self.federation.id() == other.federation.id() && self.parts.is_sorted_by(related);
        sound.then_some(self).ok_or(RecordError::Unrelated)
    }

    /// The size of all events.
    pub fn size_bytes(&self) -> u64 {
        self.parts.iter().flat_map(|part| &part.chunks).map(Chunk::size_bytes).sum()
    }

    /// Every event with its time, part by part, as they were recorded. All are loaded at once.
    pub fn events(&self) -> Result<Vec<(Duration, Event)>, RecordError> {
        let mut all = Vec::new();
        for chunk in self.parts.iter().flat_map(|part| &part.chunks) {
            chunk.for_each(|time_us, event| all.push((Duration::from_micros(time_us), event)))?;
        }
        Ok(all)
    }

    fn search(folder: &Path) -> Result<Option<Self>, RecordError> {
        let entries = fs::read_dir(folder).map_err(at(folder))?;
        let paths: io::Result<Vec<_>> = entries.map(|entry| Ok(entry?.path())).collect();
        let mut paths = paths.map_err(at(folder))?;
        paths.sort();
        if folder.join(OPENING_FILE).exists() {
            return Self::load(folder, paths).map(Some);
        }
        let mut merged: Option<Self> = None;
        for below in paths.iter().filter(|path| path.is_dir()) {
            merged = match (merged, Self::search(below)?) {
                (Some(so_far), Some(more)) => Some(so_far.merge(more)?),
                (so_far, more) => so_far.or(more),
            };
        }
        Ok(merged)
    }

    fn load(folder: &Path, mut paths: Vec<PathBuf>) -> Result<Self, RecordError> {
        let federation: Federation =
            read(&folder.join(FEDERATION_FILE), |b| Ok(serde_json::from_slice(b)?))?;
        if folder.join(AMENDMENTS_FILE).exists() {
            federation.follow(&read(&folder.join(AMENDMENTS_FILE), borsh::from_slice::<Chain>)?.0);
        }
        let opening = read(&folder.join(OPENING_FILE), borsh::from_slice)?;
        paths.retain(|path| path.extension().is_some_and(|e| e == CHUNK_EXTENSION));
        let chunk = |path: PathBuf| {
            let size_bytes = fs::metadata(&path).map_err(at(&path))?.len();
            Ok(Chunk::File { path, size_bytes })
        };
        let chunks = paths.into_iter().map(chunk).collect::<Result<_, RecordError>>()?;
        Ok(Self { federation: Arc::new(federation), parts: vec![Part { opening, chunks }] })
    }
}

impl Chunk {
    /// Hands over each event with its time in microseconds.
    pub(super) fn for_each(&self, mut take: impl FnMut(u64, Event)) -> Result<(), RecordError> {
        let (bytes, path) = match self {
            Self::Memory(bytes) => (Cow::from(bytes.as_slice()), Path::new("memory")),
            Self::File { path, .. } => (fs::read(path).map_err(at(path))?.into(), path.as_path()),
        };
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let (time_us, event) = BorshDeserialize::deserialize(&mut rest).map_err(at(path))?;
            take(time_us, event);
        }
        Ok(())
    }

    fn size_bytes(&self) -> u64 {
        match self {
            Self::Memory(bytes) => bytes.len() as u64,
            Self::File { size_bytes, .. } => *size_bytes,
        }
    }
}

fn read<T>(path: &Path, parse: impl FnOnce(&[u8]) -> io::Result<T>) -> Result<T, RecordError> {
    fs::read(path).and_then(|bytes| parse(&bytes)).map_err(at(path))
}

fn write(path: &Path, bytes: &[u8]) -> Result<(), RecordError> {
    fs::write(path, bytes).map_err(at(path))
}

fn at(path: &Path) -> impl FnOnce(io::Error) -> RecordError {
    move |error| RecordError::File(path.into(), error)
}
