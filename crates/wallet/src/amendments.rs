//! Following the mint's amendments, and keeping them.

use harbormint_protocol::WindDown;

use crate::{Error, Status, Wallet, keysets::is_lost};

impl Wallet {
    /// Keeps the amendments that [`Network::follow_amendments`](crate::Network::follow_amendments) has found.
    ///
    /// A network that is made afterwards from [`Self::gateways`] has the new ones.
    pub fn keep_amendments(&self) -> Result<(), Error> {
        if self.federation.supersedes(&self.store.amendments()?) && !self.awaits_lost_keyset()? {
            self.store.set_amendments(&self.federation.amendments())?;
        }
        Ok(())
    }

    /// A later process could not tell a lost keyset from one that it has not heard of. So the links stay
    /// in the files until each request in it has been made anew.
    fn awaits_lost_keyset(&self) -> Result<bool, Error> {
        let pending = self.store.operations(Status::Pending)?;
        let mut sent = pending.iter().flat_map(|operation| &operation.in_flight);
        Ok(sent.any(|it| is_lost(&self.federation, it.request.terms.keyset)))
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
