//! What each keyset's notes are worth, and the rule that none is overdrawn.
//!
//! More can be spent than was issued only if a key has leaked, more than f guardians cheat, or the
//! ledger has lost some of its history. Nobody can tell the false notes from the true ones. So the
//! keyset is closed, and pays out no more than it took in.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_protocol::{Amount, Conflict, KeysetId, Refusal, Request, RequestId};

use crate::RequestStatus;

/// The notes outstanding, by keyset.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Supply {
    /// Wider than an [`Amount`], so that no number of deposits overflows it.
    outstanding: BTreeMap<KeysetId, u128>,
    closed: BTreeSet<KeysetId>,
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

    /// Adds the rules of closed keysets to what [`ReadSet::judge`](crate::ReadSet::judge) says.
    ///
    /// `status` must be of the same position, or a request that was accepted just before its
    /// keyset closed would be refused. Both refusals are final, since a closed keyset never opens
    /// and never gains. An open one may yet gain, so to overdraw it is no ground for a refusal.
    pub fn judge(&self, status: RequestStatus, id: RequestId, request: &Request) -> RequestStatus {
        if status != RequestStatus::Open || self.closed.is_empty() {
            return status;
        }
        let terms = &request.terms;
        if !terms.outputs.is_empty() && self.closed.contains(&terms.keyset) {
            return RequestStatus::Refused(Refusal { id, conflict: Conflict::KeysetClosed });
        }
        if self.overdrawn_by(request).any(|keyset| self.closed.contains(&keyset)) {
            return RequestStatus::Refused(Refusal { id, conflict: Conflict::Overdraft });
        }
        RequestStatus::Open
    }

    pub(crate) fn opening(keyset: KeysetId, outstanding: Amount) -> Self {
        Self { outstanding: [(keyset, outstanding.0.into())].into(), closed: BTreeSet::new() }
    }

    /// The keysets of which `request` spends more than is outstanding. Its outputs do not count.
    pub(crate) fn overdrawn_by(&self, request: &Request) -> impl Iterator<Item = KeysetId> {
        let mut drawn = BTreeMap::<_, u128>::new();
        for note in request.inputs.notes() {
            *drawn.entry(note.keyset).or_default() += u128::from(note.denomination.amount().0);
        }
        drawn.into_iter().filter_map(|(keyset, drawn)| {
            (drawn > self.outstanding.get(&keyset).copied().unwrap_or(0)).then_some(keyset)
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
