//! Seven become six or eight, and every keyset is shared anew.

use harbormint_ceremony::rotation::{FalseDealing, Repair, reshare};
use harbormint_crypto::{bls, ed25519::SigningKey};
use harbormint_protocol::{Denomination, Newcomer, SealedShares, Seating};

use super::*;

const ALL: &[u8] = &[0, 1, 2, 3, 4, 5, 6];
const STAYERS: &[u8] = &[0, 1, 3, 4, 5, 6];

impl Mint {
    /// Its operators have ordered `seating`, after one whole rotation.
    fn resizing(seating: Seating) -> Self {
        let mut mint = Self::new();
        [0, 100, 50].into_iter().for_each(|seconds| mint.run(seconds, FIVE));
        mint.carry(Change::ChangeRoster(seating.into(), TERMS));
        mint
    }

    fn replacement(&self) -> &harbormint_ledger::Replacement {
        self.books.amendments().replacements.current.as_ref().unwrap()
    }

    fn pledge(&mut self, lanes: &[u8]) {
        let order = self.replacement().order;
        lanes.iter().for_each(|lane| self.post(*lane, AmendmentStep::Pledge(order)));
    }

    /// The newcomer with this `key` says what it finds of the resharing under way.
    fn judge(&mut self, key: &SigningKey) -> Plea {
        let plea = judge(&self.guardians[0].0.federation, &self.rotation().sharing, key).unwrap();
        let (order, number) = (self.replacement().order, self.replacement().number + 1);
        self.post(0, AmendmentStep::Petition(Petition::sign(key, order, number, plea.clone())));
        plea
    }

    /// Guardian `cheat` deals the shares of `holder`, and may `spoil` what it has sealed.
    fn reshare_falsely(&mut self, cheat: u8, holder: u8, spoil: impl Fn(&mut [SealedShares])) {
        let sharing = &self.rotation().sharing;
        let (attempt, resharing) = (sharing.attempt, sharing.reshares.clone().unwrap());
        let dealer = (GuardianId(cheat), &DEALT.guardians[usize::from(cheat)].identity);
        let shares = &DEALT.guardians[usize::from(holder)].shares[&resharing.keyset];
        let mut dealing =
            reshare(&DEALT.federation, attempt, dealer, (shares, &resharing), &mut self.rng)
                .unwrap();
        // The ephemeral key is its last draw, of eight words.
        self.rng.set_word_pos(self.rng.get_word_pos() - 8);
        let ephemeral = SigningKey::random(&mut self.rng);
        spoil(&mut dealing.body.shares);
        dealing.signatures = [dealer.1, &ephemeral].map(|it| it.sign(&dealing.body.digest().0));
        self.act(cheat, Act::Deal(dealing.into()));
    }

    /// Each of `holders` starts in the next era. They are its whole roster, and hold a sharing of each old key.
    fn assert_reshared(&self, holders: Vec<GuardianKeys>) {
        let federation = Arc::new(DEALT.federation.clone());
        federation.follow(&self.books.amendments().chain.0);
        assert_eq!((federation.n(), federation.activated_keysets().len()), (holders.len(), 2));
        for keyset in federation.activated_keysets() {
            for denomination in Denomination::all() {
                let key = |id| federation.share_key(keyset.id(), denomination, id).unwrap().clone();
                let keys = Vec::from_iter(federation.guardian_ids().map(key));
                let takes = |t| bls::is_sharing(keyset.mint_key(denomination), &keys, t);
                assert!(takes(federation.t()) && !takes(federation.t() - 1));
            }
        }
        for keys in holders {
            let me = federation.find(&keys.identity.public()).unwrap();
            let keyring = Keyring::new(federation.clone(), me, keys.into());
            keyring.follow(self.books.amendments());
            for id in federation.activated_keysets().iter().map(|it| it.id()) {
                assert!(federation.are_shares(id, me, &keyring.shares(id).unwrap()));
            }
        }
    }
}

fn founders(seats: &[u8]) -> Vec<GuardianKeys> {
    let keys = |it: &u8| GuardianKeys::from_bytes(&DEALT.guardians[usize::from(*it)].to_bytes());
    seats.iter().filter_map(keys).collect()
}

fn newcomer() -> (SigningKey, Newcomer) {
    let rng = &mut ChaCha20Rng::seed_from_u64(2);
    let (key, seating) = Dealt::newcomer(&DEALT.federation, GuardianId(3), rng);
    (key, seating.newcomer().unwrap().clone())
}

#[test]
fn a_guardian_is_removed_without_its_help_once_all_that_stay_hold_their_shares() {
    let mut mint = Mint::resizing(Seating::Remove(GuardianId(2)));
    let links = mint.links();
    mint.run(0, &STAYERS[..5]);
    assert_eq!(mint.links(), links);
    mint.run(0, STAYERS);
    mint.pledge(FIVE);
    assert_eq!(mint.links(), links + 2);
    mint.pledge(&[5]);
    mint.assert_reshared(founders(STAYERS));
}

