//! A federation's keysets: those of its file, and then those that amendments announce.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
};

use crate::{
    Denomination, FederationError, Keyset, KeysetId, KeysetSpec, NoteFee, roster::RosterIndex,
};

/// Oldest first. It only grows, so readers take no lock and may keep their references.
#[derive(Clone, Default)]
pub(crate) struct Keysets {
    made: boxcar::Vec<Entry>,
    /// The same keys with other share keys, for each roster that has added or removed a guardian.
    reshared: boxcar::Vec<(KeysetId, Entry)>,
}

#[derive(Clone)]
struct Entry {
    keyset: Arc<Keyset>,
    /// Its share keys are for the rosters that this one has sized.
    sized_by: RosterIndex,
    /// Set if a signed restart has lost the amendment that announced it.
    lost: OnceLock<()>,
}

impl Keysets {
    pub fn iter(&self) -> impl Iterator<Item = &Keyset> {
        self.entries().filter(|it| it.lost.get().is_none()).map(|it| &*it.keyset)
    }

    pub fn once_known(&self, id: KeysetId) -> Option<&Keyset> {
        self.entries().map(|it| &*it.keyset).find(|keyset| keyset.id() == id)
    }

    /// From now on only [`Self::once_known`] finds it, unless it is added again.
    pub fn lose(&self, id: KeysetId) {
        self.entries().filter(|it| it.keyset.id() == id).for_each(|it| _ = it.lost.set(()));
    }

    pub fn get(&self, id: KeysetId) -> Option<&Keyset> {
        self.iter().find(|keyset| keyset.id() == id)
    }

    /// The keyset of `spec` for `n` guardians, if it could be added.
    pub fn check(
        &self,
        spec: &KeysetSpec,
        fee: NoteFee,
        n: usize,
    ) -> Result<Keyset, FederationError> {
        let keyset = Keyset::decode(spec, fee, n).ok_or(FederationError::Keyset)?;
        let mut seen = BTreeSet::new();
        let is_new =
            |it: &Keyset| Denomination::all().all(|d| seen.insert(it.mint_key(d).encode()));
        let are_distinct = self.iter().chain([&keyset]).all(is_new);
        let is_distinct = are_distinct && self.get(keyset.id()).is_none();
        is_distinct.then_some(keyset).ok_or(FederationError::RepeatedKey)
    }

    /// Only one thread may add at a time.
    pub fn add(
        &self,
        spec: &KeysetSpec,
        fee: NoteFee,
        (sized_by, n): (RosterIndex, usize),
    ) -> Result<(), FederationError> {
        let keyset = Arc::new(self.check(spec, fee, n)?);
        self.made.push(Entry { keyset, sized_by, lost: OnceLock::new() });
        Ok(())
    }

    /// Takes the share keys of `spec` for the keyset `id`, if it is well formed.
    pub fn reshare(&self, id: KeysetId, spec: &KeysetSpec, (sized_by, n): (RosterIndex, usize)) {
        if self.shared(id, sized_by).is_none_or(|it| it.id() != spec.id())
            && let Some(keyset) = Keyset::decode(spec, NoteFee::default(), n)
        {
            let keyset = Arc::new(keyset);
            self.reshared.push((id, Entry { keyset, sized_by, lost: OnceLock::new() }));
        }
    }

    /// The share keys of the keyset `id`, for the rosters that this one has sized.
    pub fn shared(&self, id: KeysetId, sized_by: RosterIndex) -> Option<&Keyset> {
        let reshared = self.reshared.iter().map(|(_, (id, entry))| (*id, entry));
        let all = self.entries().map(|it| (it.keyset.id(), it)).chain(reshared);
        let fitting = all.filter(|(of, it)| (*of, it.sized_by) == (id, sized_by));
        fitting.last().map(|(_, it)| &*it.keyset)
    }

    fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.made.iter().map(|(_, entry)| entry)
    }
}
