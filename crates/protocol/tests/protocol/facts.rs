//! What the ledger, the guardians and the wallets read off a value, and then trust.

use std::sync::Arc;

use harbormint_crypto::{
    bls::{BlindedMessage, Hint, sign_all},
    tweak::BaseKey,
};
use harbormint_protocol::*;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

use crate::mint::{MINT, acceptance, denomination, key, mark};

fn verify(request: &Request) -> Verified {
    let rng = &mut ChaCha20Rng::seed_from_u64(0);
    verify_all(MINT.federation(), [Arc::new(request.clone())], rng).remove(0).unwrap()
}

#[test]
fn hints_change_no_verdict_and_come_out_right() {
    let sound = Arc::new(MINT.sign(&MINT.draft("hints", &[0, 1], &[1, 0])));
    let mut forged = MINT.draft("forged", &[0, 1], &[1, 0]);
    forged.notes[0].note.signature = forged.notes[1].note.signature;
    let forged = Arc::new(MINT.sign(&forged));
    let verify = |hints: &[Hint]| {
        let requests = [&forged, &sound].map(|it| (it.clone(), hints));
        let verdicts =
            verify_inputs(MINT.federation(), requests, &mut ChaCha20Rng::seed_from_u64(0));
        verdicts.into_iter().map(|it| Ok(it?.hints().to_vec())).collect::<Vec<_>>()
    };
    let alone = verify(&[]);
    let [Err(Rejection::ForgedNote), Ok(right)] = &alone[..] else { panic!("{alone:?}") };
    assert_eq!(right.len(), 2);
    for hints in [&right[..], &right[..1], &[right[1], right[0]], &[Hint([7; 48]); 3]] {
        assert_eq!(verify(hints), alone);
    }
}

#[test]
fn a_verified_request_names_what_it_spends() {
    let draft = MINT.draft("facts", &[0, 1], &[1, 0]);
    let request = MINT.sign(&draft);
    let spent: Vec<_> = draft.notes.iter().map(|owned| owned.note.serial.ledger_key()).collect();
    let checked = verify(&request);
    let vouched = Verified::by_attesters(MINT.federation(), Arc::new(request.clone())).unwrap();
    for verified in [&checked, &vouched] {
        assert_eq!(verified.id(), request.id(MINT.federation().id()));
        assert_eq!(verified.inputs_digest(), request.inputs.digest());
        assert_eq!(verified.input_keys(), spent);
    }

    let entry = VerifiedEntry::Request(Arc::new(checked));
    assert_eq!(**entry.request().unwrap().request(), request);
}

#[test]
fn a_deposit_spends_its_transfer() {
    let (transfer, claim) = (TransferId([1; 32]), key("claim").public());
    let deposit = Certificate::new(Deposit { transfer, amount: Amount(1), claim }, Vec::new());
    assert_eq!(Inputs::Deposit(deposit).ledger_keys(), [transfer.ledger_key()]);
}

#[test]
fn the_fee_is_what_neither_outputs_nor_payout_take() {
    let mut request = MINT.sign(&MINT.draft("fee", &[4], &[2, 0]));
    let mut fee = |paid_out| {
        let payout = Payout { account: Account([1; 32]), amount: Amount(paid_out) };
        request.terms.payout = Some(payout);
        request.fee()
    };
    assert_eq!([fee(8), fee(11), fee(12)], [Ok(Amount(3)), Ok(Amount::ZERO), Err(Overflow)]);
}

#[test]
fn a_token_claims_the_sum_of_its_notes() {
    let notes = MINT.draft("token", &[3, 1], &[]).notes;
    let token = Token { root: None, federation: MINT.federation().id(), notes: notes.clone() };
    assert_eq!(token.plain_notes(), [notes[0].note, notes[1].note]);
    assert_eq!(token.amount(), Ok(Amount(10)));
}

