//! The root of a cheque whose memo does not give it to the shop, as those of release 0.5 do not.
//!
//! A shop files it as a mark before it cashes that cheque. Its words can then collect the money, and tell
//! whether that is swept, as they can for any other cheque.

use base64::{Engine, prelude::BASE64_STANDARD};
use harbormint_client::Mint;
use harbormint_protocol::{Amount, Payee, Root};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Error, Mark, Network, Tender, Wallet,
    operations::search::{Past, RebuiltLock},
};

impl Wallet {
    /// Sees to it that the ledger has the root of a cheque that [hides it](Tender::hides_root).
    ///
    /// With `false` or an error, [mark its sweep](Self::mark_swept) instead. A mark costs a fee, so a cheque
    /// that is spent or is for old keys gets none.
    pub async fn mark_root(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        tender: &Tender,
    ) -> Result<bool, Error> {
        let Some(cheque) = tender.cheque().filter(|it| self.root_in(&it.payee, it.memo).is_none())
        else {
            return Ok(false);
        };
        let (key, mark) = (key_of(&cheque.payee), mark_of(&cheque.root));
        let serials = cheque.notes.iter().map(|(note, _)| note.serial);
        let (marks, spent) =
            tokio::try_join!(self.marks(network, &key), network.spent_of(Vec::from_iter(serials)))?;
        let may_pay = spent.is_empty() && cheque.keyset == self.federation.active_keyset().id();
        Ok(marks.contains(&mark)
            || may_pay && self.add_mark(network, (&key, marks.len() as u32), &mark).await?)
    }

    /// The root of the cheque for `payee` that the ledger has accepted, if a mark has it.
    pub(crate) async fn marked_root(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        payee: Payee,
        accepted: &Past,
    ) -> Result<Option<Root>, Error> {
        for root in self.marks(network, &key_of(&payee)).await?.iter().filter_map(root_of) {
            if RebuiltLock::from_root(&self.federation, accepted, payee, &root).await.is_some() {
                return Ok(Some(root));
            }
        }
        Ok(None)
    }
}

fn key_of(payee: &Payee) -> String {
    format!("root {}", BASE64_STANDARD.encode(payee.tag().0))
}

/// The amount holds its first 8 bytes, and the text the other 24.
fn mark_of(root: &Root) -> Mark {
    let amount = Amount(u64::from_le_bytes(std::array::from_fn(|at| root.0[at])));
    Mark { amount, text: BASE64_STANDARD.encode(&root.0[8..]) }
}

fn root_of(Mark { amount, text }: &Mark) -> Option<Root> {
    let bytes = [&amount.0.to_le_bytes()[..], &BASE64_STANDARD.decode(text).ok()?].concat();
    bytes.try_into().ok().map(Root)
}
