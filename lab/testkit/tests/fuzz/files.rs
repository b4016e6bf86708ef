//! What people paste, and the files that a program is given.

use std::{fmt::Display, str::FromStr, sync::Arc};

use bech32::{Bech32m, Checksum, Hrp, primitives::decode::CheckedHrpstring};
use harbormint_crypto::tweak::BaseKey;
use harbormint_fuzz::Target;
use harbormint_protocol::*;
use harbormint_testkit::{bench::Workload, history::Event};
use harbormint_wallet::{Cause, Kind, Operation, Seed, Status};

use crate::samples::*;

#[test]
fn pasted_text() {
    let address = Address(Account([1; 32]));
    let seeds: [&dyn Display; _] =
        [&token(), &invite(), &address, &locked_token(), &payee(), &code()];
    let any = |bytes: &[u8]| {
        let text = String::from_utf8_lossy(bytes);
        let kinds = [
            is::<Token>,
            is::<Invite>,
            is::<Address>,
            is::<LockedToken>,
            is::<Payee>,
            is::<GuardianCode>,
        ];
        kinds.iter().any(|is| is(&text)).then_some(())
    };
    Target::new("pasted text", seeds.map(ToString::to_string)).run(any, drop);
}

#[test]
fn tokens() {
    let token = Token { notes: token().notes.split_off(1), ..token() };
    let (target, decode) = behind_the_checksum("token", &token);
    target.check_every(500).run(decode, |it: Token| {
        let is_genuine = |owned: &&OwnedNote| owned.note.verify(federation()).is_ok();
        assert!(
            it.notes.iter().take(2).filter(is_genuine).all(|it| it.note == token.notes[0].note)
        );
        it.amount().unwrap();
    });
}

#[test]
fn locked_tokens() {
    let genuine = locked_token();
    let (target, decode) = behind_the_checksum("locked token", &genuine);
    target.check_every(500).run(decode, |it: LockedToken| {
        for note in it.plain_notes().into_iter().take(2) {
            let is_ours = it.payee == genuine.payee && genuine.plain_notes() == [note];
            assert_eq!(note.verify(federation()).is_ok(), is_ours);
        }
        it.amount().unwrap();
    });
}

#[test]
fn payees() {
    let (target, decode) = behind_the_checksum("payee", &payee());
    let lock = locked_token().notes[0].lock;
    target.check_every(20).run(decode, |it: Payee| _ = it.serial(&lock));
}

#[test]
fn guardian_codes() {
    let (target, decode) = behind_the_checksum("guardian's code", &code());
    target.with_byte_strings().run(decode, drop::<GuardianCode>);
}

#[test]
fn recovery_words() {
    let decode = |bytes: &[u8]| Seed::from_words(str::from_utf8(bytes).ok()?);
    let seeds = [Seed::random(&mut rng()).words().to_string()];
    Target::new("recovery words", seeds).text().run(decode, |it| drop(it.words()));
}

/// A row of the wallet's database. The other rows hold parts of this, or of a token.
#[test]
fn wallet_operations() {
    let row = |kind: Kind, in_flight: Vec<(u64, Arc<Request>)>| {
        let (amount, receipts) = (Amount(3), vec![certify(acceptance())]);
        (
            1u64,
            2u64,
            kind,
            amount,
            Status::Failed(Cause::Spent),
            amount,
            amount,
            receipts,
            in_flight,
            true,
        )
    };
    let seeds = [row(Kind::Receive, vec![(1, spend())]), row(Kind::Lock(payee()), vec![])];
    target("wallet operation", seeds).run(canonical, |it: Operation| drop(it.failure()));
}

#[test]
fn invites() {
    let (target, decode) = behind_the_checksum("invite", &invite());
    target.with_byte_strings().run(decode, |it: Invite| _ = it.urls().count());
}

#[test]
fn addresses() {
    let (target, decode) = behind_the_checksum("address", &Address(Account([1; 32])));
    target.run(decode, drop::<Address>);
}

/// A whole file takes 200 subgroup checks, so most inputs go to its two halves.
#[test]
fn federation_files() {
    let mut keyset = federation().keyset_specs()[0].clone();
    keyset.denominations.truncate(1);
    keyset.denominations[0].shares.truncate(1);
    json("charter", federation().charter()).run(from_json, |it: Charter| _ = (it.check(), it.t()));
    json("keyset", &keyset).run(from_json, |it: KeysetSpec| _ = it.id());
    let use_it = |it: Federation| _ = (it.fingerprint(), it.active_keyset().id());
    json("whole federation file", federation()).fewer(500).run(from_json, use_it);
}

