//! Following the mint's amendments, and keeping them.

use harbormint_protocol::WindDown;

use crate::{
    Error, Status, Wallet,
    operations::{rotation::is_lost, void_notes::has_void},
    store::State,
};

/// How far back a wallet looks for its furthest receipt.
const RECENT_OPERATIONS: u32 = 16;

impl Wallet {
    /// Keeps the amendments that [`Network::follow_amendments`](crate::Network::follow_amendments) has found.
    /// If a signed restart has lost a keyset, its notes leave the balance.
    ///
    /// A network that is made afterwards from [`Self::gateways`] has the new ones.
    pub fn keep_amendments(&self) -> Result<(), Error> {
        self.hold_furthest_receipt();
        if !self.federation.supersedes(&self.store.amendments()?) {
            return Ok(());
        }
        self.store.transact(|| {
            self.drop_void_notes()?;
            if !self.awaits_lost_keyset()? {
                self.store.set_amendments(&self.federation.followed())?;
            }
            Ok(())
        })
    }

    /// Keeps the wallet from dropping a seating that its recent receipts need, until those are written off.
    pub(crate) fn hold_furthest_receipt(&self) {
        if self.federation.roster_number() == 0 {
            return;
        }
        // Whoever needs a damaged operation reports it.
        let recent = self.store.history(RECENT_OPERATIONS).unwrap_or_default();
        let receipts = recent.into_iter().flat_map(|it| it.receipts);
        if let Some(furthest) = receipts.max_by_key(|it| it.fact.position) {
            self.federation.hold_receipt(furthest.into());
        }
    }

    /// A later process could not tell a lost keyset from one that it has not heard of. So the links stay
    /// in the files until no operation has a request or a note in it.
    fn awaits_lost_keyset(&self) -> Result<bool, Error> {
        let mut notes = Vec::new();
        for state in [State::Pending, State::Received, State::Locked] {
            notes.extend(self.store.notes(state)?);
        }
        let mut sent = Vec::new();
        for operation in self.store.operations(Status::Pending)? {
            for receipt in &operation.receipts {
                sent.extend(self.store.unpaid_request(receipt.fact.id)?);
            }
            sent.extend(operation.in_flight);
        }
        let mut requests = sent.iter().map(|it| &it.request);
        let federation = &self.federation;
        Ok(has_void(federation, &notes)
            || requests.any(|it| {
                is_lost(federation, it.terms.keyset) || has_void(federation, it.inputs.notes())
            }))
    }

    /// The URLs of the gateways that its invite named, as amended since.
    ///
    /// If none is left it keeps the invite's, since with none it would show itself to the guardians.
    pub fn gateways(&self) -> Vec<String> {
        let amended = self.federation.amendments().gateways(&self.invite_gateways);
        if amended.is_empty() { self.invite_gateways.clone() } else { amended }
    }

    /// The operators' notice, if the mint is winding down.
    pub fn wind_down(&self) -> Option<WindDown> {
        self.federation.amendments().wind_down().cloned()
    }
}
