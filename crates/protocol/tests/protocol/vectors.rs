//! Golden bytes for every message, kept in `docs/protocol-vectors.txt`.
//!
//! A change to that file breaks every other client. If that is meant, `UPDATE_VECTORS=1` writes it.
//! Nothing here is random: `docs/protocol.md` gives the recipe for each key.

use std::{env, fmt::Display, fs, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::{
    bls::{BlindedMessage, Combiner, SecretKey, sign_all},
    ed25519::{PublicKey, SigningKey},
    tweak::BaseKey,
};
use harbormint_protocol::*;

use crate::mint::{Mint, denomination};

const DOCS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs");

#[test]
fn the_published_vectors_are_true() {
    let (path, vectors) = (format!("{DOCS}/protocol-vectors.txt"), vectors());
    if env::var_os("UPDATE_VECTORS").is_some() {
        fs::write(&path, vectors.join("\n") + "\n").unwrap();
    }
    let published = fs::read_to_string(path).unwrap();
    for (published, ours) in published.lines().zip(&vectors) {
        assert_eq!(published, ours);
    }
    assert_eq!(published.lines().count(), vectors.len());

    let document = fs::read_to_string(format!("{DOCS}/protocol.md")).unwrap();
    let quoted = document.split("```vectors\n").nth(1).unwrap().split("```").next().unwrap();
    assert!(quoted.lines().all(|line| vectors.iter().any(|vector| vector == line)), "{quoted}");
}

#[test]
fn every_error_number_is_documented() {
    let document = fs::read_to_string(format!("{DOCS}/protocol.md")).unwrap();
    for byte in 0..=u8::MAX {
        if decode::<Rejection>(&[byte]).is_ok() || decode::<Conflict>(&[byte]).is_ok() {
            assert!(document.contains(&format!("| {byte} |")), "{byte} is missing");
        }
    }
}

/// Lines of the form `name = value`.
#[derive(Default)]
struct Vectors(Vec<String>);

impl Vectors {
    fn text(&mut self, name: &str, value: impl Display) {
        self.0.push(format!("{name} = {value}"));
    }

    fn bytes<T: BorshSerialize + BorshDeserialize>(&mut self, name: &str, value: T) -> T {
        let bytes = encode(&value);
        assert_eq!(encode(&decode::<T>(&bytes).unwrap()), bytes, "{name}");
        self.text(name, hex::encode(bytes));
        value
    }
}

fn vectors() -> Vec<String> {
    let (mint, mut out) = (mint(), Vectors::default());
    let federation = mint.federation();
    out.text("federation.charter", hex::encode(encode(federation.charter())));
    out.bytes(
        "federation.mint_key_3",
        federation.active_keyset().mint_key(denomination(3)).encode(),
    );
    out.bytes("federation.keyset_id", federation.active_keyset().id());
    out.bytes("federation.id", federation.id());
    out.bytes("federation.fingerprint", federation.fingerprint());

    let request = redemption(&mint, &mut out);
    let deposit = deposit(&mint, &mut out);
    let said = statements(&mint, &request, deposit, &mut out);
    conversation(&mint, &request, &said, &mut out);
    locked(&mint, &mut out);
    salted(&mint, &request, &mut out);
    out.0
}

/// Redeems 5 of a note of 8, takes 2 in change, and pays the fee of 1.
fn redemption(mint: &Mint, out: &mut Vectors) -> Arc<Request> {
    let federation = mint.federation();
    let keyset = federation.active_keyset().id();
    let (input, tag) = (mint.0.mint(denomination(3), seeded(0x21)), seeded(0x22));
    out.bytes("note.serial", input.note.serial);
    out.bytes("note.signature", input.note.signature);
    out.bytes("note.ledger_key", input.note.serial.ledger_key());
    out.bytes("note", input.note).verify(federation).unwrap();

    let secret = OutputSecret::from_seed(denomination(1), &[0x23; 32]);
    out.bytes("output.serial", secret.serial());
    out.bytes("output.blinded", secret.output().blinded);
    let account = Account(seeded(0x24).public().0);
    let payout = Some(Payout { account, amount: Amount(5) });
    let terms = Terms { tag: Tag::of(&tag), keyset, outputs: vec![secret.output()], payout };
    let request = Request::spend(federation.id(), std::slice::from_ref(&input), terms, &tag);
    mint.verify(&request).unwrap();
    out.bytes("request.inputs_digest", request.inputs.digest());
    out.bytes("request.tag_ledger_key", request.terms.tag.ledger_key());
    let id = out.bytes("request.id", request.id(federation.id()));
    out.bytes("request.summary", request.summary());

    let shares = [0, 1, 3].map(|guardian| {
        out.bytes(&format!("output.share_{guardian}"), mint.shares(guardian, &request.terms)[0])
    });
    let combined = Combiner::new(&[0, 1, 3], 4).unwrap().combine_all(&[&shares])[0].unwrap();
    let change = secret.unblind(keyset, &out.bytes("output.blind_signature", combined)).unwrap();
    change.note.verify(federation).unwrap();
    out.bytes("output.signature", change.note.signature);
    out.bytes("paid", Paid::sign(&mint.0.reserve, federation.id(), vec![id]));

    let mut invite = Invite::new(federation, vec!["http://gateway".into()]);
    invite.guardians.truncate(federation.f() + 1);
    out.text("text.invite", invite);
    out.text("text.token", Token { root: None, federation: federation.id(), notes: vec![input] });
    out.text("text.address", Address(account));
    Arc::new(out.bytes("request", request))
}

/// The same redemption with a salt, which the old witnesses do not cover.
fn salted(mint: &Mint, plain: &Request, out: &mut Vectors) {
    let inputs = Inputs::Salted(plain.inputs.notes().into(), Salt([0x25; 16]));
    let mut request = Request { inputs, ..plain.clone() };
    assert_eq!(mint.verify(&request).err(), Some(Rejection::BadWitness));
    out.bytes("salted.inputs_digest", request.inputs.digest());
    let id = out.bytes("salted.id", request.id(mint.federation().id()));
    request.witnesses = [0x22, 0x21].map(|key| seeded(key).sign(&id.0)).into();
    mint.verify(&request).unwrap();
    assert_eq!(request.inputs.ledger_keys(), plain.inputs.ledger_keys());
    out.bytes("salted.request", request);

    let inputs =
        Inputs::Restoring(plain.inputs.notes().into(), Salt([0x25; 16]), NoticeMac([0x26; 8]));
    out.bytes("restoring.inputs_digest", inputs.digest());
    let keys = [0x22, 0x21].map(seeded);
    let request = Request::signed(mint.federation().id(), inputs, plain.terms.clone(), &keys);
    mint.verify(&request).unwrap();
    let notice = out.bytes("restoring.notice", request.restore_notice().unwrap());
    out.bytes("restoring.request", request);
    let (nonce, page) = (NONCE, NoticePage(2));
    let reading = Reading { nonce, position: MARK.position, items: vec![notice] };
    out.bytes("restoring.query", Query::List { nonce, page });
    out.bytes("restoring.statement", Statement::Listed(Listing { page, count: 513, reading }));

    let inputs = Inputs::WithMemo(plain.inputs.notes().into(), Salt([0x25; 16]), Memo([0x27; 56]));
    out.bytes("memo.inputs_digest", inputs.digest());
    let (tag, memo) = (plain.terms.tag, inputs.memo());
    let request = Request::signed(mint.federation().id(), inputs, plain.terms.clone(), &keys);
    mint.verify(&request).unwrap();
    out.bytes("memo.request", request);
    out.bytes("memo.query", Query::Recall { nonce, tags: vec![tag] });
    let reading = Reading { nonce, position: MARK.position, items: vec![(tag, memo)] };
    out.bytes("memo.statement", Statement::Recalled(reading));

    let (notes, second) = (plain.inputs.notes().into(), SigningKey::from_seed([0x28; 32]));
    let inputs = Inputs::WithSecondTag(notes, Salt([0x25; 16]), Memo([0x27; 56]), Tag::of(&second));
    out.bytes("second_tag.inputs_digest", inputs.digest());
    let signed_by = |last| {
        let keys = keys.iter().chain([last]);
        Request::signed(mint.federation().id(), inputs.clone(), plain.terms.clone(), keys)
    };
    assert_eq!(mint.verify(&signed_by(&keys[0])).err(), Some(Rejection::BadWitness));
    mint.verify(&signed_by(&second)).unwrap();
    out.bytes("second_tag.request", signed_by(&second));
}

fn deposit(mint: &Mint, out: &mut Vectors) -> Deposit {
    let (federation, claim, tag) = (mint.federation(), seeded(0x31), seeded(0x32));
    let transfer = TransferId([0x33; 32]);
    let deposit = Deposit { transfer, amount: Amount(4), claim: claim.public() };
    let terms = Terms {
        tag: Tag::of(&tag),
        keyset: federation.active_keyset().id(),
        outputs: vec![OutputSecret::from_seed(denomination(1), &[0x34; 32]).output()],
        payout: None,
    };
    let request = Request::deposit(federation.id(), certify(mint, deposit), &claim, terms, &tag);
    mint.verify(&request).unwrap();
    out.bytes("deposit.ledger_key", transfer.ledger_key());
    out.bytes("deposit.id", request.id(federation.id()));
    out.bytes("deposit.request", request);
    deposit
}

/// One bulletin of guardian 0, with a statement of each kind.
fn statements(mint: &Mint, request: &Request, deposit: Deposit, out: &mut Vectors) -> OpenBulletin {
    let (id, terms) = (request.id(mint.federation().id()), &request.terms);
    let acceptance = Acceptance { id, position: Position(2), payout: terms.payout };
    let record = Record {
        acceptance,
        inputs_digest: request.inputs.digest(),
        keyset: terms.keyset,
        denominations: vec![denomination(1)],
    };
    let (nonce, position) = (NONCE, MARK.position);
    let spent = vec![(request.inputs.notes()[0].serial, true)];
    let records = vec![(terms.tag, Some(record)), (Tag([0x43; 32]), None)];
    let statements = [
        ("accepted", Statement::Accepted(acceptance)),
        ("refused", Statement::Refused(REFUSAL)),
        ("shares", Statement::Shares(Shares { id, shares: mint.shares(0, terms) })),
        ("deposited", Statement::Deposited(deposit)),
        ("checked", Statement::Checked(Reading { nonce, position, items: spent })),
        ("found", Statement::Found(Reading { nonce, position, items: records })),
    ];
    let statements = statements.map(|(name, said)| out.bytes(&format!("statement.{name}"), said));
    let bulletin = mint.bulletin(0, MARK, statements.into());
    out.bytes("attested.first", bulletin.attested(0));
    out.bytes("attested.last", bulletin.attested(5));
    bulletin
}

fn conversation(mint: &Mint, request: &Arc<Request>, said: &OpenBulletin, out: &mut Vectors) {
    let Statement::Accepted(acceptance) = said.statements()[0] else { unreachable!() };
    let (id, tag, summary) = (acceptance.id, request.terms.tag, request.summary());
    let (serial, transfer) = (request.inputs.notes()[0].serial, TransferId([0x33; 32]));
    let receipt = out.bytes("receipt", certify(mint, acceptance));
    out.bytes("outcome.refused", Outcome::Refused(certify(mint, REFUSAL)));

    let say = |guardian, statement| mint.bulletin(guardian, MARK, vec![statement]).attested(0);
    let read = |guardian, spent| {
        let reading =
            Reading { nonce: NONCE, position: MARK.position, items: vec![(serial, spent)] };
        say(guardian, Statement::Checked(reading))
    };
    let borrowed = Statement::Shares(Shares { id, shares: mint.shares(0, &request.terms) });
    let (denial, truth) =
        (Refusal { id, ..REFUSAL }.statement(), Outcome::Accepted(receipt.clone()));
    let proofs = [
        Proof::BadShare { lie: say(3, borrowed), summary: summary.clone(), output: 0 },
        Proof::FalseOutcome { lie: say(3, denial), truth },
        Proof::FalseAbsence { lie: read(3, false), request: request.clone(), receipt },
        Proof::Outvoted { lie: read(3, false), others: vec![read(0, true), read(1, true)] },
    ];
    for proof in &proofs {
        assert_eq!(proof.culprit(mint.federation()), Some(GuardianId(3)));
        out.bytes(&format!("proof.{}", proof.offence()), proof.clone());
    }

    for (name, query) in [
        ("submit", Query::Submit(request.clone())),
        ("inquire", Query::Inquire(request.clone())),
        ("watch", Query::Watch { id, tag }),
        ("collect", Query::Collect(summary)),
        ("check", Query::Check { nonce: NONCE, serials: vec![serial] }),
        ("find", Query::Find { nonce: NONCE, tags: vec![tag] }),
        ("attest_deposit", Query::AttestDeposit(transfer)),
        ("accuse", Query::Accuse(Box::new(proofs[0].clone()))),
        ("ready", Query::Ready),
    ] {
        out.bytes(&format!("query.{name}"), query);
    }
    out.bytes("reply.bulletin", Reply::Bulletin(said.clone().into_bulletin()));
    let notices = vec![
        Notice::Rejected { id, rejection: Rejection::BadWitness },
        Notice::Busy { id, retry_after_ms: 250 },
        Notice::Known(id),
        Notice::NoSuchDeposit(transfer),
        Notice::Unreadable(Rejection::Malformed),
    ];
    out.bytes("reply.notices", Reply::Notices(notices));
    out.bytes("reply.ready", Reply::Notices(vec![Notice::Ready(true)]));
}

/// Locks a note of 8, which the payee then signs for.
fn locked(mint: &Mint, out: &mut Vectors) {
    let (federation, owner) = (mint.federation(), seeded(0x51));
    let (salt, key) = (Salt([0x52; 16]), BaseKey::of(&owner));
    let payee = out.bytes("locked.payee", Payee { federation: federation.id(), salt, key });
    let keyset = federation.active_keyset().id();
    let secret = LockedSecret::from_seed(&payee, keyset, denomination(3), &[0x53; 32]);
    let blinded = BlindedMessage::decode(&secret.output().blinded).unwrap();
    let locked = secret.unblind(&sign_all(&[(&mint.0.mint_keys[3], &blinded)])[0]).unwrap();
    payee.note(&locked).verify(federation).unwrap();
    out.bytes("locked.nonce", locked.lock.nonce);
    out.bytes("locked.tweak", hash("harbormint/1/lock", &(payee, locked.lock)));
    let serial = out.bytes("locked.serial", secret.serial());
    out.bytes("locked.blinded", blinded.encode());
    out.bytes("locked.signature", locked.signature);
    let witness = out.bytes("locked.witness", payee.unlock(&locked.lock, &owner).sign(&[0x54; 32]));
    assert!(PublicKey(serial.0).verify(&[0x54; 32], &witness));
    out.text("text.payee", payee);
    out.text("text.locked", LockedToken { payee, notes: vec![locked] });
}

const MARK: LedgerHead = LedgerHead { position: Position(3), head: Digest([0x41; 32]) };
const NONCE: Nonce = Nonce([0x42; 32]);
const REFUSAL: Refusal = Refusal { id: RequestId([0x44; 32]), conflict: Conflict::InputSpent };

/// By the first guardians, each in a bulletin that holds nothing else.
fn certify<F: Fact>(mint: &Mint, fact: F) -> Certificate<F> {
    let attest = |guardian| mint.bulletin(guardian, MARK, vec![fact.statement()]).attestation(0);
    Certificate::new(fact, (0..mint.federation().t() as u8).map(attest).collect())
}

fn seeded(byte: u8) -> SigningKey {
    SigningKey::from_seed([byte; 32])
}

/// Four guardians, who share the key of 2^d by the polynomial 1000 + d + 7x + 11x².
fn mint() -> Mint {
    let keys_at = |x: u64| -> Vec<_> {
        let key = |d: Denomination| {
            let mut bytes = [0; 32];
            let value = 1000 + u64::from(d.exponent()) + 7 * x + 11 * x * x;
            bytes[24..].copy_from_slice(&value.to_be_bytes());
            SecretKey::from_bytes(&bytes).unwrap()
        };
        Denomination::all().map(key).collect()
    };
    let (mint_keys, shares) = (keys_at(0), [1, 2, 3, 4].map(keys_at));
    let public = |(d, whole): (usize, &SecretKey)| DenominationKeys {
        mint: whole.public().encode(),
        shares: shares.iter().map(|held| held[d].public().encode()).collect(),
    };
    let denominations = mint_keys.iter().enumerate().map(public).collect();
    let keyset = KeysetSpec { suite: Suite::Bls12381G1, denominations };

    let (mut identities, reserve) = ([1, 2, 3, 4].map(seeded), seeded(5));
    identities.sort_by_key(SigningKey::public);
    let guardian = |(number, identity): (usize, &SigningKey)| Guardian {
        name: format!("g{number}"),
        identity: identity.public(),
        peer_address: format!("g{number}:1"),
        client_address: format!("g{number}:2"),
        url: format!("http://g{number}"),
    };
    let charter = Charter {
        name: "Example".into(),
        guardians: identities.iter().enumerate().map(guardian).collect(),
        reserve: ReserveInfo { identity: reserve.public(), url: "http://reserve".into() },
        epochs: EpochRules { blocks_max: 10, batch_bytes_max: 20_000_000, segment_entries_min: 30 },
        note_fee: NoteFee(Amount(1)),
        unit: None,
    };
    let keys = |(identity, held)| GuardianKeys { identity, shares: [(keyset.id(), held)].into() };
    let guardians = identities.into_iter().zip(shares).map(keys).collect();
    let federation = Federation::new(charter, vec![keyset]).unwrap();
    Mint(Dealt { federation, guardians, reserve, mint_keys })
}
