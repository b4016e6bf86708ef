//! One signature for many statements, and the Merkle paths that single them out.

use harbormint_protocol::{limits::*, *};

use crate::mint::{MINT, Mint, acceptance, mark};

fn statement(number: usize) -> Statement {
    acceptance(RequestId([0; 32]), number as u64).statement()
}

fn bulletin(statements: usize) -> OpenBulletin {
    MINT.bulletin(3, mark(9, "true"), (0..statements).map(statement).collect())
}

#[test]
fn a_path_leads_from_its_own_statement_and_from_no_other() {
    for size in (1..=17).chain([BULLETIN_STATEMENTS_MAX - 1, BULLETIN_STATEMENTS_MAX]) {
        let bulletin = bulletin(size).into_bulletin().open(MINT.federation()).unwrap();
        for index in (0..size).rev().take(17) {
            assert_eq!(bulletin.attested(index).signer(MINT.federation()), Some(GuardianId(3)));
            let attestation = bulletin.attestation(index);
            for other in [index ^ 1, size] {
                assert!(!attestation.verify(MINT.federation(), &statement(other)));
            }
        }
    }
}

#[test]
fn the_signature_covers_the_header_and_every_statement() {
    let changes: [fn(&mut Bulletin); 8] = [
        |bulletin| bulletin.header.guardian = GuardianId(4),
        |bulletin| bulletin.header.guardian = GuardianId(7),
        |bulletin| bulletin.header.mark.position.0 += 1,
        |bulletin| bulletin.header.mark.head.0[0] ^= 1,
        |bulletin| bulletin.statements[1] = statement(9),
        |bulletin| bulletin.statements.truncate(2),
        |bulletin| bulletin.statements.push(statement(2)),
        |bulletin| bulletin.statements.clear(),
    ];
    for (number, change) in changes.into_iter().enumerate() {
        let mut bulletin = bulletin(3).into_bulletin();
        change(&mut bulletin);
        assert!(bulletin.open(MINT.federation()).is_none(), "change {number}");
    }
}

#[test]
fn a_changed_path_leads_nowhere() {
    let changes: [fn(&mut Vec<Digest>); 4] = [
        |path| path.truncate(2),
        |path| path.push(path[0]),
        |path| path.reverse(),
        |path| path[1].0[0] ^= 1,
    ];
    for change in changes {
        let mut attested = bulletin(8).attested(5);
        change(&mut attested.attestation.path);
        assert_eq!(attested.signer(MINT.federation()), None);
    }
}

#[test]
fn an_overlong_path_is_not_even_climbed() {
    let mut attestation = bulletin(1).attestation(0);
    attestation.path = vec![Digest([0; 32]); PATH_LEN_MAX + 1];
    assert_eq!(attestation.signed(MINT.federation(), &statement(0)), None);
}

#[test]
fn a_guardian_of_two_federations_speaks_for_one_at_a_time() {
    let ours = Mint::new(4, 5);
    let mut charter = ours.federation().charter().clone();
    charter.name.push('2');
    let twin = Federation::new(charter, ours.federation().keyset_specs().to_vec()).unwrap();
    let said = ours.say(0, statement(1));
    assert_eq!((said.signer(ours.federation()), said.signer(&twin)), (Some(GuardianId(0)), None));
}
