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
}

/// What the anchor says of a data folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin<T> {
    /// It has never had one.
    Unanchored,
    /// These very files were anchored, with this note.
    Original(T),
    /// Other files were, or nobody can tell any more.
    Copy,
}

impl<T: Clone + BorshSerialize + BorshDeserialize> Anchoring<T> {
    /// Reads what the folder says of its anchor.
    pub async fn open(disk: &impl Storage, folder: &Folder) -> Result<Self, Error> {
        let quarantine = folder.quarantine();
        let register = Register::open(disk, &quarantine, Partition::STATE, "anchor").await?;
        Ok(Self { folder: folder.clone(), register })
    }

    /// Whether the folder is the one that was last anchored.
    pub fn origin(&self) -> Result<Origin<T>, Error> {
        let Ok(saved) = self.register.get() else { return Ok(Origin::Copy) };
        let Some((identity, note)) = saved else { return Ok(Origin::Unanchored) };
        let is_original = match (identity, self.folder.path()) {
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
