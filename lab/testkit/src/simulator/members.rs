//! Members, who share one purse and use the production client. All money starts as a deposit.

use std::{pin::pin, sync::Arc, time::Duration};

use commonware_runtime::{Clock, Supervisor};
use commonware_utils::sync::Mutex;
use futures::future::{join_all, select};
use harbormint_client::{Answer, Config, Direction, Error, Issued, Mint, Quorum, Route};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{
    Account, Amount, Denomination, Federation, GuardianId, Inputs, Nonce, OutputSecret, OwnedNote,
    Payout, Rejection, Request, Serial, Tag, Terms, TransferId, encode,
};
use harbormint_reserve::Transfer;
use harbormint_reserve_server::LocalReserve;
use rand::{RngExt, seq::IndexedRandom};
use tracing::{debug, info};

use super::{
    Log,
    keeper::{Funding, pay_in},
    runtime::Context,
    scenario::pick,
};
use crate::history::Event;

/// Something that a member does.
#[derive(Clone, Copy, Debug)]
pub(super) enum Action {
    /// A deposit that gives the other actions their first notes.
    Endow,
    Deposit,
    /// Two requests claim one deposit.
    DepositTwice,
    Reissue,
    Redeem,
    /// Different requests for one note go to different guardians at once.
    Race,
    /// Two requests with different notes have one tag.
    ShareTag,
    Replay,
    Retry,
    Collect,
    Read,
    Forge,
}

/// What all members know.
pub(super) struct Members {
    log: Log,
    federation: Arc<Federation>,
    reserve: LocalReserve,
    /// Whether it goes back to a backup in this run.
    reserve_may_forget: bool,
    clients: Vec<Quorum>,
    purse: Mutex<Purse>,
}

#[derive(Default)]
struct Purse {
    notes: Vec<OwnedNote>,
    spent: Vec<OwnedNote>,
    ended: Vec<(Arc<Request>, bool)>,
    credited: Vec<Funding>,
}

/// A request, and the secrets that turn its answer into notes.
struct Draft {
    request: Arc<Request>,
    secrets: Vec<OutputSecret>,
}

/// One action under way.
pub(super) struct Member {
    pub context: Context,
    pub members: Arc<Members>,
}

const PAUSE_BEFORE_RETRY: Duration = Duration::from_millis(500);

const RESEND_INTERVAL: Duration = Duration::from_secs(8);

impl Action {
    pub const MIX: [Self; 16] = [
        Self::Deposit,
        Self::DepositTwice,
        Self::Reissue,
        Self::Reissue,
        Self::Reissue,
        Self::Redeem,
        Self::Redeem,
        Self::Race,
        Self::Race,
        Self::ShareTag,
        Self::Replay,
        Self::Retry,
        Self::Collect,
        Self::Read,
        Self::Read,
        Self::Forge,
    ];
}

impl Members {
    /// Starts a client on each of `machines`.
    pub fn new(
        machines: &[Context],
        federation: Arc<Federation>,
        reserve: LocalReserve,
        reserve_may_forget: bool,
        log: Log,
    ) -> Arc<Self> {
        let client = |context: &Context| {
            let log = log.clone();
            // Right after a change of size, a frame may be put down to a neighbour. Its signature counts.
            let roster = federation.clone();
            let tap = move |seat: GuardianId, direction, frame: &[u8]| {
                let number = roster.join_numbers().get(seat.index()).copied();
                let guardian = number.map_or(seat, |it| GuardianId(it as u8));
                log.record(match direction {
                    Direction::Sent => Event::FrameSent(guardian, frame.into()),
                    Direction::Received => Event::FrameReceived(guardian, frame.into()),
                });
            };
            let config = Config { tap: Some(Arc::new(tap)), ..Config::new(federation.clone()) };
            Quorum::start(context.child("client"), config)
        };
        let clients = machines.iter().map(client).collect();
        Arc::new(Self {
            clients,
            log,
            federation,
            reserve,
            reserve_may_forget,
            purse: Mutex::default(),
        })
    }

    /// The deposits that members know to be credited.
    pub fn credited(&self) -> Vec<Funding> {
        self.purse.lock().credited.clone()
    }

    /// Records the proofs that the clients have made.
    pub fn record_proofs(&self) {
        let convictions = self.clients.iter().flat_map(Quorum::convictions);
        convictions.for_each(|conviction| self.log.record(Event::Proof(conviction.proof.into())));
    }
}

