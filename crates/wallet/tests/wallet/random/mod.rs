//! Random days of a member with several devices, copies and restores, on a bad network and a bad disk.
//!
//! After every step, `judge.rs` holds all that the wallets show against the mint's ledger. A seed fixes
//! the steps and the faults, and the wallets' own random choices are seeded too. For more seeds:
//!
//! ```sh
//! WALLET_SEEDS=100..400 cargo test -p harbormint-wallet --test wallet random
//! ```

mod judge;

use std::{collections::BTreeMap, env, pin::pin, sync::Arc};

use harbormint_protocol::{Account, Address, Amount, LockedToken, Note, Payee, RequestId, Token};
use harbormint_reserve::Accounts;
use harbormint_wallet::{Error, Keys, Kind, Operation, Status, Wallet};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha20Rng;

use crate::{
    Member,
    calls::{Calls, NotDone, Said},
    fake::{
        Call,
        Conduct::{self, Honest},
        World,
    },
    locked,
    restores::dies,
    token,
};

const STEPS: u8 = 120;
const DEVICES_MAX: usize = 3;
const FUNDS: u64 = 1 << 20;

#[tokio::test(start_paused = true)]
async fn all_that_the_wallets_show_is_true_at_every_step() {
    live("0..7", None).await;
}

#[tokio::test(start_paused = true)]
async fn also_behind_gateways_that_lie_at_a_mint_that_closes_its_keyset() {
    live("0..3", Some(|_| Amount(FUNDS))).await;
}

#[tokio::test(start_paused = true)]
async fn also_at_a_mint_that_has_too_little_left() {
    live("0..3", Some(|seed| Amount(seed % 60))).await;
    // On this day a token's notes join the balance, since the mint can neither reissue nor pay them.
    live("9..10", Some(|seed| Amount(seed % 60))).await;
    // This day takes back a token that is partly spent.
    live("91..92", Some(|seed| Amount(seed % 60))).await;
}

async fn live(seeds: &str, closes_with: Option<fn(u64) -> Amount>) {
    let seeds = env::var("WALLET_SEEDS").unwrap_or(seeds.into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let mut day = Day::new(seed, closes_with.map(|left| left(seed))).await;
        for step in 0..STEPS {
            day.step(seed, step).await;
            day.judge().await;
        }
        day.lose_every_device().await;
    }
}

struct Day {
    world: Arc<World>,
    rng: ChaCha20Rng,
    /// If given, liars come before the honest route, and the keyset may be closed with so much left.
    closes_with: Option<Amount>,
    devices: Vec<Device>,
    /// Of the member's words.
    keys: Keys,
    /// To whom the member locks notes.
    shop: Payee,
    /// The tokens that payers have made for the member, and may show again.
    incoming: Vec<Token>,
    incoming_locked: Vec<LockedToken>,
    /// The tokens that the member has made, by the name of their operation.
    outgoing: BTreeMap<Name, Token>,
    /// What payees have spent of those, and of locked ones.
    claimed: u64,
    claimed_locks: Vec<LockedToken>,
    /// Each redemption pays an account of its own. With the amount, if the wallet said that it was paid.
    told: Vec<(Account, Option<Amount>)>,
    /// The operation that has shown each receipt.
    owners: BTreeMap<RequestId, Name>,
    /// Whether each redemption and lock was made, as the first copy said in which it ended.
    endings: BTreeMap<Name, bool>,
}

/// An operation's number, and the step that first saw it. A copy of the files has the same names.
type Name = (u64, u8);

struct Device {
    member: Member,
    names: BTreeMap<u64, Name>,
    /// Since its last restore, another device has searched for its notes, or has had them all along.
    may_be_stale: bool,
    /// It was copied, or is a copy, and has not been restored since.
    has_twin: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Deposit,
    Receive,
    ReceiveOffline,
    Accept,
    Send,
    TakeBack,
    Lock,
    Redeem,
    Resume,
    Check,
    Restore,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    LostCalls,
    /// The mint answers questions, but orders nothing.
    Halted,
    Killed {
        moment: usize,
    },
    FullDisk {
        writes: usize,
    },
    /// A call is held up while the files are copied, and the copy carries on with what is pending.
    Copied {
        moment: usize,
        is_tag_taken: bool,
    },
}