#[test]
fn a_cheat_that_deals_last_cannot_leave_one_guardian_without_shares() {
    let (victim, cheat, others) = (5_u8, 6, [0, 1, 2, 3, 4]);
    let mut mint = Mint::resizing(Seating::Remove(GuardianId(2)));
    let links = mint.links();
    mint.run(0, &others[..4]);
    let recipient = DEALT.guardians[usize::from(victim)].identity.public();
    let place = mint.rotation().sharing.place_of(&DEALT.federation, &recipient).unwrap();
    mint.reshare_falsely(cheat, cheat, |shares| shares[place.index()].0[0][31] ^= 1);

    // All the others vote for the sum, and the victim's complaint takes an hour.
    mint.run(0, &[&others[..], &[cheat]].concat());
    mint.run(3600, &others);
    assert_eq!((mint.rotation().votes.len(), mint.links()), (6, links));

    mint.run(0, ALL);
    assert_eq!(mint.named, [cheat].into());
    mint.pledge(STAYERS);
    mint.assert_reshared(founders(STAYERS));
}

#[test]
fn a_guardian_is_added_once_it_has_accepted_its_shares_of_each_keyset() {
    let (identity, newcomer) = newcomer();
    let mut mint = Mint::resizing(Seating::Add(newcomer));
    let links = mint.links();
    for reshared in 0..2 {
        mint.run(0, ALL);
        assert_eq!(mint.links(), links + reshared);
        assert!(matches!(mint.judge(&identity), Plea::Accept(_)));
    }
    // Six make a quorum of eight.
    mint.pledge(FIVE);
    assert_eq!(mint.links(), links + 2);
    mint.pledge(&[5]);
    let mut holders = founders(ALL);
    holders.push(GuardianKeys { identity, shares: [].into() });
    mint.assert_reshared(holders);
}

#[test]
fn a_dealer_of_another_secret_is_named_and_barred() {
    let mut mint = Mint::resizing(Seating::Remove(GuardianId(2)));
    mint.reshare_falsely(6, 5, |_| {});
    mint.run(0, STAYERS);
    assert_eq!(mint.named, [6].into());
    mint.pledge(&STAYERS[..5]);
    mint.assert_reshared(founders(STAYERS));
}

#[test]
fn a_newcomers_complaint_names_the_dealer_of_its_false_shares() {
    let (identity, newcomer) = newcomer();
    let mut mint = Mint::resizing(Seating::Add(newcomer));
    mint.reshare_falsely(6, 6, |shares| shares.iter_mut().for_each(|it| it.0[0][31] ^= 1));
    for id in 0..4 {
        let (keyring, rotator) = &mut mint.guardians[usize::from(id)];
        keyring.follow(mint.books.amendments());
        let due = rotator.due(&mint.books.amendments().rotations, mint.now_s, &mut mint.rng);
        // They only deal, so that the newcomer's is the one complaint.
        let dealing = due.steps.into_iter().find(|it| matches!(it.act, Act::Deal(_)));
        mint.post(id, AmendmentStep::Rotation(dealing.unwrap()));
    }
    assert!(matches!(mint.judge(&identity), Plea::Complain(_, GuardianId(6), _)));
    let sharing = mint.rotation().sharing.clone();
    let (&(dealer, accuser), disclosure) = sharing.complaints.first_key_value().unwrap();
    let dealing = sharing.dealing(dealer).unwrap().clone();
    let proof = FalseDealing { dealing, complaint: Some((accuser, *disclosure)) };
    assert_eq!(proof.culprit(&DEALT.federation), Some(GuardianId(6)));
    mint.run(0, ALL);
    assert!(mint.rotation().barred.contains(&dealer));
    assert!(matches!(mint.judge(&identity), Plea::Accept(_)));
}

#[test]
fn a_repair_has_other_pads_after_a_change_of_size() {
    let mut mint = Mint::resizing(Seating::Remove(GuardianId(6)));
    mint.run(0, ALL);
    mint.pledge(FIVE);
    let smaller = DEALT.federation.clone();
    smaller.follow(&mint.books.amendments().chain.0);
    assert_eq!((smaller.n(), smaller.t()), (6, 5));

    let (keys, keyset) = (&DEALT.guardians[0], DEALT.federation.active_keyset().id());
    let (asker, recipient) = (GuardianId(5), DEALT.guardians[5].identity.public());
    let helpers = &[0, 1, 2, 3, 4].map(GuardianId);
    let [before, after] = [&DEALT.federation, &smaller].map(|federation| {
        let repair = Repair { federation, keyset, asker, recipient, helpers };
        repair.piece((GuardianId(0), &keys.identity), &keys.shares[&keyset]).unwrap()
    });
    assert_ne!(before, after);
}

#[test]
fn a_later_order_drops_what_has_been_reshared() {
    let (identity, newcomer) = newcomer();
    let mut mint = Mint::resizing(Seating::Add(newcomer));
    mint.run(0, ALL);
    mint.judge(&identity);
    mint.now_s += 1;
    mint.carry(Change::ChangeRoster(Seating::Remove(GuardianId(0)).into(), TERMS));
    mint.run(0, ALL);
    mint.pledge(&[1, 2, 3, 4, 5]);
    mint.assert_reshared(founders(&ALL[1..]));
}
