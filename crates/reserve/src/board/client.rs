//! The board as operators and guardians reach it over HTTP.

use harbormint_protocol::{Approval, Eras, Link, Nonce};

use super::{Board, FreshMinutes, Minutes};
use crate::{Error, HttpReserve, wire::Hex};

impl Board for HttpReserve {
    async fn approve(&self, approval: Approval) -> Result<(), Error> {
        self.post(&format!("/mints/{}/approvals", self.federation.id()), &Hex(approval)).await
    }

    async fn remind(&self, eras: Eras) -> Result<(), Error> {
        self.post(&format!("/mints/{}/eras", self.federation.id()), &Hex(eras)).await
    }

    async fn amend(&self, link: Link) -> Result<u64, Error> {
        self.post(&format!("/mints/{}/amendments", self.federation.id()), &Hex(link)).await
    }

    async fn minutes(&self) -> Result<Minutes, Error> {
        let (mint, nonce) = (self.federation.id(), Nonce(rand::random()));
        let signed = self.get(format!("/mints/{mint}/minutes?nonce={nonce}")).await?;
        let fits = |said: &FreshMinutes| said.mint == mint && said.nonce == nonce;
        let FreshMinutes { minutes, run, .. } = self.open(signed, fits)?;
        Ok(Minutes { run, ..minutes })
    }
}
