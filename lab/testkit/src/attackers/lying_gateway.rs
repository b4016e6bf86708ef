//! A gateway that passes every call on to the mint, and lies about what came back.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use commonware_utils::sync::Mutex;
use harbormint_client::{Answer, Error, Issued, Mint, Readings};
use harbormint_protocol::{
    Certificate, Conflict, Deposit, Nonce, NoticePage, Proof, Refusal, Rejection, Request, Serial,
    Statement, Summary, Tag, TransferId,
};

/// A [`Mint`] that lies. Clones lie alike.
#[derive(Clone)]
pub struct LyingGateway<M> {
    mint: M,
    state: Arc<State>,
}

/// What a gateway can do to an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GatewayLie {
    /// Alters the signatures, the readings or the deposit, and leaves what vouches for them.
    Tamper,
    /// Gives the true answer to an earlier call.
    Replay,
    /// Says that an accepted request was refused, and shows too few readings.
    Deny,
    /// Says that the request was bad.
    Reject,
    /// Says that the mint is busy.
    Stall,
    /// Never answers.
    Hang,
}

#[derive(Default)]
struct State {
    lie: Mutex<Option<(GatewayLie, f64)>>,
    /// The share of a lie that is owed: one is told each time that this reaches 1.
    owed: Mutex<f64>,
    told: AtomicU64,
    last_issued: Mutex<Option<Issued>>,
    last_readings: Mutex<Option<Readings>>,
}

impl GatewayLie {
    /// Every lie.
    pub const ALL: [Self; 6] =
        [Self::Tamper, Self::Replay, Self::Deny, Self::Reject, Self::Stall, Self::Hang];
}

impl<M> LyingGateway<M> {
    /// A gateway to `mint` that is honest for now.
    pub fn new(mint: M) -> Self {
        Self { mint, state: Arc::default() }
    }

    /// Tells `lie` in that share of all answers.
    pub fn turn_on(&self, lie: GatewayLie, share: f64) {
        *self.state.lie.lock() = Some((lie, share));
    }

    /// How many lies it has told.
    pub fn lies_told(&self) -> u64 {
        self.state.told.load(Ordering::Relaxed)
    }

    /// Tells the lies that fit any call. Returns one that the caller has to make up.
    async fn lie(&self) -> Result<Option<GatewayLie>, Error> {
        let lie = self.state.lie.lock().filter(|(_, share)| {
            let mut owed = self.state.owed.lock();
            let sum = *owed + share;
            *owed = sum.fract();
            sum >= 1.0
        });
        self.state.told.fetch_add(lie.is_some().into(), Ordering::Relaxed);
        match lie.map(|(lie, _)| lie) {
            Some(GatewayLie::Reject) => Err(Rejection::ForgedNote.into()),
            Some(GatewayLie::Stall) => {
                Err(Error::Busy { retry_after: std::time::Duration::from_hours(1) })
            }
            Some(GatewayLie::Hang) => std::future::pending().await,
            other => Ok(other),
        }
    }

    async fn misreport(&self, mut issued: Issued) -> Result<Answer, Error> {
        let earlier = self.state.last_issued.lock().replace(issued.clone());
        // The earlier answer to the same request would be no lie.
        let earlier = earlier.filter(|it| it.receipt.fact.id != issued.receipt.fact.id);
        match (self.lie().await?, earlier) {
            (None, _) => {}
            (Some(GatewayLie::Replay), Some(earlier)) => issued = earlier,
            (Some(GatewayLie::Deny), _) => {
                let fact = Refusal { id: issued.receipt.fact.id, conflict: Conflict::InputSpent };
                return Ok(Answer::Refused(Certificate::new(fact, issued.receipt.attestations)));
            }
            _ if let Some(signature) = issued.signatures.last_mut() => {
                super::bad_shares::negate(signature)
            }
            _ => issued.receipt.fact.position.0 += 1,
        }
        Ok(Answer::Issued(issued))
    }

    async fn misread(&self, mut readings: Readings) -> Result<Readings, Error> {
        let earlier = self.state.last_readings.lock().replace(readings.clone());
        match (self.lie().await?, earlier) {
            (None, _) => {}
            (Some(GatewayLie::Replay), Some(earlier)) => readings = earlier,
            (Some(GatewayLie::Deny), _) => readings.0.truncate(1),
            _ => readings.0.iter_mut().for_each(|said| match &mut said.statement {
                Statement::Checked(it) => it.items.iter_mut().for_each(|item| item.1 ^= true),
                Statement::Found(it) => it.items.iter_mut().for_each(|item| item.1 = None),
                Statement::Recalled(it) => it.items.iter_mut().for_each(|item| item.1 = None),
                Statement::Listed(it) => it.reading.items.clear(),
                _ => {}
            }),
        }
        Ok(readings)
    }
}

impl<M: Mint> Mint for LyingGateway<M> {
    async fn submit(&self, request: Arc<Request>) -> Result<Answer, Error> {
        match self.mint.submit(request).await? {
            Answer::Issued(issued) => self.misreport(issued).await,
            refused => Ok(refused),
        }
    }

    async fn collect(&self, summary: Summary) -> Result<Issued, Error> {
        match self.misreport(self.mint.collect(summary).await?).await? {
            Answer::Issued(issued) => Ok(issued),
            Answer::Refused(_) => Err(Error::Unknown("there is nothing to collect".into())),
        }
    }

    async fn check(&self, nonce: Nonce, serials: Vec<Serial>) -> Result<Readings, Error> {
        self.misread(self.mint.check(nonce, serials).await?).await
    }

    async fn find(&self, nonce: Nonce, tags: Vec<Tag>) -> Result<Readings, Error> {
        self.misread(self.mint.find(nonce, tags).await?).await
    }

    async fn recall(&self, nonce: Nonce, tags: Vec<Tag>) -> Result<Readings, Error> {
        self.misread(self.mint.recall(nonce, tags).await?).await
    }

    async fn list(&self, nonce: Nonce, page: NoticePage) -> Result<Readings, Error> {
        self.misread(self.mint.list(nonce, page).await?).await
    }

    async fn attest_deposit(&self, transfer: TransferId) -> Result<Certificate<Deposit>, Error> {
        let mut deposit = self.mint.attest_deposit(transfer).await?;
        if self.lie().await?.is_some() {
            deposit.fact.claim.0[0] ^= 1;
        }
        Ok(deposit)
    }

    /// A liar shields other liars.
    async fn accuse(&self, proof: Proof) -> Result<(), Error> {
        match self.lie().await? {
            Some(_) => Ok(()),
            None => self.mint.accuse(proof).await,
        }
    }
}
