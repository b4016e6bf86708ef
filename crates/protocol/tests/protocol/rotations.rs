//! The form of a rotation's steps, and the keysets that amendments add.

use std::sync::Arc;

use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{limits::DENOMINATIONS, *};

use crate::{amendments::amend, mint::*};

const ATTEMPT: Digest = Digest([1; 32]);

fn is_valid(act: Act) -> bool {
    AmendmentStep::Rotation(RotationStep { attempt: ATTEMPT, act }).verify(SMALL.federation())
}

fn founding_keys(mint: &Mint) -> Arc<KeysetSpec> {
    Arc::new(mint.federation().keyset_specs()[0].clone())
}

fn signed(body: &DealingBody, signers: [&SigningKey; 2]) -> Act {
    let signatures = signers.map(|key| key.sign(&body.digest().0));
    Act::Deal(Arc::new(Dealing { body: body.clone(), signatures }))
}

#[test]
fn a_dealing_has_the_right_size_and_both_signatures() {
    let (point, ephemeral) = (founding_keys(&SMALL).denominations[0].mint, key("ephemeral"));
    let body = DealingBody {
        reshares: None,
        roster: 0,
        attempt: ATTEMPT,
        dealer: GuardianId(0),
        commitments: vec![point; 3 * DENOMINATIONS],
        proof: (point, [0; 32]),
        ephemeral: ephemeral.public(),
        shares: vec![SealedShares([[0; 32]; DENOMINATIONS]); 4],
    };
    let changes: [fn(&mut DealingBody); 5] = [
        |it| it.attempt.0[0] += 1,
        |it| it.dealer = GuardianId(1),
        |it| it.ephemeral = key("another's").public(),
        |it| it.commitments.truncate(2 * DENOMINATIONS),
        |it| it.shares.truncate(3),
    ];
    each_spoils(&body, |it| is_valid(signed(it, [SMALL.identity(0), &ephemeral])), &changes);
}

#[test]
fn votes_and_repairs_name_only_guardians() {
    let bars = |dealer| is_valid(Act::Vote(Proposal::Bar(GuardianId(dealer)), 0));
    assert_eq!([3, 4].map(bars), [true, false]);
    let announces = |mint| is_valid(Act::Vote(Proposal::Announce(founding_keys(mint)), 0));
    assert_eq!([&*SMALL, &*MINT].map(announces), [true, false]);
    let asks =
        |ids: &[u8]| is_valid(Act::AskForRepair(ids.iter().map(|it| GuardianId(*it)).collect()));
    assert!(asks(&[0, 1, 3]));
    assert!(!asks(&[0, 1]) && !asks(&[0, 1, 1]) && !asks(&[0, 1, 4]));
}

#[test]
fn a_keyset_is_new_when_it_is_announced_and_known_when_it_is_activated() {
    let federation = SMALL.federation().clone();
    let (old, new, fee) =
        (founding_keys(&SMALL), founding_keys(&Mint::new(4, 5)), NoteFee(Amount(3)));
    assert!(federation.could_add(&new) && !federation.could_add(&old));
    assert!(!amend(&federation, Change::AnnounceKeyset(old.clone(), fee)));
    assert!(!amend(&federation, Change::ActivateKeyset(new.id())));

    assert!(amend(&federation, Change::AnnounceKeyset(new.clone(), fee)));
    assert!(federation.amendments().announced().eq([&*new]));
    assert_eq!(federation.active_keyset().id(), old.id());
    assert!(amend(&federation, Change::ActivateKeyset(new.id())));
    let active = federation.active_keyset();
    assert_eq!((active.id(), active.note_fee()), (new.id(), fee));
}

/// Guardians check them all before they sign, so a wallet need not at each of its starts.
#[test]
fn share_keys_are_checked_before_they_are_announced_and_then_only_when_they_are_used() {
    let (federation, first) = (SMALL.federation().clone(), Denomination::all().next().unwrap());
    let mut keys = KeysetSpec::clone(&founding_keys(&Mint::new(4, 5)));
    keys.denominations[0].shares[1].0[95] ^= 1;
    assert!(!federation.could_add(&keys) && !keys.has_only_keys());
    let mut file = serde_json::to_value(&federation).unwrap();
    file["keysets"][0] = serde_json::to_value(&keys).unwrap();
    let refusal = serde_json::from_value::<Federation>(file).err().unwrap();
    assert_eq!(refusal.to_string(), FederationError::Keyset.to_string());

    assert!(amend(&federation, Change::AnnounceKeyset(keys.clone().into(), NoteFee::default())));
    let is_usable =
        |guardian| federation.share_key(keys.id(), first, GuardianId(guardian)).is_some();
    assert_eq!([0, 1].map(is_usable), [true, false]);
}

#[test]
fn a_ledgers_amendments_bring_their_keysets_and_drop_the_others() {
    let [(ours, lost), (ledger, kept)] = [5, 6].map(|seed| {
        let (federation, keys) = (SMALL.federation().clone(), founding_keys(&Mint::new(4, seed)));
        assert!(amend(&federation, Change::AnnounceKeyset(keys.clone(), NoteFee::default())));
        assert!(amend(&federation, Change::ActivateKeyset(keys.id())));
        (federation, keys.id())
    });
    let before = ours.amendments();
    assert!(ours.rely_on(&ledger.amendments()));
    assert_eq!((ours.active_keyset().id(), ours.keysets().count()), (kept, 2));
    assert!(ours.keyset(lost).is_none() && ours.once_known_keyset(lost).is_some());

    assert!(ours.rely_on(&before));
    assert_eq!((ours.active_keyset().id(), ours.keysets().count()), (lost, 2));
}

#[test]
fn every_program_gives_a_ledger_the_same_room_for_keysets_and_payouts() {
    use harbormint_protocol::limits::{ROTATIONS_BYTES_MAX, dealings_bytes, keyset_bytes};
    assert_eq!(MINT.federation().unpaid_per_lane_max(), 1632);
    let rotations_max = |n| ROTATIONS_BYTES_MAX / (dealings_bytes(n) + keyset_bytes(n));
    assert_eq!([&SMALL, &MINT].map(|it| rotations_max(it.federation().n())), [364, 146]);
}
