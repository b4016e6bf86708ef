//! The keeper's calls. Only the keeper has the reserve's own key.

use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::Nonce;
use harbormint_transport::http::tls;
use reqwest::{Method, RequestBuilder};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Adjustment, Error, KeepersWord, SingleCopy, Status,
    client::{forged, send, unreachable},
    wire::{Signed, Statement, Verdict},
};

/// The keeper's client for the reserve at `url`.
#[derive(Clone, Copy)]
pub struct Keeper<'a> {
    /// Where the reserve serves HTTP.
    pub url: &'a str,
    /// The reserve's own key.
    pub identity: &'a SigningKey,
}

impl Keeper<'_> {
    /// How the reserve stands now. `None` if the one that answers has another key.
    pub async fn status(self) -> Result<Option<Status>, Error> {
        let nonce = Nonce(rand::random());
        let signed: Signed<Status> =
            send(self.call(Method::GET, &format!("/status?nonce={nonce}"))?).await?;
        Ok(signed.open(&self.identity.public()).filter(|it| it.nonce == nonce))
    }

    /// Has the reserve make an adjustment.
    ///
    /// `Ok` and [`Error::Refused`] are final. After any other error, send the same adjustment again.
    pub async fn adjust(self, adjustment: Adjustment) -> Result<(), Error> {
        self.enter("/adjustments", adjustment).await
    }

    /// [`Self::adjust`] for an entry that the reserve has made before, and lost with its folder.
    ///
    /// A debit that its account cannot cover is kept, and made as soon as it can be. Until then it
    /// is [undecided](crate::Rejection::Undecided).
    pub async fn replay(self, adjustment: Adjustment) -> Result<(), Error> {
        self.enter("/adjustments/replayed", adjustment).await
    }

    /// Lets the reserve answer without its guardians, until it stops or they pin its journal again.
    ///
    /// Returns its status afterwards, which tells whether it has taken the word.
    pub async fn go_alone(self) -> Result<Status, Error> {
        self.give_word("/alone", |word| word).await
    }

    /// [`Self::go_alone`], even if the reserve cannot write its spare log.
    pub async fn go_alone_with_a_single_copy(self) -> Result<Status, Error> {
        self.give_word("/alone/single-copy", SingleCopy).await
    }

    /// Signs and posts `order`, and returns the reserve's signed answer if it `is_to_this` order.
    pub async fn ask<A: Statement + DeserializeOwned>(
        self,
        path: &str,
        order: impl Statement + Serialize,
        is_to_this: impl FnOnce(&A) -> bool,
    ) -> Result<A, Error> {
        let call = self.call(Method::POST, path)?.json(&Signed::new(self.identity, order));
        let signed: Signed<A> = send(call).await?;
        signed.open(&self.identity.public()).filter(is_to_this).ok_or_else(forged)
    }

    async fn give_word<W: Statement + Serialize>(
        self,
        path: &str,
        kind: fn(KeepersWord) -> W,
    ) -> Result<Status, Error> {
        let Status { run, length, .. } = self.status().await?.ok_or_else(forged)?;
        let word = Signed::new(self.identity, kind(KeepersWord { run, length }));
        send::<()>(self.call(Method::POST, path)?.json(&word)).await?;
        self.status().await?.ok_or_else(forged)
    }

    async fn enter(self, path: &str, adjustment: Adjustment) -> Result<(), Error> {
        let id = adjustment.id(&self.identity.public());
        let verdict = self.ask(path, adjustment, |it: &Verdict| it.transfer == id).await?;
        verdict.refusal.map_or(Ok(()), |refusal| Err(refusal.into()))
    }

    fn call(self, method: Method, path: &str) -> Result<RequestBuilder, Error> {
        let http = tls::client_for([self.url]).build().map_err(unreachable)?;
        Ok(http.request(method, format!("{}{path}", self.url.trim_end_matches('/'))))
    }
}
