//! An experiment: how often do denominations alone give a member away?
//!
//! A crowd of members each do one secret thing, and then show one request. The attacker is told all
//! the secrets and all the requests, and must match them up. It knows `plan/mod.rs`, so it replays every
//! secret in every member's wallet to get the likelihood of that member's request. It has no clock
//! and no network addresses. `journal/linking.md` discusses the figures, which this prints:
//!
//! ```sh
//! cargo test -p harbormint-wallet --lib linking -- --nocapture
//! ```

mod amounts;

use std::iter;

use harbormint_protocol::{Amount, Denomination, Note, NoteFee, Overflow};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    plan::{
        self, Plan,
        change::{
            buy, fewest, select,
            tests::{FREE, notes},
        },
        tests::carry_out,
    },
    wallet::worth,
};

const CROWD: usize = 100;
const CROWDS: u64 = 10;
const DEPOSIT: Amount = Amount(50_000);

/// A request as a guardian sees it: the denominations of its inputs and of its outputs.
type Shape = [Vec<Denomination>; 2];

/// The rules under attack. The careless ones show that the attack works.
#[derive(Clone, Copy)]
struct Rules {
    restock: fn(Amount, &[Note], NoteFee) -> Vec<Denomination>,
    padding: Padding,
    fee: NoteFee,
}

const OURS: Rules = Rules {
    restock: |budget, kept, fee| plan::restock(budget, &crate::plan::tally::Tally::of(kept), fee),
    padding: plan::padding,
    fee: FREE,
};
const CARELESS: Rules =
    Rules { restock: up_to_three, padding: |_, _, _| Ok(Vec::new()), fee: FREE };

#[test]
fn restocking_shows_little_of_what_was_paid() {
    let top_up = |member: &mut Member, _| member.take_in(DEPOSIT);
    for (story, payments, show, careless_min, ours_max) in [
        ("one payment, then a deposit", 1, top_up as Show, 40.0, 1.1),
        ("three payments, then a deposit", 3, top_up, 95.0, 2.0),
        ("one payment, then a token", 1, Member::take_in, 10.0, 1.1),
        ("three payments, then a token", 3, Member::take_in, 95.0, 3.0),
    ] {
        let found = |rules| payers_found(rules, |_| DEPOSIT, payments, show);
        let [careless, ours] = [CARELESS, OURS].map(found);
        println!("{story}: {ours:.1} of {CROWD} found, and {careless:.1} if careless");
        assert!(careless >= careless_min && ours <= ours_max, "{story}");
    }
}

#[test]
fn padding_shows_little_of_what_was_locked() {
    let funded: Payee = |payee, _| *payee = Member::funded(payee.rules, DEPOSIT);
    let spender: Payee = |payee, rng| {
        *payee = Member::funded(payee.rules, DEPOSIT);
        (0..3).for_each(|_| drop(payee.pay(price(rng))));
    };
    for (story, payee, ours_max) in [
        ("one shop", (|_, _| ()) as Payee, 8.5),
        ("payees who have deposited", funded, 7.5),
        ("payees who have paid three times since", spender, 14.0),
    ] {
        let [careless, ours] = [CARELESS, OURS].map(|rules| locks_found(rules, payee));
        println!("locked to {story}: {ours:.1} of {CROWD} found, and {careless:.1} if careless");
        assert!(careless >= 99.0 && ours <= ours_max, "{story}");
    }
}

/// Fixed denominations cannot hide amounts. `docs/security.md` states that limit with these figures.
#[test]
fn amounts_link_requests_as_often_as_documented() {
    let all: Show = |member, _| member.redeem(worth(&member.held).unwrap());
    let with_fee = |fee| Rules { fee: NoteFee(Amount(fee)), ..OURS };
    let nothing: Show = |_, _| Shape::default();
    let (same, any): (Deposit, Deposit) =
        (|_| DEPOSIT, |rng| Amount(rng.random_range(100_000..200_000)));
    for (story, found, quoted) in [
        ("one payment, then all is redeemed", payers_found(OURS, same, 1, all), 99.0),
        ("a deposit of any amount, then ten payments", payers_found(OURS, any, 10, nothing), 52.0),
        ("locked to empty wallets", locks_found(OURS, |payee, _| payee.held.clear()), 99.0),
        ("locked to one shop, with a fee of 1", locks_found(with_fee(1), |_, _| ()), 14.0),
        ("locked to one shop, with a fee of 10", locks_found(with_fee(10), |_, _| ()), 61.0),
    ] {
        println!("{story}: {found:.1} of {CROWD} found");
        assert!((found - quoted).abs() <= 0.6, "{story}");
    }
}