#[test]
fn key_files() {
    let mut keys = GuardianKeys::from_bytes(&DEALT.guardians[0].to_bytes()).unwrap();
    keys.shares.values_mut().for_each(|shares| shares.truncate(3));
    let target = Target::new("key file", [keys.to_bytes().to_vec()]).check_every(1_000);
    target.run(GuardianKeys::from_bytes, |keys| assert_eq!(keys.owner(federation()), None));
}

#[test]
fn workload_files() {
    let least = "name='a'\nguardians=4\n[[phase]]\nseconds=10\nrate=100\n\
                 [[shape]]\ninputs=2\noutputs=3\n[mix]\nreissue=1\n";
    let more = [
        "race=1\nforged=1\n[expect]\nliars=[3]\n",
        "[[fault]]\nkind='kill'\nguardians=[1]\n",
        "[[fault]]\nkind='slow'\nguardians='leader'\ndelay_ms=5\n",
    ];
    let whole = [
        include_str!("../../../../workloads/rough_day.toml"),
        include_str!("../../../../workloads/peak_rejoin.toml"),
    ];
    let decode = |bytes: &[u8]| str::from_utf8(bytes).ok()?.parse::<Workload>().ok();
    Target::new("workload", more.map(|more| format!("{least}{more}"))).text().run(decode, drop);
    Target::new("whole workload file", whole).text().fewer(50).run(decode, drop);
}

#[test]
fn history_files() {
    let seeds = [
        Event::FrameSent(GuardianId(1), vec![1; 20]),
        Event::Proof(Box::new(proofs().remove(0))),
        Event::ReserveIn(deposit()),
        Event::Read { asked_us: 1, believed: Vec::new(), answers: vec![say(0, checked(true))] },
    ];
    target("history event", seeds).with_byte_strings().run(canonical::<Event>, drop);
}

fn token() -> Token {
    Token { root: None, federation: federation().id(), notes: notes() }
}

fn payee() -> Payee {
    let key = BaseKey::decode(key(12).public()).unwrap();
    Payee { federation: federation().id(), salt: Salt([1; 16]), key }
}

fn locked_token() -> LockedToken {
    let Note { keyset, denomination, .. } = notes()[0].note;
    let (payee, lock) = (payee(), Lock { keyset, denomination, nonce: NONCE });
    let signature = DEALT.mint_keys[0].sign_message(&payee.serial(&lock).0);
    LockedToken { payee, notes: vec![LockedNote { lock, signature }] }
}

fn code() -> GuardianCode {
    GuardianCode { identity: key(1).public(), name: "Quay".into(), address: "quay:7400".into() }
}

fn is<T: FromStr>(text: &str) -> bool {
    text.parse::<T>().is_ok()
}

fn invite() -> Invite {
    let (gateways, guardians) = (vec!["http://a".into()], vec!["http://b".into(); 2]);
    Invite { fingerprint: Digest([1; 32]), gateways, guardians }
}

/// Mutates the bytes inside a text form, and gives each mutant a good checksum.
fn behind_the_checksum<T: Display + FromStr>(
    name: &'static str,
    seed: &T,
) -> (Target, impl Fn(&[u8]) -> Option<T> + use<T>) {
    let text = seed.to_string();
    let checked = CheckedHrpstring::new::<LongBech32m>(&text).unwrap();
    let (prefix, bytes): (Hrp, Vec<u8>) = (checked.hrp(), checked.byte_iter().collect());
    let decode =
        move |bytes: &[u8]| bech32::encode::<LongBech32m>(prefix, bytes).ok()?.parse().ok();
    (Target::new(name, [bytes]), decode)
}

enum LongBech32m {}

impl Checksum for LongBech32m {
    type MidstateRepr = u32;
    const CODE_LENGTH: usize = limits::TEXT_CHARS_MAX;
    const CHECKSUM_LENGTH: usize = Bech32m::CHECKSUM_LENGTH;
    const GENERATOR_SH: [u32; 5] = Bech32m::GENERATOR_SH;
    const TARGET_RESIDUE: u32 = Bech32m::TARGET_RESIDUE;
}

fn json(name: &'static str, seed: &impl serde::Serialize) -> Target {
    Target::new(name, [serde_json::to_vec(seed).unwrap()]).text()
}

fn from_json<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    serde_json::from_slice(bytes).ok()
}
