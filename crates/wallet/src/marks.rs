//! Knowing after a restore which requests were paid offline.
//!
//! Such a payer makes no request at the mint. So its token carries a mark, which the payee files among
//! the restore notices as it claims the token. A token that is not claimed comes back with the restore.

use harbormint_client::Mint;
use harbormint_protocol::{NoticeMac, PaymentRequest, Position};
use harbormint_reserve::{Accounts, Reserve};

use crate::{Error, Kind, Network, Operation, Status, Wallet};

impl Wallet {
    /// The mark for the token of the payment with this number. A shop refuses a second token itself.
    pub(crate) fn mark_of(&self, number: u64) -> Result<Option<NoticeMac>, Error> {
        let request = self.request_of(number)?.filter(|it| it.terms().deliver_to.is_none());
        Ok(request.map(|request| self.keys.mark(request.digest())))
    }

    /// Keeps every mark of these words that was filed up to the position `since`.
    pub(crate) async fn find_marks(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        since: Position,
    ) -> Result<(), Error> {
        let is_mark = |_, mac| self.keys.may_own(mac);
        let (found, ..) = network.notices((0, since), false, is_mark).await?;
        self.keep_marks(found.iter().map(|(_, notice)| notice.mac))
    }

    pub(crate) fn keep_marks(
        &self,
        mut marks: impl Iterator<Item = NoticeMac>,
    ) -> Result<(), Error> {
        self.store.transact(|| Ok(marks.try_for_each(|mark| self.store.add_listed_mark(mark))?))
    }

    /// Adds to the history the payment of `request` that another device has made, if its mark is listed.
    pub(crate) fn recall_payment(
        &self,
        request: &PaymentRequest,
    ) -> Result<Option<Operation>, Error> {
        if !self.store.is_listed_mark(self.keys.mark(request.digest()))? {
            return Ok(None);
        }
        self.store.transact(|| {
            let mut payment = self.store.add_operation(Kind::Send, request.terms().amount)?;
            payment.lost = payment.amount;
            self.store.answer(payment.number, Some(request))?;
            self.end(&mut payment, Status::Spent)?;
            Ok(Some(payment))
        })
    }
}
