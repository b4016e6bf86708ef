//! Signs of an old disk image that its next tags do not give.

use harbormint_client::Mint;
use harbormint_protocol::{Amount, NoticeId};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Error, Network, Wallet,
    ownership::{NO_NOTICE, OwnershipState},
    store::State,
};

impl Wallet {
    /// Whether another device has paid the whole balance out. At a mint with a fee that takes no tag.
    ///
    /// It changes nothing. At such a mint it names the largest note.
    pub async fn is_emptied_elsewhere(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<bool, Error> {
        if self.fee().0 == Amount::ZERO || self.ownership()?.state != OwnershipState::Sole {
            return Ok(false);
        }
        let largest = self.store.notes(State::Held)?.into_iter().max_by_key(|it| it.denomination);
        let Some(note) = largest else { return Ok(false) };
        Ok(!network.spent_of([note.serial]).await?.is_empty())
    }

    /// The last restore by another device that this one has read of, since its own last search.
    pub fn restore_elsewhere(&self) -> Result<Option<NoticeId>, Error> {
        Ok(self.store.ownership()?.other_device.filter(|it| *it != NO_NOTICE))
    }
}
