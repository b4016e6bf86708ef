//! Tells a data folder from a copy of it, by a [`DirectoryId`] that the folder's files name.

use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_runtime::{Spawner, Storage};
use harbormint_anchor::DirectoryId;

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
    DirectoryId(DirectoryId),
    Simulated(u64),
    /// An earlier release has opened the folder, and given it no anchor.
    Unanchored,
    /// The folder has come without its record.
    Lost,
}

impl<T: Clone + BorshSerialize + BorshDeserialize> Anchoring<T> {
    /// Reads what the folder says of its anchor. If it has never had one, it gets one, with `note`.
    pub async fn open(
        disk: &(impl Storage + Spawner),
        folder: &Folder,
        note: T,
    ) -> Result<Self, Error> {
        let quarantine = folder.quarantine();
        let mut register = Register::open(disk, &quarantine, Partition::STATE, "anchor").await?;
        // A backup may leave out any subfolder. One without this partition counts as a lost disk.
        let mut has_record =
            Register::<()>::open(disk, &quarantine, Partition::STANDING, "recorded").await?;
        if matches!(register.get(), Ok(None)) && has_record.get() != Ok(None) {
            register.set(disk, (Identity::Lost, note.clone())).await?;
        }
        let mut anchoring = Self { folder: folder.clone(), register };
        if matches!(anchoring.register.get(), Ok(None | Some((Identity::Unanchored, _)))) {
            anchoring.renew(disk, note).await?;
        }
        if has_record.get() != Ok(Some(&())) {
            has_record.set(disk, ()).await?;
        }
        Ok(anchoring)
    }

    /// The note, if these very files were anchored with it. `None` if other files were, or nobody can tell.
    pub fn note(&self) -> Result<Option<T>, Error> {
        let Ok(Some((identity, note))) = self.register.get() else { return Ok(None) };
        let is_original = match (identity, self.folder.path()) {
            (Identity::DirectoryId(anchor), Some(root)) => {
                anchor.is_in(&root.join(FOLDER)).map_err(|it| Error::unreadable(FOLDER, it))?
            }
            _ => *identity == Identity::Simulated(self.folder.simulated_id),
        };
        Ok(is_original.then(|| note.clone()))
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
            DirectoryId::create(&place, NEIGHBOUR)
        };
        let anchor = blocking(disk, create).await?;
        self.register.set(disk, (Identity::DirectoryId(anchor.clone()), note)).await?;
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
