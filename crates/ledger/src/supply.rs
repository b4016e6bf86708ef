//! What each keyset's notes are worth, and the rule that none is overdrawn.
//!
//! More can be spent than was issued only if a key has leaked, more than f guardians cheat, or the
//! ledger has lost some of its history. Nobody can tell the false notes from the true ones. So the
//! keyset is closed, and pays out no more than it took in.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_protocol::{Amount, Conflict, KeysetId, Refusal, Request, RequestId, Terms};

use crate::RequestStatus;

/// The notes outstanding, by keyset.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Supply {
    /// Wider than an [`Amount`], so that no number of deposits overflows it.
    outstanding: BTreeMap<KeysetId, u128>,
    closed: BTreeSet<KeysetId>,
    /// It is in the checkpoint's trailer.
    #[borsh(skip)]
    pub(crate) inactive: Inactive,
}

/// The keysets that take no outputs because of amendments.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Inactive {
    /// Not yet.
    pub announced: BTreeSet<KeysetId>,
    /// Never again.
    pub retired: BTreeSet<KeysetId>,
}

impl Supply {
    /// What the unspent notes of each keyset are worth.
    pub fn outstanding(&self) -> &BTreeMap<KeysetId, u128> {
        &self.outstanding
    }

    /// The keysets that take no new outputs, for ever.
    pub fn closed(&self) -> &BTreeSet<KeysetId> {
        &self.closed
    }

    /// Adds the rules of retired and closed keysets to what [`ReadSet::judge`](crate::ReadSet::judge) says.
    ///
    /// `status` must be of the same position, or a request that was accepted just before its
    /// keyset closed would be refused. The refusals are final, since such a keyset never opens
    /// and never gains. An open one may yet gain, so to overdraw it is no ground for a refusal.
    pub fn judge(&self, status: RequestStatus, id: RequestId, request: &Request) -> RequestStatus {
        if status != RequestStatus::Open {
            return status;
        }
        let terms = &request.terms;
        // This comes first, since a wallet that is told of a closed keyset cashes out.
        if !terms.outputs.is_empty() && self.inactive.retired.contains(&terms.keyset) {
            return RequestStatus::Refused(Refusal { id, conflict: Conflict::KeysetRetired });
        }
        if self.closed.is_empty() {
            return status;
        }
        if !terms.outputs.is_empty() && self.closed.contains(&terms.keyset) {
            return RequestStatus::Refused(Refusal { id, conflict: Conflict::KeysetClosed });
        }
        if self.overdrawn_by(request).any(|keyset| self.closed.contains(&keyset)) {
            return RequestStatus::Refused(Refusal { id, conflict: Conflict::Overdraft });
        }
        RequestStatus::Open
    }

    /// Whether `terms` ask for notes in a keyset of which too few honest guardians may hold shares.
    pub(crate) fn is_early(&self, terms: &Terms) -> bool {
        !terms.outputs.is_empty() && self.inactive.announced.contains(&terms.keyset)
    }

    pub(crate) fn open_retired(&mut self, keyset: KeysetId, outstanding: Amount) {
        self.outstanding.insert(keyset, outstanding.0.into());
        self.inactive.retired.insert(keyset);
    }

    pub(crate) fn opening(outstanding: impl IntoIterator<Item = (KeysetId, Amount)>) -> Self {
        let widen = |(keyset, amount): (_, Amount)| (keyset, amount.0.into());
        Self { outstanding: outstanding.into_iter().map(widen).collect(), ..Self::default() }
    }

    /// The keysets of which `request` spends more than is outstanding, in order. Its outputs do not count.
    pub(crate) fn overdrawn_by(&self, request: &Request) -> impl Iterator<Item = KeysetId> {
        let notes = request.inputs.notes();
        let after =
            move |last| notes.iter().map(|it| it.keyset).filter(|it| Some(*it) > last).min();
        std::iter::successors(after(None), move |last| after(Some(*last))).filter(move |keyset| {
            let own = notes.iter().filter(|note| note.keyset == *keyset);
            let drawn: u128 = own.map(|note| u128::from(note.denomination.amount().0)).sum();
            drawn > self.outstanding.get(keyset).copied().unwrap_or(0)
        })
    }

    pub(crate) fn close(&mut self, keyset: KeysetId) {
        self.closed.insert(keyset);
    }

    /// `None` if `request` overdraws a keyset.
    pub(crate) fn post(&mut self, request: &Request) -> Option<()> {
        for note in request.inputs.notes() {
            let outstanding = self.outstanding.get_mut(&note.keyset)?;
            *outstanding = outstanding.checked_sub(note.denomination.amount().0.into())?;
        }
        let outstanding = self.outstanding.entry(request.terms.keyset).or_default();
        *outstanding = outstanding.checked_add(request.terms.issued().ok()?.0.into())?;
        Some(())
    }
}