impl Day {
    async fn new(seed: u64, closes_with: Option<Amount>) -> Self {
        let world = World::with_fee(1, [0, 1, 3][seed as usize % 3]);
        // The payers' tokens come from nowhere, so another member's deposit backs them.
        let shop = Member::funded(&world, FUNDS).await.payee().unwrap();
        let mut member = Member::new(&world);
        member.faucet(&world.honest(), Amount(FUNDS)).await.unwrap();
        world.state().seen.clear();
        Self {
            world,
            rng: ChaCha20Rng::seed_from_u64(seed),
            closes_with,
            keys: member.seed().keys(member.federation().id()),
            devices: vec![Device::new(member)],
            shop,
            incoming: Vec::new(),
            incoming_locked: Vec::new(),
            claimed_locks: Vec::new(),
            outgoing: BTreeMap::new(),
            claimed: 0,
            told: Vec::new(),
            owners: BTreeMap::new(),
            endings: BTreeMap::new(),
        }
    }

    async fn step(&mut self, seed: u64, step: u8) {
        use Action::*;
        if let Some(left) = self.closes_with
            && step > STEPS / 2
            && self.rng.random_ratio(1, 30)
        {
            self.world.state().closed_with.get_or_insert(left);
        }
        let index = self.rng.random_range(0..self.devices.len());
        // Copies and restores are hardest beside pending work. But only a history without them adds up.
        let is_busy = step > STEPS / 3 && !self.devices[index].member.pending().unwrap().is_empty();
        let action = match self.rng.random_range(0..100) {
            0..8 => return self.deliver_late().await,
            8..16 => return self.spend_a_token(),
            16..18 => return self.copy(index),
            42..48 if is_busy => return self.copy(index),
            48..60 if is_busy => Restore,
            18..20 => {
                let heir = Member::with_seed(&self.world, self.devices[0].member.seed());
                return self.add(Device::new(heir));
            }
            20..26 => Restore,
            26..34 => Resume,
            34..42 => Check,
            _ => *[
                Deposit,
                Receive,
                Receive,
                ReceiveOffline,
                Accept,
                Send,
                Send,
                TakeBack,
                Lock,
                Redeem,
            ]
            .choose(&mut self.rng)
            .unwrap(),
        };
        let fault = match self.rng.random_range(0..14) {
            0..2 => Fault::LostCalls,
            2..4 if action == Restore => Fault::Killed { moment: self.rng.random_range(0..44) },
            2..4 => Fault::Killed { moment: self.rng.random_range(0..6) },
            4..6 => {
                let most = 2 << self.rng.random_range(0..7);
                Fault::FullDisk { writes: self.rng.random_range(0..most) }
            }
            6..8 => Fault::Halted,
            8..10 if step > STEPS / 3 => Fault::Copied {
                moment: self.rng.random_range(0..6),
                is_tag_taken: self.rng.random(),
            },
            _ => Fault::None,
        };
        // A copy matters most to a payment whose first request is on its way.
        let (action, fault) = match fault {
            Fault::Copied { is_tag_taken, .. } if self.rng.random() => {
                let payment = if self.rng.random() { Lock } else { Redeem };
                (payment, Fault::Copied { moment: 0, is_tag_taken })
            }
            _ => (action, fault),
        };
        println!("seed {seed}, step {step}: {action:?} on device {index}, with {fault:?}");
        self.try_action(index, action, fault, step).await;
    }

