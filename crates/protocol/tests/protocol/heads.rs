//! Seatings that a ledger has lost: whose word it takes for a client to drop them, and the receipts of their rosters.

use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::*;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

use crate::mint::{MINT, Mint, SMALL, acceptance};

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