impl Member {
    /// Runs `action` to its end, however long that takes. Without the notes for it, deposits.
    pub async fn run(mut self, action: Action) {
        let done = match action {
            Action::Endow => self.deposit(Amount(32), 1).await,
            Action::Deposit => None,
            Action::DepositTwice => self.deposit(Amount(2), 2).await,
            Action::Reissue => self.reissue(false).await,
            Action::Redeem => self.reissue(true).await,
            Action::Race => self.race().await,
            Action::ShareTag => self.share_tag().await,
            Action::Replay => self.replay().await,
            Action::Retry => self.repeat(false).await,
            Action::Collect => self.repeat(true).await,
            Action::Read => self.read().await,
            Action::Forge => self.forge().await,
        };
        if done.is_none() {
            self.deposit(Amount(4), 1).await;
        }
        info!("action: {:?}", done.map_or(Action::Deposit, |()| action));
    }

    async fn deposit(&mut self, amount: Amount, claims: usize) -> Option<()> {
        let members = self.members.clone();
        let (owner, claim) = (self.key(), self.key());
        // It pays for itself, and for as many notes as there would be without a fee.
        let amount = Amount(amount.0 + (amount.0 + 1) * self.fee());
        let bank = members.federation.charter().reserve.identity;
        let fill = Transfer::faucet(owner.public(), amount, Nonce([0; 32]));
        let deposit =
            Transfer::deposit(owner.public(), members.federation.account(), amount, claim.public());
        let funding = [fill, deposit].map(|transfer| transfer.sign(&bank, &owner));
        pay_in(&members.reserve, &funding).await;
        // A wallet that is kept waiting sends its transfer again, which a restored reserve may lack.
        let clock = self.context.child("resend");
        let resend = async {
            loop {
                clock.sleep(RESEND_INTERVAL).await;
                pay_in(&members.reserve, &funding).await;
            }
        };
        select(pin!(self.claim(deposit.id(&bank), &claim, claims)), pin!(resend)).await;
        members.purse.lock().credited.push(funding);
        Some(())
    }

    /// Has a deposit attested, and sends so many requests for it at once.
    async fn claim(&mut self, transfer: TransferId, claim: &SigningKey, claims: usize) {
        let (members, client) = (self.members.clone(), self.client());
        let attest = || async {
            client.attest_deposit(transfer).await.map_err(|error| match error {
                Error::Rejected(Rejection::NoSuchDeposit) if members.reserve_may_forget => {
                    Error::Paused
                }
                other => other,
            })
        };
        let attested = self.persist(attest).await;
        let amount = attested.fact.amount;
        // All may be refused, if their keyset is retired meanwhile.
        loop {
            let mut drafts = Vec::new();
            for _ in 0..claims {
                let tag = self.key();
                let (terms, secrets) = self.terms(&tag, amount.0 - self.fee(), None);
                let request =
                    Request::deposit(members.federation.id(), attested.clone(), claim, terms, &tag);
                drafts.push(Draft { request: Arc::new(request), secrets });
            }
            if self.submit_all(drafts).await.contains(&true) {
                return;
            }
        }
    }

    async fn reissue(&mut self, is_redemption: bool) -> Option<()> {
        let mut notes = vec![self.take_note()?];
        if self.context.random_bool(0.3) {
            notes.extend(self.take_note());
        }
        let account = Account(self.key().public().0);
        let (tag, payout) =
            (self.key(), is_redemption.then_some(Payout { account, amount: Amount(1) }));
        let draft = self.draft(&notes, &tag, payout);
        self.spend(vec![(draft, notes)]).await;
        Some(())
    }

    async fn race(&mut self) -> Option<()> {
        let contested = self.take_note()?;
        let mut contenders = Vec::new();
        for number in 0..self.context.random_range(2..=3) {
            // A loser must keep its other note.
            let other = if number == 0 { self.take_note() } else { None };
            let (notes, tag): (Vec<_>, _) =
                (other.into_iter().chain([contested.clone()]).collect(), self.key());
            contenders.push((self.draft(&notes, &tag, None), notes));
        }
        self.spend(contenders).await;
        Some(())
    }

    async fn share_tag(&mut self) -> Option<()> {
        let (notes, tag) = ([Some(self.take_note()?), self.take_note()], self.key());
        let contender = |note| (self.draft(std::slice::from_ref(&note), &tag, None), vec![note]);
        let contenders = notes.into_iter().flatten().map(contender).collect();
        self.spend(contenders).await;
        Some(())
    }