    async fn try_action(&mut self, index: usize, action: Action, fault: Fault, step: u8) {
        let mut device = self.devices.remove(index);
        let searches = |op: &Operation| matches!(op.kind, Kind::SEARCHING | Kind::FindDeposits);
        if action == Action::Restore || device.member.pending().unwrap().iter().any(searches) {
            self.devices.iter_mut().for_each(|other| other.may_be_stale = true);
        }
        let (world, before, mut said) = (self.world.clone(), device.member.holds(), None);
        let payment =
            last_unclaimed(&device.member).unwrap().filter(|_| action == Action::TakeBack);
        let asked_back = Amount(payment.map_or(0, |op| op.amount.0 - op.lost.0));
        let (mut moment, mut copy) = (usize::MAX, None);
        match fault {
            Fault::None => {}
            Fault::Halted => world.state().stuck.push(Call::Submit),
            Fault::LostCalls => world.state().losses = Some(ChaCha20Rng::from_rng(&mut self.rng)),
            Fault::Killed { moment: at } => moment = at,
            Fault::FullDisk { writes } => device.member.fill_disk_after(writes),
            Fault::Copied { is_tag_taken: true, .. } => self.take_next_tag(&device).await,
            Fault::Copied { .. } => {}
        }
        let Member { wallet, folder } = &mut device.member;
        // By a second route the command goes on after the call that is held up.
        let honest = vec![Honest; 1 + usize::from(matches!(fault, Fault::Copied { .. }))];
        let routes = [self.liars(), honest].concat();
        let acting = async { said = Some(self.act(wallet, &routes, action, step).await) };
        if let Fault::Copied { moment, .. } = fault {
            let names = device.names.clone();
            copy = copied_during(&world, moment, acting, async {
                let member = Member::copied_from(folder);
                let mut copy = Device { member, names, may_be_stale: true, has_twin: true };
                copy.name_operations(step);
                copy.member.resume(&world.honest()).await.unwrap();
                copy.name_operations(STEPS + step);
                copy
            })
            .await;
        } else {
            dies(&world, moment, acting).await;
        }
        world.state().losses = None;
        world.state().stuck.clear();
        if matches!(fault, Fault::FullDisk { .. }) {
            device.member.free_disk();
        }
        device.member = device.member.restart();

        let begun = device.name_operations(step);
        if let Some(said) = &said {
            let code = said.as_ref().err().map(NotDone::code);
            if action == Action::Restore && matches!(code, None | Some(201 | 722)) {
                (device.may_be_stale, device.has_twin) = (false, false);
            } else if action == Action::Check && code.is_none() && fault == Fault::None {
                self.judge_check(&device);
            } else if !matches!(action, Action::Resume | Action::Check | Action::Restore) {
                judge::what_was_said(
                    &world,
                    said,
                    &begun,
                    before,
                    device.member.holds(),
                    asked_back,
                );
            }
        }
        for payment in begun.iter().filter(|operation| operation.kind == Kind::Send) {
            let token = device.member.token(payment.number).unwrap();
            self.outgoing.insert(device.names[&payment.number], token);
        }
        self.devices.insert(index, device);
        if let Some(copy) = copy {
            (self.devices[index].may_be_stale, self.devices[index].has_twin) = (true, true);
            self.add(copy);
        }
    }

    fn liars(&mut self) -> Vec<Conduct> {
        use Conduct::*;
        let all = [Stalls, Denies, OrdersAndDenies, ColludesWithF, Alters, Replays];
        let all = [&all[..], &[Miscollects, Backlogged, Overstates, BacksOverstater]].concat();
        let count = if self.closes_with.is_some() { self.rng.random_range(0..3) } else { 0 };
        (0..count).map(|_| *all.choose(&mut self.rng).unwrap()).collect()
    }

    /// Has a copy, which is then lost, take the tag that `device` will ask for next.
    async fn take_next_tag(&mut self, device: &Device) {
        self.incoming.push(token(&self.world, &[4]));
        let paid = self.incoming.last().unwrap();
        if let Err(error) = device.member.copy().receive(&self.world.honest(), paid).await {
            assert!(error.code() == 204 && self.unpaid().contains(&paid.plain_notes()[0]));
        }
    }

    async fn act(
        &mut self,
        member: &mut Calls,
        routes: &[Conduct],
        action: Action,
        step: u8,
    ) -> Said<()> {
        let network = self.world.network(routes, Honest);
        let amount = Amount(self.rng.random_range(1..400));
        match action {
            Action::Deposit => member.deposit(&network, Amount(3 * amount.0)).await.map(drop),
            Action::Receive => member.receive(&network, &self.payment()).await.map(drop),
            Action::ReceiveOffline => Ok(member.receive_offline(&self.payment()).map(drop)?),
            Action::Accept => {
                let payee = member.payee()?;
                let notes = vec![locked::note(&self.world, &payee, step, 6, 6)];
                self.incoming_locked.push(LockedToken { payee, notes });
                member.accept(&network, self.incoming_locked.last().unwrap()).await.map(drop)
            }
            Action::Send => {
                member.make_change(&network, Amount(amount.0 + 3)).await?;
                Ok(member.send(Amount(amount.0 + 3)).map(drop)?)
            }
            Action::TakeBack => {
                let payment = last_unclaimed(member)?;
                member.take_back(&network, payment.map_or(0, |op| op.number)).await.map(drop)
            }
            Action::Lock => member.lock(&network, amount, self.shop).await.map(drop),
            Action::Redeem => {
                let account = Account(self.rng.random());
                let amount = if self.rng.random() { amount } else { member.balance()?.spendable };
                let said = member.redeem(&network, amount, Address(account)).await;
                if !said.as_ref().is_err_and(|error| error.unfinished().is_some()) {
                    self.told.push((account, said.is_ok().then_some(amount)));
                }
                said.map(drop)
            }
            Action::Resume => Ok(member.resume(&network).await.map(drop)?),
            Action::Check => {
                member.resume(&network).await?;
                member.read_notices(&network).await?;
                Ok(member.check_sent(&network).await.map(drop)?)
            }
            Action::Restore => member.restore(&network, None).await.map(drop),
        }
    }

