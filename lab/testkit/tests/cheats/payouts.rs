//! Neither a guardian nor a client can use up the room for unpaid payouts.

use std::{
    cmp::Reverse,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use commonware_p2p::{Recipients, Sender};
use commonware_runtime::Clock;
use futures::future::join_all;
use harbormint_client::{Answer, Config, Error as ClientError, Mint, Quorum, Route};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_guardian::Phase;
use harbormint_ordering::{
    Header, LaneName, SignedBatch,
    wire::{Bulk, Spares},
};
use harbormint_protocol::{
    Acceptance, Account, Amount, Approval, Bulletin, Denomination, Digest, Entry, Eras, Excerpt,
    Fact, GuardianId, LedgerHead, Link, Nonce, Note, OpenBulletin, OutputSecret, OwnedNote, Paid,
    Payout, Position, Receipt, Request, RequestId, ReserveCursor, Serial, Tag, Terms, encode,
};
use harbormint_reserve::{
    Accounts, Board, Error, LinkReport, Minutes, RecordedTip, RecordedTips, Reserve, Subject,
    TipKeeper, Transfer, limits::ENDORSEMENTS_PER_GUARDIAN_MAX,
};
use harbormint_reserve_server::LocalReserve;
use harbormint_testkit::simulator::runtime::Context;
use harbormint_transport::keys;

use crate::world::{World, behind_proxy, simulate_one_epoch};

const CHEAT: u8 = 3;
const CHEATS_ACCOUNT: Account = Account([3; 32]);
const MEMBERS_ACCOUNT: Account = Account([4; 32]);

/// A reserve that answers at once, unless it is down or far away.
#[derive(Clone)]
pub struct SwitchedReserve {
    pub local: LocalReserve,
    pub is_down: Arc<AtomicBool>,
    /// It shows no rows, as if it had lost them.
    pub hides_rows: Arc<AtomicBool>,
    /// With this clock, a row takes so long to arrive.
    pub slow_rows: Arc<OnceLock<(Context, Duration)>>,
    /// With this clock, a delivery takes 4 s, and 25 ms more for each payout.
    slow_link: Arc<OnceLock<Context>>,
    /// A delivery of more payouts than this is hung up on.
    payouts_max: Arc<OnceLock<usize>>,
}

#[test]
fn a_cheat_fills_only_its_own_room_and_every_accepted_redemption_is_paid() {
    simulate_one_epoch(4, async |world| {
        let reserve = world.setups[0].reserve.clone();
        back(world, Denomination::new(14).unwrap()).await;
        reserve.is_down.store(true, Relaxed);
        flood_lane(world, 26, 400);
        world.sleep(Duration::from_secs(7)).await;

        let honest = redemption(world, MEMBERS_ACCOUNT);
        let answer = world.client.submit_via(honest, Route::Any).await;
        assert!(matches!(answer, Ok(Answer::Issued(_))), "{answer:?}");
        assert_eq!(world.status(0).unpaid, 2_857 + 1);
        world.pay_promptly(1).await;

        reserve.is_down.store(false, Relaxed);
        world.sleep(Duration::from_secs(2)).await;
        assert_eq!(reserve.local.balance(MEMBERS_ACCOUNT).await, Ok(Amount(1)));
        assert_eq!(reserve.local.balance(CHEATS_ACCOUNT).await, Ok(Amount(2_857)));
        assert_eq!((world.status(0).unpaid, world.status(0).redeemed), (0, 2_858));
    });
}

#[test]
fn a_client_brings_ten_thousand_and_is_then_told_that_payouts_wait() {
    simulate_one_epoch(4, async |world| {
        back(world, Denomination::new(14).unwrap()).await;
        world.setups[0].reserve.is_down.store(true, Relaxed);
        let requests: Vec<_> = (0..10_010).map(|_| redemption(world, MEMBERS_ACCOUNT)).collect();
        let is_accepted = async |request: &Arc<Request>, route| loop {
            match world.client.submit_via(request.clone(), route).await {
                Ok(Answer::Issued(_)) => break true,
                Err(ClientError::PayoutsBacklogged) => break false,
                Err(ClientError::Busy { .. }) => {}
                other => panic!("{other:?}"),
            }
        };
        let mut accepted = Vec::new();
        for some in requests.chunks(500) {
            accepted.extend(join_all(some.iter().map(|it| is_accepted(it, Route::Any))).await);
        }
        assert!(accepted[..9_500].iter().all(|it| *it), "one was turned away early");
        // Once t lanes are full, a client does not wait long for the last, which may have places left.
        for (request, accepted) in requests.iter().zip(&mut accepted) {
            for guardian in world.federation.guardian_ids() {
                *accepted = *accepted || is_accepted(request, Route::Exactly(guardian)).await;
            }
        }
        assert_eq!(accepted.into_iter().filter(|it| *it).count(), 10_000);
        // An alert goes by this label.
        assert!(world.requests("no_payout_room") >= 10);

        let mut config = Config::new(world.federation.clone());
        config.addresses.extend((0..4).map(|it| (GuardianId(it), behind_proxy(it))));
        let other = Quorum::start(world.stranger().await, config);
        let answer = other.submit_via(redemption(world, CHEATS_ACCOUNT), Route::Any).await;
        assert!(matches!(answer, Ok(Answer::Issued(_))), "{answer:?}");
    });
}

/// No delivery of all 600 would be answered in time.
#[test]
fn a_backlog_is_paid_through_a_slow_and_narrow_link_to_the_reserve() {
    simulate_one_epoch(4, async |world| {
        let reserve = world.setups[0].reserve.clone();
        back(world, Denomination::new(14).unwrap()).await;
        reserve.is_down.store(true, Relaxed);
        flood_lane(world, 2, 300);
        world.sleep(Duration::from_secs(4)).await;
        assert_eq!(world.status(0).unpaid, 600);

        assert!(reserve.slow_link.set(world.stranger().await).is_ok());
        reserve.is_down.store(false, Relaxed);
        world.sleep(Duration::from_secs(90)).await;
        assert_eq!(reserve.local.balance(CHEATS_ACCOUNT).await, Ok(Amount(600)));
        assert_eq!(world.status(0).unpaid, 0);
    });
}

/// A proxy may limit bodies, and a reserve whose memory strangers fill turns out the largest.
#[test]
fn a_backlog_is_paid_although_long_deliveries_are_hung_up_on() {
    simulate_one_epoch(4, async |world| {
        let reserve = world.setups[0].reserve.clone();
        back(world, Denomination::new(14).unwrap()).await;
        reserve.is_down.store(true, Relaxed);
        flood_lane(world, 2, 300);
        world.sleep(Duration::from_secs(4)).await;
        assert_eq!(world.status(0).unpaid, 600);

        reserve.payouts_max.set(200).unwrap();
        reserve.is_down.store(false, Relaxed);
        world.sleep(Duration::from_secs(15)).await;
        assert_eq!(reserve.local.balance(CHEATS_ACCOUNT).await, Ok(Amount(600)));
        assert_eq!(world.status(0).unpaid, 0);
    });
}

/// Anybody can hand the reserve a guardian's bulletins. His oldest redemptions fill two guardians'
/// piles there, and have higher ids than the newer ones.
#[test]
fn a_member_cannot_wedge_the_payouts_with_the_guardians_word_on_his_oldest_ones() {
    simulate_one_epoch(4, async |world| {
        let (reserve, count) =
            (world.setups[0].reserve.clone(), ENDORSEMENTS_PER_GUARDIAN_MAX + 600);
        back(world, Denomination::new(14).unwrap()).await;
        reserve.is_down.store(true, Relaxed);
        let mut requests: Vec<_> = (0..count).map(|_| redemption(world, MEMBERS_ACCOUNT)).collect();
        requests.sort_by_cached_key(|request| Reverse(request.summary().id(world.federation.id())));
        let redeem = async |request: &Arc<Request>| loop {
            match world.client.submit_via(request.clone(), Route::Any).await {
                Ok(Answer::Issued(issued)) => break issued.receipt.fact,
                Err(ClientError::Busy { .. }) => {}
                other => panic!("{other:?}"),
            }
        };
        let mut facts = Vec::new();
        for some in requests.chunks(512) {
            facts.extend(join_all(some.iter().map(redeem)).await);
        }
        for some in facts[..ENDORSEMENTS_PER_GUARDIAN_MAX].chunks(512) {
            for guardian in 0..2 {
                let bulletin = attest(world, guardian, some).into_bulletin();
                assert_eq!(reserve.local.endorse(vec![bulletin]).await.unwrap().requests, []);
            }
        }

        reserve.is_down.store(false, Relaxed);
        world.sleep(Duration::from_secs(10)).await;
        assert_eq!(reserve.local.balance(MEMBERS_ACCOUNT).await, Ok(Amount(count as u64)));
        assert_eq!(world.status(0).unpaid, 0);
    });
}

/// The first delivery is too long for the link. The short one that follows it would pass.
#[test]
fn a_guardian_that_halts_during_a_delivery_makes_no_other() {
    simulate_one_epoch(4, async |world| {
        let reserve = world.setups[0].reserve.clone();
        back(world, Denomination::new(14).unwrap()).await;
        reserve.is_down.store(true, Relaxed);
        flood_lane(world, 2, 300);
        world.sleep(Duration::from_secs(4)).await;
        assert!(reserve.slow_link.set(world.stranger().await).is_ok());
        reserve.is_down.store(false, Relaxed);
        world.sleep(Duration::from_secs(8)).await;

        let payout = Some(Payout { account: MEMBERS_ACCOUNT, amount: Amount(1) });
        let lost = Acceptance { id: RequestId([1; 32]), position: Position(1), payout };
        let attestations = (0..3).map(|guardian| attest(world, guardian, &[lost]).attestation(0));
        let shown = Some(Box::new(Receipt::new(lost, attestations.collect()).into()));
        let config = Config { shown, ..Config::new(world.federation.clone()) };
        let _witness = Quorum::start(world.stranger().await, config);
        world.sleep(Duration::from_secs(30)).await;
        assert!(
            (0..3).all(|guardian| matches!(world.status(guardian).phase, Phase::Halted { .. }))
        );
        assert_eq!(reserve.local.balance(CHEATS_ACCOUNT).await, Ok(Amount(0)));
    });
}

fn attest(world: &World, guardian: u8, facts: &[Acceptance]) -> OpenBulletin {
    let mark = LedgerHead { position: Position(0), head: Digest([0; 32]) };
    let header = harbormint_protocol::Header { guardian: GuardianId(guardian), mark };
    let identity = &world.setups[usize::from(guardian)].keys.identity;
    let statements = facts.iter().map(|fact| fact.statement()).collect();
    Bulletin::sign(identity, world.federation.id(), header, statements)
}

/// Deposits the worth of one large note. The dealer's key then stands in for making change of it.
async fn back(world: &mut World, denomination: Denomination) {
    let [owner, claim, tag] = [(); 3].map(|()| SigningKey::random(&mut world.runtime));
    let (federation, amount) = (&world.federation, denomination.amount());
    let bank = federation.charter().reserve.identity;
    let pay_in = Transfer::deposit(owner.public(), federation.account(), amount, claim.public());
    for transfer in [Transfer::faucet(owner.public(), amount, Nonce([0; 32])), pay_in] {
        world.setups[0].reserve.local.transfer(transfer.sign(&bank, &owner)).await.unwrap();
    }
    let attested = world.client.attest_deposit(pay_in.id(&bank)).await.unwrap();
    let outputs = vec![OutputSecret::from_seed(denomination, &[1; 32]).output()];
    let keyset = federation.active_keyset().id();
    let terms = Terms { tag: Tag::of(&tag), keyset, outputs, payout: None };
    let request = Request::deposit(federation.id(), attested, &claim, terms, &tag);
    world.client.submit_via(Arc::new(request), Route::Any).await.unwrap();
}

/// Of one unit.
fn redemption(world: &mut World, account: Account) -> Arc<Request> {
    let [key, tag] = [(); 2].map(|()| SigningKey::random(&mut world.runtime));
    let (keyset, serial) = (world.federation.active_keyset().id(), Serial::of(&key));
    let signature = world.mint_keys[0].sign_message(&serial.0);
    let note = Note { keyset, denomination: Denomination::new(0).unwrap(), serial, signature };
    let payout = Some(Payout { account, amount: Amount(1) });
    let terms = Terms { tag: Tag::of(&tag), keyset, outputs: Vec::new(), payout };
    Arc::new(Request::spend(world.federation.id(), &[OwnedNote { note, key }], terms, &tag))
}

/// Replaces the cheat with a program that only puts ten batches of redemptions a second in its lane.
fn flood_lane(world: &mut World, batches: usize, batch_len: usize) {
    let mut entry = || Entry::Request(redemption(world, CHEATS_ACCOUNT));
    let payload = |_| encode(&(0..batch_len).map(|_| entry()).collect::<Vec<_>>());
    let payloads: Vec<_> = (0..batches).map(payload).collect();
    let setup = world.setups[usize::from(CHEAT)].clone();
    world.stop(CHEAT);
    world.machines[usize::from(CHEAT)].start(move |context| async move {
        let mut channels = harbormint_guardian::connect(&context, &setup).await.unwrap();
        let signer = keys::signer(&setup.keys.identity);
        let (lane, mut parent) = (LaneName { number: u64::MAX - 1, nonce: 0 }, [0; 32]);
        context.sleep(Duration::from_secs(2)).await;
        for (sequence, payload) in (1..).zip(payloads) {
            let digest = blake3::hash(&payload).into();
            let header = Header { author: CHEAT, lane, sequence, parent, payload: digest };
            parent = header.tip().digest;
            let signed = header.sign(&setup.federation.id().0, &signer);
            let push =
                Bulk::Push(SignedBatch { signed, payload: payload.into() }, Spares::default());
            channels.ordering[3].0.send(Recipients::All, encode(&push), false);
            context.sleep(Duration::from_millis(100)).await;
        }
        std::future::pending().await
    });
}

impl SwitchedReserve {
    pub fn new(local: LocalReserve) -> Self {
        let (is_down, hides_rows, slow_rows, slow_link, payouts_max) = Default::default();
        Self { local, is_down, hides_rows, slow_rows, slow_link, payouts_max }
    }

    fn reach(&self) -> Result<&LocalReserve, Error> {
        let is_up = !self.is_down.load(Relaxed);
        is_up.then_some(&self.local).ok_or_else(|| Error::Unknown("it is down".into()))
    }
}

impl Reserve for SwitchedReserve {
    async fn excerpt(&self, pin: ReserveCursor, subject: Subject) -> Result<Excerpt, Error> {
        self.reach()?.excerpt(pin, subject).await
    }

    async fn endorse(&self, bulletins: Vec<Bulletin>) -> Result<Paid, Error> {
        let payouts: usize = bulletins.iter().map(|it| it.statements.len()).sum();
        if self.payouts_max.get().is_some_and(|max| payouts > *max) {
            return Err(Error::Unknown("it hung up".into()));
        }
        if let Some(clock) = self.slow_link.get() {
            clock.sleep(Duration::from_millis(4_000 + 25 * payouts as u64)).await;
        }
        self.reach()?.endorse(bulletins).await
    }

    async fn present(&self, receipt: Receipt) -> Result<bool, Error> {
        self.reach()?.present(receipt).await
    }

    async fn latest_payouts(&self) -> Result<Vec<Receipt>, Error> {
        self.reach()?.latest_payouts().await
    }
}

impl TipKeeper for SwitchedReserve {
    async fn record_tip(&self, row: RecordedTip) -> Result<(), Error> {
        if let Some((clock, delay)) = self.slow_rows.get() {
            clock.sleep(*delay).await;
        }
        self.reach()?.record_tip(row).await
    }

    async fn rows(&self) -> Result<RecordedTips, Error> {
        let mut all = self.reach()?.rows().await?;
        all.rows.retain(|_| !self.hides_rows.load(Relaxed));
        Ok(all)
    }
}

impl Board for SwitchedReserve {
    async fn approve(&self, approval: Approval) -> Result<(), Error> {
        self.reach()?.approve(approval).await
    }

    async fn remind(&self, eras: Eras) -> Result<(), Error> {
        self.reach()?.remind(eras).await
    }

    async fn amend(&self, link: Link, report: Option<LinkReport>) -> Result<u64, Error> {
        self.reach()?.amend(link, report).await
    }

    async fn link(&self, number: u64) -> Result<Option<Link>, Error> {
        self.reach()?.link(number).await
    }

    async fn minutes(&self) -> Result<Minutes, Error> {
        self.reach()?.minutes().await
    }
}