    async fn replay(&mut self) -> Option<()> {
        let note = self.members.purse.lock().spent.choose(&mut self.context)?.clone();
        let tag = self.key();
        let draft = self.draft(&[note], &tag, None);
        self.submit_all(vec![draft]).await;
        Some(())
    }

    /// Asks again about a request that has ended, by sending it or by collecting its shares.
    async fn repeat(&mut self, by_summary: bool) -> Option<()> {
        let (request, is_accepted) =
            self.members.purse.lock().ended.choose(&mut self.context)?.clone();
        let client = self.client();
        if by_summary && is_accepted {
            self.record(&Answer::Issued(self.persist(|| client.collect(request.summary())).await));
        } else {
            self.record(&self.persist(|| client.submit(request.clone())).await);
        }
        Some(())
    }

    /// Reads the notes and tags that were touched last, where a stale answer would show.
    async fn read(&mut self) -> Option<()> {
        let (members, client) = (self.members.clone(), self.client());
        let (mut serials, mut tags): (Vec<_>, Vec<_>) = {
            let purse = members.purse.lock();
            let notes = purse.spent.iter().rev().take(3).chain(purse.notes.last());
            let tags = purse.ended.iter().rev().take(3).map(|(request, _)| request.terms.tag);
            (notes.map(|owned| owned.note.serial).collect(), tags.collect())
        };
        let unused = self.key();
        serials.push(Serial::of(&unused));
        tags.push(Tag::of(&unused));

        let (nonce, asked_us) =
            (Nonce(self.context.random()), members.log.now().as_micros() as u64);
        let (believed, readings) = if self.context.random_bool(0.7) {
            let readings = self.persist(|| client.check(nonce, serials.clone())).await;
            let spent = members
                .federation
                .under_each_roster()
                .find_map(|it| readings.spent(&it, nonce, &serials))
                .expect("it is settled");
            (serials.into_iter().zip(spent).collect(), readings)
        } else {
            (Vec::new(), self.persist(|| client.find(nonce, tags.clone())).await)
        };
        members.log.record(Event::Read { asked_us, believed, answers: readings.0 });
        Some(())
    }

    /// Sends a note with another's signature, or a request with its witnesses swapped.
    async fn forge(&mut self) -> Option<()> {
        let mut note = self.members.purse.lock().notes.last()?.clone();
        let (is_forged, tag) = (self.context.random(), self.key());
        if is_forged {
            note.key = self.key();
            note.note.serial = Serial::of(&note.key);
        }
        let mut request = Request::clone(&self.draft(&[note], &tag, None).request);
        if !is_forged {
            request.witnesses.reverse();
        }
        self.members.log.record(Event::Sent { bytes: encode(&request), suspect: true });
        if let Ok(answer) = self.client().submit(Arc::new(request)).await {
            self.record(&answer);
        }
        Some(())
    }

    /// Sends all at once, puts back the notes that no winner spent, and may read them at once.
    async fn spend(&mut self, contenders: Vec<(Draft, Vec<OwnedNote>)>) {
        let (drafts, inputs): (Vec<_>, Vec<_>) = contenders.into_iter().unzip();
        let mut inputs: Vec<_> = self.submit_all(drafts).await.into_iter().zip(inputs).collect();
        inputs.sort_by_key(|(has_won, _)| !has_won);
        {
            let purse = &mut *self.members.purse.lock();
            for (has_won, notes) in inputs {
                // A race has no winner if its keyset is retired, and each loser then has the same note.
                let is_free = |owned: &OwnedNote| {
                    purse.spent.iter().chain(&purse.notes).all(|it| it.note != owned.note)
                };
                let notes: Vec<_> = notes.into_iter().filter(is_free).collect();
                if has_won { &mut purse.spent } else { &mut purse.notes }.extend(notes);
            }
        }
        if self.context.random() {
            self.read().await;
        }
    }

    /// Returns which were accepted, once their notes are in the purse.
    async fn submit_all(&mut self, drafts: Vec<Draft>) -> Vec<bool> {
        let first = self.context.random_range(0..self.members.federation.n());
        let clients: Vec<_> = drafts.iter().map(|_| self.client()).collect();
        let (member, is_race) = (&*self, drafts.len() > 1);
        let submit = |((draft, client), number): ((Draft, Quorum), usize)| async move {
            let guardian = || GuardianId((number % member.members.federation.n()) as u8);
            let route = || if is_race { Route::Exactly(guardian()) } else { Route::Any };
            member
                .members
                .log
                .record(Event::Sent { bytes: encode(&draft.request), suspect: false });
            let answer = member
                .persist(|| async {
                    client
                        .submit_via(member.attested_anew(&client, &draft.request).await?, route())
                        .await
                })
                .await;
            member.record(&answer);
            member.keep(draft, &answer)
        };
        join_all(drafts.into_iter().zip(clients).zip(first..).map(submit)).await
    }

