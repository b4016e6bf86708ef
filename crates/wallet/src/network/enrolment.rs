//! Telling the reserve where a member wants to be paid. Only a reserve over HTTP has members.

use futures::future::BoxFuture;
use harbormint_crypto::ed25519::SigningKey;
use harbormint_reserve::{self as reserve, BankAccount, Enrolled, HttpReserve};

use super::Network;
use crate::{Error, Miss};

/// How a reserve of this kind is asked.
pub(super) type Enrol<R> = for<'a> fn(
    &'a R,
    &'a SigningKey,
    Option<BankAccount>,
) -> BoxFuture<'a, Result<Enrolled, reserve::Error>>;

const OVER_HTTP: Enrol<HttpReserve> = |at, member, payee| Box::pin(at.enrol(member, payee));

impl<M> Network<M, HttpReserve> {
    /// Lets the operations that work with any reserve [enrol again](Self::enrol_again).
    pub(super) fn with_members(self) -> Self {
        Self { enrol: Some(OVER_HTTP), ..self }
    }

    pub(crate) async fn recall_cash(&self, member: &SigningKey) -> Result<(), Error> {
        let ask = |at| async move {
            HttpReserve::recall_cash(at, member).await.map_err(Miss::of_reserve)
        };
        self.reserve.ask(self.timeout, ask).await
    }

    pub(crate) async fn enrol(
        &self,
        member: &SigningKey,
        payee: Option<&BankAccount>,
    ) -> Result<Enrolled, Error> {
        self.enrol_by(OVER_HTTP, member, payee).await
    }
}

impl<M, R> Network<M, R> {
    pub(crate) async fn enrol_again(
        &self,
        member: &SigningKey,
        payee: Option<&BankAccount>,
    ) -> Result<(), Error> {
        let Some(enrol) = self.enrol else { return Ok(()) };
        self.enrol_by(enrol, member, payee).await.map(drop)
    }

    async fn enrol_by(
        &self,
        enrol: Enrol<R>,
        member: &SigningKey,
        payee: Option<&BankAccount>,
    ) -> Result<Enrolled, Error> {
        let ask =
            |at| async move { enrol(at, member, payee.cloned()).await.map_err(Miss::of_reserve) };
        self.reserve.ask(self.timeout, ask).await
    }
}
