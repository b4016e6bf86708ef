//! A payment that is taken offline, against a payer who tries everything.

use std::{collections::BTreeSet, sync::Arc};

use harbormint_crypto::{ed25519::SigningKey, tweak::BaseKey};
use harbormint_protocol::{
    Amount, Denomination, FederationId, Inputs, Lock, LockedNote, LockedToken, Nonce, Payee,
    Rejection, Request, Salt, Tag, Terms, encode, limits::PASTED_BYTES_MAX,
};
use harbormint_wallet::{Backup, Balance, Kind, Status};

use crate::{Member, fake::World, spendable, token};

/// A note of 2^`signed_as` that claims to be one of 2^`exponent`, made out of nothing.
pub fn note(world: &World, payee: &Payee, nonce: u8, exponent: u8, signed_as: usize) -> LockedNote {
    let keyset = world.dealt.federation.active_keyset().id();
    let denomination = Denomination::new(exponent).unwrap();
    let lock = Lock { keyset, denomination, nonce: Nonce([nonce; 32]) };
    let signature = world.dealt.mint_keys[signed_as].sign_message(&payee.serial(&lock).0);
    LockedNote { lock, signature }
}

/// Alice has 100 − 37 left, and a token for Bob.
async fn paid(world: &Arc<World>) -> (Member, Member, LockedToken) {
    let (mut alice, bob) = (Member::funded(world, 100).await, Member::new(world));
    let (_, token) = alice.lock(&world.honest(), Amount(37), bob.payee().unwrap()).await.unwrap();
    (alice, bob, token.to_string().parse().unwrap())
}

#[tokio::test(start_paused = true)]
async fn a_locked_payment_is_accepted_offline_and_spent_later() {
    let world = World::new(1);
    let (mut alice, mut bob, token) = paid(&world).await;
    assert_eq!(alice.holds(), Balance { unclaimed: Amount(37), ..spendable(63) });
    bob.accept_offline(&token).unwrap();
    assert_eq!(bob.holds(), Balance { locked: Amount(37), ..spendable(0) });
    // A token would give the payer the key of the whole address.
    assert_eq!(bob.send(Amount(1)).unwrap_err().code(), 712);
    assert!(alice.check_sent(&world.honest()).await.unwrap().is_empty());

    let bob = bob.restart();
    bob.resume(&world.honest()).await.unwrap();
    assert_eq!(alice.check_sent(&world.honest()).await.unwrap()[0].status, Status::Done);
    alice.prove(&world, 63).await;
    bob.prove(&world, 37).await;
}

#[tokio::test(start_paused = true)]
async fn the_payer_cannot_spend_what_it_has_locked() {
    let world = World::new(1);
    let (mut alice, mut bob, token) = paid(&world).await;
    let (network, number) = (world.honest(), alice.history(1).unwrap()[0].number);
    assert_eq!(alice.take_back(&network, number).await.unwrap_err().code(), 717);
    assert_eq!(alice.accept(&network, &token).await.unwrap_err().code(), 717);
    assert_eq!(alice.recover(&network, &token).await.unwrap_err().code(), 717);

    // It knows the nonce and the tweak, and has a key of its own to apply that to.
    let (locked, thief) = (token.notes[0], SigningKey::from_seed(token.notes[0].lock.nonce.0));
    let inputs = Inputs::Notes(vec![token.payee.note(&locked)]);
    let outputs = world.state().seen.last().unwrap().terms.outputs[..1].to_vec();
    let terms = Terms { tag: Tag::of(&thief), keyset: locked.lock.keyset, outputs, payout: None };
    let id = terms.id(token.payee.federation, inputs.digest()).0;
    for witness in [thief.sign(&id), token.payee.unlock(&locked.lock, &thief).sign(&id)] {
        let witnesses = vec![thief.sign(&id), witness];
        let theft = Request { inputs: inputs.clone(), terms: terms.clone(), witnesses };
        assert_eq!(world.order(Arc::new(theft)), Err(Rejection::BadWitness));
    }
    bob.accept(&network, &token).await.unwrap();
    bob.prove(&world, 37).await;
}

#[tokio::test(start_paused = true)]
async fn no_note_is_accepted_twice_however_it_is_wrapped() {
    let world = World::new(1);
    let mut bob = Member::new(&world);
    let payee = bob.payee().unwrap();
    let [old, fresh] = [1, 2].map(|nonce| note(&world, &payee, nonce, 3, 3));
    let wrap = |notes: &[LockedNote]| LockedToken { payee, notes: notes.to_vec() };
    assert_eq!(bob.accept_offline(&wrap(&[old, old])).unwrap_err().code(), 107);
    bob.accept_offline(&wrap(&[old])).unwrap();

    // Both before the note is reissued and after.
    for _ in 0..2 {
        bob = bob.restart();
        let before = bob.holds();
        for notes in [&[old][..], &[fresh, old]] {
            assert_eq!(bob.accept_offline(&wrap(notes)).unwrap_err().code(), 715);
        }
        assert_eq!(bob.holds(), before);
        bob.resume(&world.honest()).await.unwrap();
    }
    bob.accept(&world.honest(), &wrap(&[fresh])).await.unwrap();
    bob.prove(&world, 16).await;
}

