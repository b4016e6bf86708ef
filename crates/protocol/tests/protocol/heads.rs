//! Seatings that a ledger has lost: whose word it takes for a client to drop them, and the receipts of their rosters.

use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::*;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

use crate::{
    eras::carried,
    mint::{MINT, Mint, SMALL, acceptance, mark},
};

const NONCE: Nonce = Nonce([1; 32]);

/// A client, and the keys of all who have ever had a seat.
struct Client(Federation, Vec<SigningKey>);

impl Client {
    fn of(mint: &Mint) -> Self {
        let keys = mint.0.guardians.iter().map(|it| it.identity.clone());
        Self(mint.federation().clone(), keys.collect())
    }

    fn seat(&mut self, seating: Seating) {
        let Self(federation, keys) = self;
        let (mint, changes) = (federation.id(), vec![Change::SeatGuardian(seating.into())]);
        let amendment = Amendment { previous: federation.amendments().head(mint), changes };
        let endorse = |(seat, it): (_, &Guardian)| {
            let key = keys.iter().find(|key| key.public() == it.identity).unwrap();
            Endorsement::sign(key, mint, seat, amendment.id())
        };
        let endorsements = federation.guardian_ids().zip(federation.guardians()).map(endorse);
        let number = federation.roster_number();
        federation.follow(&[Link { endorsements: endorsements.collect(), amendment }]);
        assert_eq!(federation.roster_number(), number + 1);
    }

    fn replace(&mut self, seat: u8) {
        let rng = &mut ChaCha20Rng::seed_from_u64(u64::from(seat) + 100);
        let (key, seating) = Dealt::newcomer(&self.0, GuardianId(seat), rng);
        self.1.push(key);
        self.seat(seating);
    }

    /// A receipt by these seats of its roster, with all its seatings.
    fn receipt(&self, seats: &[u8]) -> ShownReceipt {
        let (fact, domain) = (acceptance(RequestId([1; 32]), 9), self.0.statement_domain());
        let mark = LedgerHead { position: fact.position, head: Digest([1; 32]) };
        let attest = |seat: &u8| {
            let identity = self.0.guardians()[usize::from(*seat)].identity;
            let key = self.1.iter().find(|it| it.public() == identity).unwrap();
            let header = Header { guardian: GuardianId(*seat), mark };
            Bulletin::sign(key, domain, header, vec![fact.statement()]).attestation(0)
        };
        let shown = ShownReceipt::from(Receipt::new(fact, seats.iter().map(attest).collect()));
        shown.with_seatings(self.0.amendments().0.iter()).unwrap()
    }

    /// Whether it goes back to the founding file on the word of these founders.
    fn believes(&self, founders: &[u8]) -> bool {
        let mint = self.0.id();
        let report = |it: &u8| {
            HeadReport::sign(
                &self.1[usize::from(*it)],
                (mint, GuardianId(*it)),
                NONCE,
                Digest(mint.0),
            )
        };
        let reports = Vec::from_iter(founders.iter().map(report));
        HeadReport::agreed(&reports, &self.0.amendments(), &self.0, NONCE) == Some(Chain::default())
    }
}

#[test]
fn a_lost_removal_takes_t_of_the_roster_before_it_by_their_own_numbers() {
    let mut client = Client::of(&MINT);
    client.seat(Seating::Remove(GuardianId(0)));
    assert!(client.believes(&[1, 2, 3, 4, 5]) && client.believes(&[0, 1, 2, 3, 4]));
    assert!(!client.believes(&[1, 2, 3, 4]));
}

#[test]
fn a_leaver_a_cheat_and_a_guardian_that_lags_lead_no_client_back() {
    let mut client = Client::of(&SMALL);
    client.replace(0);
    assert!(!client.believes(&[0, 1, 2]));
    assert!(client.believes(&[1, 2, 3]));
}

#[test]
fn former_guardians_need_all_who_have_stayed_and_more_than_f_of_those() {
    let mut client = Client::of(&SMALL);
    client.replace(0);
    client.replace(1);
    assert!(!client.believes(&[0, 1, 2]));
    assert!(client.believes(&[0, 2, 3]));
    client.replace(2);
    assert!(!client.believes(&[0, 1, 2, 3]));
}

#[test]
fn a_later_rosters_receipt_counts_with_its_seatings_if_more_than_f_signers_have_known_seats() {
    let mut client = Client::of(&MINT);
    client.seat(Seating::Remove(GuardianId(0)));
    client.replace(0);
    let (sound, founders) = (client.receipt(&[0, 1, 2, 3, 4]), MINT.federation().clone());
    assert!(sound.verify(&founders) && sound.verify(&client.0));
    let spoilers: [fn(&mut ShownReceipt); 4] = [
        |it| it.seatings.clear(),
        |it| _ = it.seatings.remove(0),
        |it| it.seatings[1].endorsements.truncate(4),
        |it| _ = it.receipt.attestations.pop(),
    ];
    for spoil in spoilers {
        let mut shown = sound.clone();
        spoil(&mut shown);
        assert!(!shown.was_signed(&founders));
    }

    (1..3).for_each(|seat| client.replace(seat));
    assert!(client.receipt(&[0, 1, 3, 4, 5]).verify(&founders));
    assert!(!client.receipt(&[0, 1, 2, 3, 4]).verify(&founders));
}