#[test]
fn a_locked_token_claims_the_sum_of_its_notes() {
    let (federation, keyset) = (MINT.federation(), MINT.federation().active_keyset().id());
    let key = BaseKey::of(&key("payee"));
    let payee = Payee { federation: federation.id(), salt: Salt([1; 16]), key };
    let lock = |exponent: u8| {
        let secret =
            LockedSecret::from_seed(&payee, keyset, denomination(exponent), &[exponent; 32]);
        let blinded = BlindedMessage::decode(&secret.output().blinded).unwrap();
        secret.unblind(&sign_all(&[(&MINT.0.mint_keys[usize::from(exponent)], &blinded)])[0])
    };
    let token = LockedToken { payee, notes: vec![lock(3).unwrap(), lock(1).unwrap()] };
    let verdicts: Vec<_> = token.plain_notes().iter().map(|note| note.verify(federation)).collect();
    assert_eq!(verdicts, [Ok(()); 2]);
    assert_eq!(token.amount(), Ok(Amount(10)));
}

#[test]
fn a_bulletin_falls_into_statements_that_stand_alone() {
    let statements = [1, 2, 3].map(|position| acceptance(RequestId([0; 32]), position).statement());
    let parts = MINT.bulletin(4, mark(3, "true"), statements.to_vec()).into_attested();
    assert!(parts.iter().map(|part| &part.statement).eq(&statements));
    assert!(parts.iter().all(|part| part.signer(MINT.federation()) == Some(GuardianId(4))));
}

#[test]
fn guardians_are_numbered_from_zero() {
    assert_eq!(MINT.federation().n(), 7);
    assert!(MINT.federation().guardian_ids().eq((0..7).map(GuardianId)));
}

#[test]
fn an_invite_leads_to_its_gateways_and_then_to_its_guardians() {
    let (gateways, guardians) = (vec!["gateway".into()], vec!["guardian".into()]);
    let invite = Invite { fingerprint: Digest([0; 32]), gateways, guardians };
    assert!(invite.urls().eq(["gateway", "guardian"]));
}

#[test]
fn people_are_shown_the_numbers_that_travel() {
    assert_eq!(format!("{} {} {}", Amount(12), GuardianId(3), Position(45)), "12 3 45");
    assert_eq!([Rejection::ForgedNote.code(), Conflict::TagUsed.code()], [111, 202]);
    assert_eq!(
        "hmaddr1".parse::<Invite>().unwrap_err().to_string(),
        "this is the address of an account at the reserve, and not an invite code, \
         which would begin with \"hminvite1\""
    );
    assert_eq!(
        "hminvite1".parse::<Invite>().unwrap_err().to_string(),
        "the invite code is mistyped or cut short: copy it again, whole"
    );
}

#[test]
fn requests_of_every_kind_have_the_same_names_together_as_alone() {
    let sound = MINT.sign(&MINT.draft("names", &[0, 1], &[1, 0]));
    let vary = |number: u8| {
        let note = |at| Note { serial: Serial([number ^ at; 32]), ..sound.inputs.notes()[0] };
        let (notes, salt) = ((0..number).map(note).collect(), Salt([number; _]));
        let deposit = Deposit {
            transfer: TransferId([number; 32]),
            amount: Amount(1),
            claim: key("claim").public(),
        };
        let inputs = match number % 6 {
            0 => Inputs::Notes(notes),
            1 => Inputs::Salted(notes, salt),
            2 => Inputs::Restoring(notes, salt, NoticeMac([number; _])),
            3 => Inputs::WithMemo(notes, salt, Memo([number; _])),
            4 => Inputs::WithSecondTag(notes, salt, Memo([number; _]), Tag([!number; 32])),
            _ => Inputs::Deposit(Certificate::new(deposit, Vec::new())),
        };
        let outputs = vec![sound.terms.outputs[0]; usize::from(number) / 2];
        Request {
            inputs,
            terms: Terms { tag: Tag([number; 32]), outputs, ..sound.terms },
            witnesses: Vec::new(),
        }
    };
    let (federation, requests) = (MINT.federation().id(), Vec::from_iter((0..60).map(vary)));
    let alone = requests.iter().map(|it| Names {
        id: it.id(federation),
        inputs_digest: it.inputs.digest(),
        input_keys: it.inputs.ledger_keys(),
        tag_key: it.terms.tag.ledger_key(),
        second_tag_key: it.inputs.second_tag().map(|tag| tag.ledger_key()),
    });
    assert_eq!(Names::of_all(federation, &Vec::from_iter(&requests)), Vec::from_iter(alone));
}