    /// A new token, or one of the last that any device was shown.
    fn payment(&mut self) -> Token {
        if self.incoming.is_empty() || self.rng.random() {
            let exponents: Vec<_> = (0..self.rng.random_range(1..4)).map(|more| 4 + more).collect();
            self.incoming.push(token(&self.world, &exponents));
        }
        self.incoming.last().unwrap().clone()
    }

    /// A request or a transfer that the network has kept arrives now.
    async fn deliver_late(&mut self) {
        let (seen, transfers) = {
            let state = self.world.state();
            (state.seen.clone(), state.transfers.clone())
        };
        for request in seen.into_iter().rev().take(6).filter(|_| self.rng.random()) {
            self.world.order(request).unwrap();
        }
        _ = self.world.reserve.transfer(*transfers.last().unwrap()).await;
    }

    /// A payee spends some or all of the member's token, or a payer some of its own.
    fn spend_a_token(&mut self) {
        let tokens: Vec<_> = self.outgoing.values().rev().take(4).collect();
        if let Some(notes) = tokens.choose(&mut self.rng).map(|token| token.plain_notes()) {
            let count = self.rng.random_range(1..=2 * notes.len()).min(notes.len());
            // A payer's note that is passed on as it came has never been the words' to bring back.
            let (from_payers, unpaid) = (self.notes_from_payers(), self.unpaid());
            let (passed_on, own): (Vec<_>, Vec<_>) = notes[..count]
                .iter()
                .partition(|note| from_payers.contains(note) && unpaid.contains(note));
            self.spend(&passed_on);
            self.claimed += self.spend(&own);
        }
        if let Some(token) = self.incoming.last().filter(|_| self.rng.random()) {
            self.spend(&token.plain_notes()[..1]);
        }
        let device = &self.devices.choose(&mut self.rng).unwrap().member;
        let last = device.history(1).unwrap().pop();
        if let Some(token) = last.and_then(|op| device.locked_token(op.number).ok()) {
            self.claimed += self.spend(&token.plain_notes());
            self.claimed_locks.push(token);
        }
    }

    /// What those of `notes` were worth that were not spent before.
    fn spend(&self, notes: &[Note]) -> u64 {
        let mut state = self.world.state();
        judge::worth(notes.iter().filter(|note| state.spent.insert(note.serial.ledger_key())))
    }

    fn copy(&mut self, index: usize) {
        let device = &mut self.devices[index];
        (device.may_be_stale, device.has_twin) = (true, true);
        let (member, names) = (device.member.copy(), device.names.clone());
        self.add(Device { member, names, may_be_stale: true, has_twin: true });
    }

    /// If there are too many, one is lost with whatever it was doing.
    fn add(&mut self, device: Device) {
        if self.devices.len() == DEVICES_MAX {
            self.devices.remove(self.rng.random_range(0..DEVICES_MAX));
        }
        self.devices.push(device);
    }
}

fn last_unclaimed(wallet: &Wallet) -> Result<Option<Operation>, Error> {
    Ok(wallet.history(u32::MAX)?.into_iter().find(|op| op.status == Status::Unclaimed))
}

/// Runs `acting` to its end, and `copying` at this moment of it, if it has so many.
async fn copied_during(
    world: &World,
    moment: usize,
    acting: impl Future,
    copying: impl Future<Output = Device>,
) -> Option<Device> {
    let mut acting = pin!(acting);
    if !dies(world, moment, &mut acting).await {
        return None;
    }
    let copy = copying.await;
    acting.await;
    Some(copy)
}

impl Device {
    fn new(member: Member) -> Self {
        let mut device =
            Self { member, names: BTreeMap::new(), may_be_stale: false, has_twin: false };
        device.name_operations(0);
        device
    }

    /// Names the operations that are new, and returns them.
    fn name_operations(&mut self, step: u8) -> Vec<Operation> {
        let mut history = self.member.history(u32::MAX).unwrap();
        history.retain(|operation| !self.names.contains_key(&operation.number));
        self.names.extend(history.iter().map(|op| (op.number, (op.number, step))));
        history
    }
}