    /// `request`, with the present roster's word for its deposit.
    async fn attested_anew(
        &self,
        client: &Quorum,
        request: &Arc<Request>,
    ) -> Result<Arc<Request>, Error> {
        match &request.inputs {
            Inputs::Deposit(old)
                if self.members.federation.roster_number() > 0
                    && !old.verify(&self.members.federation) =>
            {
                let inputs = Inputs::Deposit(client.attest_deposit(old.fact.transfer).await?);
                Ok(Arc::new(Request { inputs, ..Request::clone(request) }))
            }
            _ => Ok(request.clone()),
        }
    }

    fn keep(&self, Draft { request, secrets }: Draft, answer: &Answer) -> bool {
        let (mut purse, keyset) = (self.members.purse.lock(), request.terms.keyset);
        let is_accepted = matches!(answer, Answer::Issued(_));
        if let Answer::Issued(Issued { signatures, .. }) = answer {
            let unblinded =
                secrets.iter().zip(signatures).filter_map(|(s, point)| s.unblind(keyset, point));
            purse.notes.extend(unblinded);
        }
        purse.ended.push((request, is_accepted));
        is_accepted
    }

    /// Tries until there is an answer. Nothing that comes here deserves to be rejected.
    async fn persist<T, F: Future<Output = Result<T, Error>>>(&self, call: impl Fn() -> F) -> T {
        loop {
            match call().await {
                Ok(answer) => return answer,
                // Guardians that are behind may not know the keyset yet.
                Err(Error::Rejected(Rejection::UnknownKeyset))
                    if !self.members.federation.amendments().0.is_empty() => {}
                // The roster may have changed.
                Err(Error::Rejected(Rejection::UnattestedDeposit))
                    if self.members.federation.roster_number() > 0 => {}
                Err(Error::Rejected(rejection)) => panic!("a sound call was rejected: {rejection}"),
                Err(error) => debug!(%error, "a member tries again"),
            }
            self.context.sleep(PAUSE_BEFORE_RETRY).await;
        }
    }

    fn record(&self, answer: &Answer) {
        self.members.log.record(answer.into());
    }

    fn draft(&mut self, notes: &[OwnedNote], tag: &SigningKey, payout: Option<Payout>) -> Draft {
        let worth: u64 = notes.iter().map(|owned| owned.note.denomination.amount().0).sum();
        // A note that is too small to buy another goes back to the reserve.
        let dust = Payout { account: Account(tag.public().0), amount: Amount(worth) };
        let payout = payout.or((worth <= self.fee()).then_some(dust));
        let (terms, secrets) = self.terms(tag, worth - payout.map_or(0, |p| p.amount.0), payout);
        let request = Request::spend(self.members.federation.id(), notes, terms, tag);
        Draft { request: Arc::new(request), secrets }
    }

    /// Spends `worth` on notes of 1 and 2. Each further denomination would cost a pairing.
    fn terms(
        &mut self,
        tag: &SigningKey,
        mut worth: u64,
        payout: Option<Payout>,
    ) -> (Terms, Vec<OutputSecret>) {
        let (mut secrets, fee) = (Vec::new(), self.fee());
        while worth > fee {
            let exponent = u8::from(worth > 1 + fee && self.context.random_bool(0.7));
            let denomination = Denomination::new(exponent).expect("it is small");
            secrets.push(OutputSecret::from_seed(denomination, &self.context.random()));
            worth -= denomination.amount().0 + fee;
        }
        let (keyset, outputs) = (
            self.members.federation.active_keyset().id(),
            secrets.iter().map(OutputSecret::output),
        );
        (Terms { tag: Tag::of(tag), keyset, outputs: outputs.collect(), payout }, secrets)
    }

    fn fee(&self) -> u64 {
        self.members.federation.charter().note_fee.0.0
    }

    fn take_note(&mut self) -> Option<OwnedNote> {
        let notes = &mut self.members.purse.lock().notes;
        (!notes.is_empty()).then(|| notes.swap_remove(self.context.random_range(0..notes.len())))
    }

    fn client(&mut self) -> Quorum {
        pick(&mut self.context, &self.members.clients)
    }

    fn key(&mut self) -> SigningKey {
        SigningKey::random(&mut self.context)
    }
}