/// No amount is shown whole here. With the exact notes, 16 were found.
#[test]
fn a_redemption_shows_nothing_of_what_was_paid() {
    let found = payers_found(OURS, |_| DEPOSIT, 3, Member::redeem);
    assert!(found <= 3.0, "{found:.1} of {CROWD} are found, which is more than by guessing");
}

/// What the rules cost a member who pays four times for each time that it is paid, and never tidies.
#[test]
fn the_rules_cost_a_bounded_number_of_notes() {
    const PAYMENTS: usize = 20_000;
    let (rng, mut member) = (&mut ChaCha8Rng::seed_from_u64(0), Member::funded(OURS, DEPOSIT));
    let (mut online, mut issued, mut held) = (0, 0, 0);
    for _ in 0..PAYMENTS {
        let mut requests = member.pay(price(rng));
        online += requests.len() - 1;
        if rng.random_ratio(1, 4) {
            requests.push(member.take_in(price(rng)));
        }
        if worth(&member.held).unwrap() < Amount(10_000) {
            requests.push(member.take_in(DEPOSIT));
        }
        issued += requests.iter().map(|[_, outputs]| outputs.len()).sum::<usize>();
        held += member.held.len();
    }
    let [online, issued, held] = [online, issued, held].map(|sum| sum as f64 / PAYMENTS as f64);
    println!("a payment: {online:.3} need a network, {issued:.1} notes issued, {held:.0} held");
    assert!(online < 0.1 && issued < 10.0 && held < 300.0);
}

/// Chooses the padding for some locked notes from those that are held.
type Padding = fn(&[Note], &[Note], NoteFee) -> Result<Vec<Note>, Overflow>;
/// Draws the amount of a member's first deposit.
type Deposit = fn(&mut ChaCha8Rng) -> Amount;
/// Makes the request that a member shows. It is given a price to use.
type Show = fn(&mut Member, Amount) -> Shape;
/// Turns the payee of the last locked payment into that of the next.
type Payee = fn(&mut Member, &mut ChaCha8Rng);

/// Members deposit, pay, and show a request. Their secrets are their payments.
///
/// The attacker is even told which tokens and requests for change are the same member's.
fn payers_found(rules: Rules, deposit: Deposit, payments: usize, show: Show) -> f64 {
    mean_of_crowds(|rng| {
        let draw = |_| {
            let member = Member::funded(rules, deposit(rng));
            let prices: Vec<_> = iter::repeat_with(|| price(rng)).take(payments).collect();
            (member, prices, price(rng))
        };
        let crowd: Vec<_> = (0..CROWD).map(draw).collect();
        let replay = |member: usize, secret: usize| {
            let (mut wallet, _, amount) = crowd[member].clone();
            let paid: Vec<_> = crowd[secret].1.iter().map(|price| wallet.pay(*price)).collect();
            (paid, show(&mut wallet, amount))
        };
        let seen: Vec<_> = (0..CROWD).map(|member| replay(member, member)).collect();
        found(|member, secret| {
            let (paid, shown) = replay(member, secret);
            paid == seen[secret].0 && shown == seen[member].1
        })
    })
}

/// Payees reissue locked tokens. Their secrets are the payers' requests, which show the prices.
///
/// The attacker is even told which notes each payee held.
fn locks_found(rules: Rules, next_payee: Payee) -> f64 {
    mean_of_crowds(|rng| {
        let mut payee = Member::funded(rules, Amount::ZERO);
        let draw = |_| {
            next_payee(&mut payee, rng);
            let (before, price) = (payee.clone(), price(rng));
            (before, price, payee.accept(price))
        };
        let crowd: Vec<_> = (0..CROWD).map(draw).collect();
        found(|member, secret| crowd[member].0.clone().accept(crowd[secret].1) == crowd[member].2)
    })
}