#[tokio::test(start_paused = true)]
async fn one_nonce_at_two_values_makes_two_notes() {
    let world = World::new(1);
    let mut bob = Member::new(&world);
    let payee = bob.payee().unwrap();
    for exponent in [0, 9] {
        let notes = vec![note(&world, &payee, 1, exponent, exponent.into())];
        bob.accept_offline(&LockedToken { payee, notes }).unwrap();
    }
    bob.resume(&world.honest()).await.unwrap();
    bob.prove(&world, 513).await;
}

#[test]
fn a_note_that_is_not_what_the_token_says_is_refused() {
    let world = World::new(1);
    let mut bob = Member::new(&world);
    let payee = bob.payee().unwrap();
    let own = Payee { key: BaseKey::of(&SigningKey::from_seed([1; 32])), ..payee };
    let abroad = Payee { federation: FederationId([1; 32]), ..payee };
    let sound = note(&world, &payee, 1, 3, 3);
    let bearer = LockedNote { signature: token(&world, &[3]).notes[0].note.signature, ..sound };
    for (payee, note, code) in [
        (payee, note(&world, &payee, 1, 3, 2), 111),
        (payee, note(&world, &own, 1, 3, 3), 111),
        (payee, bearer, 111),
        (own, note(&world, &own, 1, 3, 3), 717),
        (abroad, note(&world, &abroad, 1, 3, 3), 714),
    ] {
        let token = LockedToken { payee, notes: vec![note] };
        assert_eq!(bob.accept_offline(&token).unwrap_err().code(), code);
    }
    assert_eq!(bob.holds(), spendable(0));
}

#[tokio::test(start_paused = true)]
async fn a_token_pays_no_second_device_but_can_be_recovered_on_one() {
    let world = World::new(1);
    let (_, mut till, token) = paid(&world).await;
    let (mut backup, mut laptop) = (till.copy(), Member::with_seed(&world, till.seed()));
    till.accept_offline(&token).unwrap();
    backup.restore(&world.honest(), None).await.unwrap();
    for other in [&mut backup, &mut laptop] {
        assert_eq!(other.accept_offline(&token).unwrap_err().code(), 718);
        assert_eq!(other.accept(&world.honest(), &token).await.unwrap_err().code(), 718);
    }

    laptop.recover(&world.honest(), &token).await.unwrap();
    assert_eq!(backup.recover(&world.honest(), &token).await.unwrap_err().code(), 201);
    laptop.prove(&world, 37).await;
}

#[tokio::test(start_paused = true)]
async fn the_guardians_see_neither_the_address_nor_a_serial_twice() {
    let world = World::new(1);
    let (mut alice, mut bob, first) = paid(&world).await;
    let (_, second) = alice.lock(&world.honest(), Amount(37), first.payee).await.unwrap();
    let mut secrets = vec![first.payee.key.encode().0];
    for token in [&first, &second] {
        secrets.extend(token.notes.iter().map(|locked| locked.lock.nonce.0));
        bob.accept(&world.honest(), token).await.unwrap();
    }
    let seen = encode(&world.state().seen);
    assert!(!seen.windows(32).any(|bytes| secrets.iter().any(|secret| secret == bytes)));
    let serials = [first, second].map(|token| token.plain_notes()).concat();
    assert_eq!(serials.iter().map(|note| note.serial).collect::<BTreeSet<_>>().len(), 6);
}

#[tokio::test(start_paused = true)]
async fn locking_takes_any_number_of_notes_and_only_this_mints_addresses() {
    let world = World::new(1);
    let mut alice = Member::new(&world);
    for _ in 0..270 {
        alice.receive(&world.honest(), &token(&world, &[0])).await.unwrap();
    }
    let payee = alice.payee().unwrap();
    let abroad = Payee { federation: FederationId([1; 32]), ..payee };
    assert_eq!(alice.lock(&world.honest(), Amount(1), abroad).await.unwrap_err().code(), 714);
    let (_, token) = alice.lock(&world.honest(), Amount(269), payee).await.unwrap();
    alice.accept(&world.honest(), &token).await.unwrap();
    alice.prove(&world, 270).await;
}

#[tokio::test(start_paused = true)]
async fn a_payrolls_backup_is_short_enough_for_a_restore_to_read() {
    let world = World::new(1);
    let mut payroll = Member::funded(&world, 100).await;
    let first = Member::new(&world).payee().unwrap();
    let (mut lock, _) = payroll.lock(&world.honest(), Amount(8), first).await.unwrap();
    let mut file = payroll.file();
    let rows = file.transaction().unwrap();
    for _ in 0..8_000 {
        lock.number += 1;
        lock.kind = Kind::Lock(Payee { salt: Salt(crate::host().random()), ..first });
        let insert = "INSERT INTO operations VALUES (?, ?, ?, 0)";
        let token =
            "INSERT INTO locked_tokens SELECT ?, token, telltale FROM locked_tokens LIMIT 1";
        rows.execute(token, [lock.number]).unwrap();
        rows.execute(insert, (lock.number, encode(&lock.status), encode(&lock))).unwrap();
    }
    rows.commit().unwrap();
    let payees: String =
        payroll.open_payees().unwrap().iter().map(|it| format!("\n{it}")).collect();
    let backup: Backup = format!("{}{payees}", *payroll.seed().words()).parse().unwrap();
    assert!(backup.paid.contains(&first) && 2 * payees.len() < PASTED_BYTES_MAX);
}