#[test]
fn a_shown_receipt_without_seatings_has_the_bytes_of_earlier_releases() {
    let mut client = Client::of(&MINT);
    let request = MINT.sign(&MINT.draft("own", &[0], &[0]));
    for summary in [None, Some(request.summary())] {
        let plain = ShownReceipt { summary: summary.clone(), ..client.receipt(&[0, 1, 2, 3, 4]) };
        assert_eq!(encode(&plain), encode(&(&plain.receipt, summary)));
        assert_eq!(decode::<ShownReceipt>(&encode(&plain)).unwrap(), plain);
    }
    client.replace(0);
    let mut shown = client.receipt(&[0, 1, 2, 3, 4]);
    assert_eq!(decode::<ShownReceipt>(&encode(&shown)).unwrap(), shown);
    shown.seatings = vec![shown.seatings[0].clone(); 100];
    assert!(decode::<ShownReceipt>(&encode(&shown)).is_err());
}

/// `eras`, with these steps by the founders of [`SMALL`] and by `reserve`.
fn after(eras: &Eras, reserve: &SigningKey, steps: impl IntoIterator<Item = Motion>) -> Eras {
    let resolve = |eras: Eras, it| eras.resolve(reserve, SMALL.id(), carried(&it)).unwrap();
    steps.into_iter().fold(eras.clone(), resolve)
}

fn end(eras: &Eras, height: u64) -> Restart {
    let (previous, ledger) = (eras.current(), mark(height, "true"));
    Restart { previous, height, block: ledger.head, ledger, writes_off: false, amendments: None }
}

fn restarted(eras: &Eras, height: u64) -> Eras {
    after(
        eras,
        &SMALL.0.reserve,
        [Motion::Seal(eras.current()), Motion::Restart(end(eras, height))],
    )
}

/// The same with a reserve that anybody can make up.
fn restarted_elsewhere(eras: &Eras, height: u64) -> Eras {
    let (reserve, url) = (SigningKey::from_seed([9; 32]), "https://new".parse().unwrap());
    let (era, previous, identity) = (eras.current(), SMALL.0.reserve.public(), reserve.public());
    let succession = Motion::ReplaceReserve(Succession { era, previous, identity, url });
    after(eras, &reserve, [succession, Motion::Restart(end(eras, height))])
}

/// A client that has followed a replacement after `images`, and the eras with its handover at position 9.
fn replaced_after(images: &Eras, reserve: &SigningKey) -> (Federation, Eras) {
    let mut client = Client::of(&SMALL);
    client.replace(2);
    let seating = client.0.amendments().seatings().next().unwrap().clone();
    let eras = after(images, reserve, [Motion::Handover(end(images, 9), seating.into())]);
    (client.0, eras)
}

#[test]
fn a_client_with_the_handover_knows_which_restart_has_lost_its_seating() {
    use SeatingLoss::{Countersigned, Signed, Unsigned};
    let images = restarted(&Eras::default(), 5);
    let (client, true_eras) = replaced_after(&images, &SMALL.0.reserve);
    let loss = |eras: &Eras| client.seating_loss(&Chain::default(), eras).unwrap();
    assert_eq!([&Eras::default(), &images].map(loss), [Unsigned, Signed]);

    client.follow_handovers(&true_eras);
    let sealed = after(&images, &SMALL.0.reserve, [Motion::Seal(images.current())]);
    for eras in [&Eras::default(), &images, &sealed, &true_eras, &restarted(&true_eras, 12)] {
        assert_eq!(loss(eras), Unsigned);
    }
    assert_eq!(loss(&restarted_elsewhere(&images, 6)), Signed);
    assert_eq!(loss(&restarted(&images, 6)), Countersigned);
    // The backups may be older than the first restart.
    assert_eq!(loss(&restarted(&Eras::default(), 4)), Countersigned);
    assert_eq!(client.seating_loss(&client.amendments(), &images), None);
}

#[test]
fn only_marks_from_the_handover_on_are_current_until_its_seating_is_dropped() {
    let (client, eras) = replaced_after(&restarted(&Eras::default(), 5), &SMALL.0.reserve);
    let of_images = [mark(8, "true"), mark(9, "other").stamped(1), mark(99, "other").stamped(1)];
    assert!(of_images.iter().all(|it| client.is_current(it)));

    client.follow_handovers(&eras);
    let next_run = SMALL.federation().clone();
    next_run.resume(&decode(&encode(&client.followed())).unwrap());
    let after_a_loss = mark(1_000_000_000_004, "other").stamped(1);
    for it in [&client, &next_run] {
        assert!(of_images.iter().all(|mark| !it.is_current(mark)));
        for mark in [mark(9, "true"), mark(10, "true").stamped(2), after_a_loss] {
            assert!(it.is_current(&mark));
        }
    }
    client.rely_on(&Chain::default());
    assert!(of_images.iter().all(|it| client.is_current(it)));
}

#[test]
fn a_client_follows_no_handover_that_its_links_do_not_bear_out() {
    let first = Eras::default();
    let (client, true_eras) = replaced_after(&first, &SMALL.0.reserve);
    let (_, other) =
        Dealt::newcomer(SMALL.federation(), GuardianId(0), &mut ChaCha20Rng::seed_from_u64(1));
    let made_up = SigningKey::from_seed([9; 32]);
    for eras in [
        after(&first, &SMALL.0.reserve, [Motion::Handover(end(&first, 9), other.into())]),
        replaced_after(&first, &made_up).1,
        replaced_after(&restarted_elsewhere(&first, 5), &made_up).1,
    ] {
        client.follow_handovers(&eras);
        // These are the bytes that earlier releases have saved.
        assert_eq!(encode(&client.followed()), encode(&*client.amendments()));
    }
    let saved = client.followed();
    client.follow_handovers(&true_eras);
    assert!(client.supersedes(&saved) && !client.supersedes(&client.followed()));
}
