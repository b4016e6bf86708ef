//! Asking the mint and the reserve. Only answers that verify get past this file.

use std::{sync::Arc, time::Duration};

use harbormint_client::{Answer, Mint};
use harbormint_protocol::{
    Address, Amount, Certificate, Deposit, Federation, Nonce, Note, Receipt, Request, Serial,
    limits::READ_ITEMS_MAX,
};
use harbormint_reserve::{self as reserve, Accounts, Refusal, Reserve, SignedTransfer, Transfer};

use crate::{Error, Miss, Party, Routes};

/// A wallet's ways to the mint and the reserve. It needs a Tokio runtime.
///
/// Promise 7: a route that lies, stalls or claims a rejection only costs time.
pub struct Network<M, R> {
    federation: Arc<Federation>,
    mint: Routes<M>,
    reserve: Routes<R>,
    /// How long each question is asked for before the wallet gives up for now.
    pub timeout: Duration,
}

impl<M: Mint, R: Accounts + Reserve> Network<M, R> {
    /// `routes` to the mint are tried in the order given.
    pub fn new(federation: Arc<Federation>, routes: Vec<M>, reserve: R, timeout: Duration) -> Self {
        let (mint, reserve) =
            (Routes::new(Party::Mint, routes), Routes::new(Party::Reserve, vec![reserve]));
        Self { federation, mint, reserve, timeout }
    }

    /// What an account at the reserve holds.
    pub async fn reserve_balance(&self, Address(account): Address) -> Result<Amount, Error> {
        self.reserve.ask(self.timeout, |at| async move { Ok(at.balance(account).await?) }).await
    }

    pub(crate) fn routes(&self) -> &[M] {
        self.mint.all()
    }

    /// The transfer's final verdict: `None` if it is made.
    pub(crate) async fn transfer(&self, signed: SignedTransfer) -> Result<Option<Refusal>, Error> {
        let verdict = self.reserve.ask(self.timeout, |at| async move {
            match at.transfer(signed).await {
                Ok(_) => Ok(None),
                Err(reserve::Error::Refused(refusal)) => Ok(Some(refusal)),
                Err(unsettled) => Err(unsettled.into()),
            }
        });
        verdict.await
    }

    /// Returns once the reserve has made the payout.
    pub(crate) async fn deliver(&self, receipt: &Receipt) -> Result<(), Error> {
        let paid = self.reserve.ask(self.timeout, |at| async move {
            let paid = at.endorse(vec![receipt.clone()]).await?;
            paid.first().map(drop).ok_or_else(|| Miss::new("it has not paid yet"))
        });
        paid.await
    }

    pub(crate) async fn attest(&self, transfer: &Transfer) -> Result<Certificate<Deposit>, Error> {
        let id = transfer.id(&self.federation.charter().reserve.identity);
        let attested = self.mint.ask(self.timeout, |mint| async move {
            let attested = mint.attest_deposit(id).await?;
            let genuine = attested.fact.transfer == id && attested.verify(&self.federation);
            genuine.then_some(attested).ok_or_else(forged)
        });
        attested.await
    }

    pub(crate) async fn submit(&self, request: &Request) -> Result<Answer, Error> {
        let (summary, request) = (&request.summary(), &Arc::new(request.clone()));
        let answer = self.mint.ask_counting(self.timeout, |mint, attempt| async move {
            let answer = mint.submit_as(request.clone(), attempt).await?;
            let genuine = answer.verify(&self.federation, summary, &mut rand::rng());
            genuine.then_some(answer).ok_or_else(forged)
        });
        answer.await
    }

    /// Whether each note is spent.
    pub(crate) async fn check(&self, serials: &[Serial]) -> Result<Vec<bool>, Error> {
        let mut spent = Vec::new();
        for part in serials.chunks(READ_ITEMS_MAX) {
            spent.extend(self.mint.ask(self.timeout, |mint| self.read(mint, part)).await?);
        }
        Ok(spent)
    }

    /// [`Self::check`] for the inputs of a refused request, of which one at least is spent.
    pub(crate) async fn which_are_spent(&self, inputs: &[Note]) -> Result<Vec<bool>, Error> {
        if inputs.is_empty() {
            return Ok(Vec::new());
        }
        let serials = &inputs.iter().map(|note| note.serial).collect::<Vec<_>>();
        let spent = self.mint.ask(self.timeout, |mint| async move {
            // A refusal takes only f+1 guardians, so a read may come from others that are behind.
            let spent = Some(self.read(mint, serials).await?).filter(|spent| spent.contains(&true));
            spent.ok_or_else(|| Miss::new("some guardians are behind"))
        });
        spent.await
    }

    async fn read(&self, mint: &M, serials: &[Serial]) -> Result<Vec<bool>, Miss> {
        let nonce = Nonce(rand::random());
        let readings = mint.check(nonce, serials.to_vec()).await?;
        readings.spent(&self.federation, nonce, serials).ok_or_else(forged)
    }
}

fn forged() -> Miss {
    Miss::new("an answer did not verify")
}
