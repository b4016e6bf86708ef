//! Tells a data folder from a copy of it, by an [`Anchor`] that the folder's files name.

use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_runtime::{Spawner, Storage};
use harbormint_anchor::Anchor;

use crate::{Error, Folder, Partition, Register};

/// The anchor lies by itself, so that a program that copies the folder seldom sees it vanish.
const FOLDER: &str = "anchor";
/// The runtime's lock, as seen from there.
const NEIGHBOUR: &str = "../.hold";

/// A data folder's anchor, and a note `T` that is replaced with it.
pub struct Anchoring<T> {
    folder: Folder,
    register: Register<(Identity, T)>,
}

/// What a copy of the folder does not have.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
enum Identity {
    Anchor(Anchor),
    Simulated(u64),
    /// The folder has had no anchor yet.
    Unanchored,
    /// The folder has come without its record.
    Lost,
}

/// What the anchor says of a data folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin<T> {
    /// It has never had one, and was first opened with this note.
    Unanchored(T),
    /// These very files were anchored, with this note.
    Original(T),
    /// Other files were, or nobody can tell any more.
    Copy,
}

impl<T: Clone + BorshSerialize + BorshDeserialize> Anchoring<T> {
    /// Reads what the folder says of its anchor. If it is opened for the first time, it keeps `note`.
    pub async fn open(disk: &impl Storage, folder: &Folder, note: T) -> Result<Self, Error> {
        let quarantine = folder.quarantine();
        let mut register = Register::open(disk, &quarantine, Partition::STATE, "anchor").await?;
        // A backup may leave out any subfolder. One without this partition counts as a lost disk.
        let mut has_record =
            Register::<()>::open(disk, &quarantine, Partition::STANDING, "recorded").await?;
        if matches!(register.get(), Ok(None)) {
            let is_first = has_record.get() == Ok(None);
            let identity = if is_first { Identity::Unanchored } else { Identity::Lost };
            register.set(disk, (identity, note)).await?;
        }
        if has_record.get() != Ok(Some(&())) {
            has_record.set(disk, ()).await?;
        }
        Ok(Self { folder: folder.clone(), register })
    }

    /// Whether the folder is the one that was last anchored.
    pub fn origin(&self) -> Result<Origin<T>, Error> {
        let Ok(Some((identity, note))) = self.register.get() else { return Ok(Origin::Copy) };
        let is_original = match (identity, self.folder.path()) {
            (Identity::Unanchored, _) => return Ok(Origin::Unanchored(note.clone())),
            (Identity::Anchor(anchor), Some(root)) => {
                anchor.is_in(&root.join(FOLDER)).map_err(|it| Error::unreadable(FOLDER, it))?
            }
            _ => *identity == Identity::Simulated(self.folder.simulated_id),
        };
        Ok(if is_original { Origin::Original(note.clone()) } else { Origin::Copy })
    }

    /// Once this returns the folder is the original, and no earlier backup passes for it, also if
    /// that is written over it in place. It must not be cancelled.
    pub async fn renew(&mut self, disk: &(impl Storage + Spawner), note: T) -> Result<(), Error> {
        let Some(root) = self.folder.path().map(ToOwned::to_owned) else {
            let identity = Identity::Simulated(self.folder.simulated_id);
            return self.register.set(disk, (identity, note)).await;
        };
        let place = root.join(FOLDER);
        let create = move || {
            let place = root.join(FOLDER);
            if !place.exists() {
                fs::create_dir(&place)?;
                fs::File::open(root)?.sync_all()?;
            }
            Anchor::create(&place, NEIGHBOUR)
        };
        let anchor = blocking(disk, create).await?;
        self.register.set(disk, (Identity::Anchor(anchor.clone()), note)).await?;
        blocking(disk, move || anchor.remove_others(&place)).await
    }
}

async fn blocking<T: Send + 'static>(
    context: &impl Spawner,
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T, Error> {
    let done = context.child("anchor").shared(true).spawn(|_| async { work() }).await;
    done.map_err(|it| Error::failed(FOLDER, it))?.map_err(|it| Error::failed(FOLDER, it))
}
