//! The board as operators and guardians reach it over HTTP.

use harbormint_protocol::{Approval, Eras, Link, Nonce, decode, encode};

use super::{Board, FreshMinutes, LinkReport, Minutes};
use crate::{
    Error, HttpReserve,
    client::forged,
    wire::{Hex, Signed},
};

impl Board for HttpReserve {
    async fn approve(&self, approval: Approval) -> Result<(), Error> {
        self.post(&format!("/mints/{}/approvals", self.federation.id()), &Hex(approval)).await
    }

    async fn remind(&self, eras: Eras) -> Result<(), Error> {
        self.post(&format!("/mints/{}/eras", self.federation.id()), &Hex(eras)).await
    }

    async fn amend(&self, link: Link, report: Option<LinkReport>) -> Result<u64, Error> {
        let query = report.map(|it| format!("?report={}", hex::encode(encode(&it))));
        let query = query.unwrap_or_default();
        self.post(&format!("/mints/{}/amendments{query}", self.federation.id()), &Hex(link)).await
    }

    async fn link(&self, number: u64) -> Result<Option<Link>, Error> {
        let page = format!("/mints/{}/amendments/{number}", self.federation.id());
        self.get_bytes(page).await?.map(|it| decode(&it).map_err(|_| forged())).transpose()
    }

    async fn minutes(&self) -> Result<Minutes, Error> {
        let (mint, nonce) = (self.federation.id(), Nonce(rand::random()));
        let signed: Signed<FreshMinutes> =
            self.get(format!("/mints/{mint}/minutes?nonce={nonce}")).await?;
        // The eras speak for themselves, and may name the key that has signed the rest.
        let eras = &signed.unverified().minutes.eras;
        if eras.successions().count() > self.federation.successors().len()
            && eras.verify(&self.federation)
        {
            self.federation.follow_successors(eras.successors());
        }
        let fits = |said: &FreshMinutes| said.mint == mint && said.nonce == nonce;
        let FreshMinutes { minutes, run, .. } = self.open(signed, fits)?;
        Ok(Minutes { run, ..minutes })
    }
}