/// How many members of a crowd the attacker matches with their own secret. Guessing finds one.
///
/// The rules draw no random numbers, so a secret either `fits` what a member showed or does not. No
/// two members have the same secret, so Sinkhorn's scaling turns that into the odds of each pair.
fn found(fits: impl Fn(usize, usize) -> bool) -> f64 {
    let row = |member| (0..CROWD).map(|secret| f64::from(fits(member, secret))).collect();
    let mut odds: Vec<Vec<f64>> = (0..CROWD).map(row).collect();
    assert!((0..CROWD).all(|member| odds[member][member] > 0.0), "the attacker's model is wrong");
    for _ in 0..200 {
        for row in &mut odds {
            let sum: f64 = row.iter().sum();
            row.iter_mut().for_each(|odds| *odds /= sum);
        }
        for secret in 0..CROWD {
            let sum: f64 = odds.iter().map(|row| row[secret]).sum();
            odds.iter_mut().for_each(|row| row[secret] /= sum);
        }
    }
    let chance = |(member, row): (usize, &Vec<f64>)| {
        let best = row.iter().copied().fold(0.0, f64::max) * (1.0 - 1e-9);
        f64::from(row[member] >= best) / row.iter().filter(|odds| **odds >= best).count() as f64
    };
    odds.iter().enumerate().map(chance).sum()
}

fn mean_of_crowds(crowd: impl Fn(&mut ChaCha8Rng) -> f64) -> f64 {
    (0..CROWDS).map(|seed| crowd(&mut ChaCha8Rng::seed_from_u64(seed))).sum::<f64>() / CROWDS as f64
}

/// A wallet that has only denominations, and does with them what `operations/gather.rs` and `operations/finish.rs` do.
#[derive(Clone)]
struct Member {
    held: Vec<Note>,
    rules: Rules,
}

impl Member {
    fn funded(rules: Rules, amount: Amount) -> Self {
        let mut member = Self { held: Vec::new(), rules };
        member.take_in(amount);
        member
    }

    /// A deposit, or a token that is not locked.
    fn take_in(&mut self, amount: Amount) -> Shape {
        let outputs = (self.rules.restock)(amount, &self.held, self.rules.fee);
        self.request(Plan { inputs: Vec::new(), outputs })
    }

    /// The request that made change, if one was needed, and then the token.
    fn pay(&mut self, price: Amount) -> Vec<Shape> {
        let selection = select(self.held.clone(), price);
        if selection.missing == Amount::ZERO {
            return vec![self.request(Plan { inputs: selection.taken, outputs: Vec::new() })];
        }
        let change = self.request(plan::split(selection, price, self.rules.fee).unwrap().unwrap());
        [vec![change], self.pay(price)].concat()
    }

    fn redeem(&mut self, amount: Amount) -> Shape {
        let (inputs, kept) = plan::to_redeem(self.held.clone(), amount, self.rules.fee == FREE);
        let change = worth(&inputs).unwrap().try_sub(amount).unwrap();
        self.request(Plan { inputs, outputs: (self.rules.restock)(change, &kept, self.rules.fee) })
    }

    fn accept(&mut self, price: Amount) -> Shape {
        let locked = notes(price.denominations());
        let padding = (self.rules.padding)(&locked, &self.held, self.rules.fee).unwrap();
        self.request(Plan { inputs: padding.clone(), outputs: Vec::new() });
        let inputs = [locked, padding].concat();
        let [_, outputs] = self.take_in(worth(&inputs).unwrap());
        [sorted(inputs.iter().map(|note| note.denomination)), outputs]
    }

    fn request(&mut self, plan: Plan) -> Shape {
        carry_out(&mut self.held, &plan);
        [sorted(plan.inputs.iter().map(|note| note.denomination)), sorted(plan.outputs)]
    }
}

/// Makes up three of each denomination, from the smallest upwards.
fn up_to_three(mut budget: Amount, kept: &[Note], fee: NoteFee) -> Vec<Denomination> {
    let mut wanted = Vec::new();
    for denomination in Denomination::all() {
        for _ in kept.iter().filter(|note| note.denomination == denomination).count()..3 {
            wanted.extend(buy(&mut budget, denomination, fee).then_some(denomination));
        }
    }
    [wanted, fewest(budget, fee)].concat()
}

fn sorted(denominations: impl IntoIterator<Item = Denomination>) -> Vec<Denomination> {
    let mut denominations: Vec<_> = denominations.into_iter().collect();
    denominations.sort_unstable();
    denominations
}

fn price(rng: &mut ChaCha8Rng) -> Amount {
    Amount(rng.random_range(100..=10_000))
}
