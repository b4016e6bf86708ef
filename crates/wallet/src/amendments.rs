//! Following the mint's amendments, and keeping them.

use harbormint_protocol::WindDown;

use crate::{Error, Wallet};

impl Wallet {
    /// Keeps the amendments that [`Network::follow_amendments`](crate::Network::follow_amendments) has found.
    ///
    /// A network that is made afterwards from [`Self::gateways`] has the new ones.
    pub fn keep_amendments(&self) -> Result<(), Error> {
        if self.federation.supersedes(&self.store.amendments()?) {
            self.store.set_amendments(&self.federation.amendments())?;
        }
        Ok(())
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
