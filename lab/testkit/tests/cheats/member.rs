//! A member who hands its requests to each guardian in turn, cheats too, and checks every answer.

use std::{sync::Arc, time::Duration};

use commonware_runtime::{Clock, Supervisor};
use harbormint_client::{Answer, Error, Mint, Quorum, Route};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{
    Amount, Denomination, GuardianId, Nonce, OutputSecret, OwnedNote, Request, Tag, Terms,
    TransferId,
};
use harbormint_reserve::{Accounts, Transfer};
use harbormint_reserve_server::LocalReserve;
use harbormint_testkit::simulator::runtime::Context;
use rand::RngExt;

/// It always holds this many notes, each worth 1.
const NOTES: u64 = 2;

pub struct Member {
    context: Context,
    client: Quorum,
    reserve: LocalReserve,
    pub notes: Vec<OwnedNote>,
    pub next_guardian: u8,
}

impl Member {
    pub fn new(context: Context, client: Quorum, reserve: LocalReserve, next_guardian: u8) -> Self {
        Self { context, client, reserve, notes: Vec::new(), next_guardian }
    }

    /// Another member of the same mint, who has no notes yet.
    pub fn newcomer(&self) -> Self {
        Self::new(self.context.child("newcomer"), self.client.clone(), self.reserve.clone(), 0)
    }

    pub async fn deposit(&mut self) {
        let paid_in = self.pay_in().await;
        self.claim(paid_in).await;
    }

    /// Returns the transfer to the mint, and its claim key.
    pub async fn pay_in(&mut self) -> (TransferId, SigningKey) {
        let federation = self.client.federation().clone();
        let (owner, claim) = (self.key(), self.key());
        let (bank, amount) = (federation.charter().reserve.identity, Amount(NOTES));
        let fill = Transfer::faucet(owner.public(), amount, Nonce([0; 32]));
        let pay_in =
            Transfer::deposit(owner.public(), federation.account(), amount, claim.public());
        for transfer in [fill, pay_in] {
            self.reserve.transfer(transfer.sign(&bank, &owner)).await.unwrap();
        }
        (pay_in.id(&bank), claim)
    }

    pub async fn claim(&mut self, (transfer, claim): (TransferId, SigningKey)) {
        let (federation, tag) = (self.client.federation().clone(), self.key());
        let attested = self.client.attest_deposit(transfer).await.unwrap();
        let (terms, secrets) = self.terms(&tag);
        let request = Request::deposit(federation.id(), attested, &claim, terms, &tag);
        self.notes = self.submit(request, secrets, Route::Any).await.unwrap();
    }

    /// Reissues its notes, reads them as spent and fails to spend them again, `rounds` times.
    /// Returns its longest wait.
    pub async fn pay(&mut self, rounds: usize) -> Duration {
        let mut times = vec![self.context.inner().true_time()];
        for _ in 0..rounds {
            let old = self.notes.clone();
            self.notes = self.spend(&old).await.expect("a sound request was refused");
            times.push(self.context.inner().true_time());
            assert_eq!(self.check(&old).await, [true; NOTES as usize]);
            times.push(self.context.inner().true_time());
            assert!(self.spend(&old).await.is_none(), "notes were spent twice");
            times.push(self.context.inner().true_time());
            self.next_guardian = (self.next_guardian + 1) % self.client.federation().n() as u8;
        }
        times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
    }

    pub async fn spend(&mut self, notes: &[OwnedNote]) -> Option<Vec<OwnedNote>> {
        let tag = self.key();
        let (terms, secrets) = self.terms(&tag);
        let request = Request::spend(self.client.federation().id(), notes, terms, &tag);
        self.submit(request, secrets, Route::Exactly(GuardianId(self.next_guardian))).await
    }

    async fn check(&mut self, notes: &[OwnedNote]) -> Vec<bool> {
        let nonce = Nonce(self.context.random());
        let serials: Vec<_> = notes.iter().map(|owned| owned.note.serial).collect();
        let readings = self.persist(|| self.client.check(nonce, serials.clone())).await;
        readings.spent(self.client.federation(), nonce, &serials).unwrap()
    }

    /// The new notes, unless the request is refused.
    async fn submit(
        &mut self,
        request: Request,
        secrets: Vec<OutputSecret>,
        route: Route,
    ) -> Option<Vec<OwnedNote>> {
        let (request, federation) = (Arc::new(request), self.client.federation().clone());
        let answer = self.persist(|| self.client.submit_via(request.clone(), route)).await;
        assert!(answer.verify(&federation, &request.summary(), &mut self.context));
        let Answer::Issued(issued) = answer else { return None };
        let unblind = |(secret, signature): (&OutputSecret, _)| {
            let owned = secret.unblind(request.terms.keyset, signature).unwrap();
            owned.note.verify(&federation).unwrap();
            owned
        };
        Some(secrets.iter().zip(&issued.signatures).map(unblind).collect())
    }

    /// Tries again as a wallet would.
    async fn persist<T, F: Future<Output = Result<T, Error>>>(&self, call: impl Fn() -> F) -> T {
        loop {
            match call().await {
                Ok(answer) => return answer,
                Err(Error::Rejected(rejection)) => panic!("a sound call was rejected: {rejection}"),
                Err(_) => self.context.sleep(Duration::from_millis(500)).await,
            }
        }
    }

    fn terms(&mut self, tag: &SigningKey) -> (Terms, Vec<OutputSecret>) {
        let secret =
            |_| OutputSecret::from_seed(Denomination::new(0).unwrap(), &self.context.random());
        let secrets: Vec<_> = (0..NOTES).map(secret).collect();
        let keyset = self.client.federation().active_keyset().id();
        let outputs = secrets.iter().map(OutputSecret::output).collect();
        (Terms { tag: Tag::of(tag), keyset, outputs, payout: None }, secrets)
    }

    fn key(&mut self) -> SigningKey {
        SigningKey::random(&mut self.context)
    }
}
