//! What members, gateways and guardians send each other. No mutant may pass for something new.

use std::sync::Arc;

use harbormint_client::{
    Answer, Issued, Readings,
    gateway::{Problem, PublishedProof},
};
use harbormint_fuzz::Target;
use harbormint_gateway::GuardianAddress;
use harbormint_guardian::{Credits, Redemptions, RedemptionsQuery, Report, Totals};
use harbormint_protocol::*;

use crate::samples::*;

#[test]
fn requests() {
    let ids = [spend(), claim()].map(|request| request.id(federation().id()));
    let shaped = |bytes: &[u8]| {
        let request = Request::decode(bytes).ok()?;
        request.check_shape(federation()).is_ok().then_some(request)
    };
    target("request", [spend(), claim()]).check_every(50).run(shaped, |request| {
        let verdict = verify_all(federation(), [Arc::new(request)], &mut rng()).remove(0);
        assert!(verdict.is_err() || ids.contains(&verdict.unwrap().id()));
    });
}

#[test]
fn queries() {
    let (id, summary) = (acceptance().id, spend().summary());
    let shown = ShownReceipt { summary: Some(summary.clone()), ..certify(acceptance()).into() };
    let frames = [
        vec![Query::Submit(spend()), Query::Watch { id, tag: summary.terms.tag }],
        vec![Query::Inquire(claim()), Query::Ready],
        vec![Query::Collect(summary), Query::AttestDeposit(deposit().transfer)],
        vec![Query::Check { nonce: NONCE, serials: vec![Serial([1; 32]); 2] }],
        vec![Query::Find { nonce: NONCE, tags: vec![Tag([1; 32]); 2] }],
        vec![Query::Accuse(Box::new(proofs().remove(0)))],
        vec![Query::Show(Box::new(shown))],
    ];
    let look = |query: Query| match query {
        Query::Submit(request) | Query::Inquire(request) => {
            _ = (request.id(federation().id()), request.check_shape(federation()));
        }
        Query::Collect(summary) => _ = summary.id(federation().id()),
        Query::Accuse(proof) => _ = (proof.lie().attestation.guardian(), proof.offence()),
        Query::Show(shown) => _ = shown.summary.map(|summary| summary.id(federation().id())),
        _ => {}
    };
    target("queries", frames).run(canonical::<Vec<Query>>, |all| all.into_iter().for_each(look));
}

#[test]
fn replies() {
    let id = acceptance().id;
    let said = [
        vec![acceptance().statement(), wrong_shares()],
        vec![refusal().statement(), deposit().statement(), checked(true)],
        vec![found()],
    ];
    let notices = Reply::Notices(vec![
        Notice::Rejected { id, rejection: Rejection::ForgedNote },
        Notice::Busy { id, retry_after_ms: 5 },
        Notice::Known(id),
        Notice::Ready(true),
        Notice::NoPayoutRoom(id),
        Notice::AskAgain(harbormint_protocol::Topic::Request(id)),
        Notice::NoSuchDeposit(deposit().transfer),
        Notice::Unreadable(Rejection::Malformed),
    ]);
    let bulletins = said.clone().map(|said| Reply::Bulletin(bulletin(0, said).into_bulletin()));
    let seeds = bulletins.into_iter().chain([notices]);
    target("reply", seeds).check_every(20).run(canonical, |reply| {
        if let Reply::Bulletin(bulletin) = reply
            && let Some(open) = bulletin.open(federation())
        {
            assert!(open.statements().iter().all(|it| said.iter().any(|all| all.contains(it))));
        }
    });
}

#[test]
fn answers() {
    let (summary, fact, signatures) =
        (spend().summary(), acceptance(), signatures(&DEALT.mint_keys[1]));
    let issued = Answer::Issued(Issued { receipt: certify(fact), signatures: signatures.clone() });
    let (refused, refusal) = (Answer::Refused(certify(refusal())), refusal());
    assert!(issued.verify(federation(), &summary, &mut rng()));
    target("answer", [issued, refused]).check_every(50).run(canonical, |answer: Answer| {
        let is_true = match &answer {
            Answer::Issued(it) => it.receipt.fact == fact && it.signatures == signatures,
            Answer::Refused(it) => it.fact == refusal,
        };
        assert!(!answer.verify(federation(), &summary, &mut rng()) || is_true);
    });
}

#[test]
fn readings() {
    let serials: Vec<_> = notes().iter().map(|owned| owned.note.serial).collect();
    let tags = [spend().terms.tag, Tag([0; 32])];
    let by_three = |said: Statement| Readings((0..3).map(|by| say(by, said.clone())).collect());
    let seeds = [checked(true), found()].map(by_three);
    target("readings", seeds).check_every(50).run(canonical, |readings: Readings| {
        assert!(readings.spent(federation(), NONCE, &serials).is_none_or(|it| it == [true; 2]));
        let records = readings.records(federation(), NONCE, &tags);
        assert!(records.is_none_or(|it| it[0].is_some() && it[1].is_none()));
    });
}

#[test]
fn attested_deposits() {
    let fact = deposit();
    let check = |it: Certificate<Deposit>| assert!(!it.verify(federation()) || it.fact == fact);
    target("attested deposit", [certify(fact)]).check_every(50).run(canonical, check);
}

#[test]
fn accusations() {
    target("proof", proofs()).check_every(100).run(canonical, |proof: Proof| {
        assert!(proof.culprit(federation()).is_none_or(|culprit| culprit == GuardianId(0)));
    });
}

#[test]
fn gateway_errors() {
    let seeds = [
        r#"{"code":111,"message":"a note is forged"}"#,
        r#"{"code":301,"message":"busy","retry_after_ms":500}"#,
    ];
    let decode = |bytes: &[u8]| serde_json::from_slice::<Problem>(bytes).ok();
    Target::new("gateway error", seeds).text().run(decode, |problem| {
        assert!(!harbormint_client::Error::from(problem).to_string().contains(char::is_control));
    });
}

#[test]
fn published_proofs() {
    let (guardian, offence, proof) = (GuardianId(0), "bad_share".into(), encode(&proofs()[0]));
    let seed = PublishedProof { guardian, offence, lied_at_ms: 1, proved_at_ms: 2, proof };
    let decode = |bytes: &[u8]| serde_json::from_slice::<Vec<PublishedProof>>(bytes).ok();
    let target = Target::new("published proofs", [serde_json::to_vec(&[seed]).unwrap()]);
    target.text().run(decode, |all| all.iter().for_each(|it| drop(it.decode())));
}

#[test]
fn audit_redemptions() {
    let ids = vec![RequestId([1; 32]), RequestId([2; 32])];
    let query = RedemptionsQuery { nonce: Nonce([3; _]), end: Position(9), ids };
    let (identity, positions) = (&DEALT.guardians[0].identity, vec![None, Some(Position(4))]);
    let page = Redemptions::sign(identity, federation(), &query, positions);
    let seed = (query, page);
    let check = |it: (RedemptionsQuery, Redemptions)| {
        assert_eq!(it.1.verify(federation(), GuardianId(0), &it.0), it == seed);
    };
    target("audit redemptions", [seed.clone()]).check_every(50).run(canonical, check);
}

#[test]
fn audit_credits() {
    let credits = vec![(TransferId([1; 32]), Amount(7)); 2];
    let page = Credits::sign(&DEALT.guardians[0].identity, federation(), 3, credits);
    target("audit credits", [page.clone()]).check_every(50).run(canonical, |it: Credits| {
        assert_eq!(it.verify(federation(), GuardianId(0), 3..5), it == page);
        assert!([3..4, 3..6, 4..6].iter().all(|at| !it.verify(
            federation(),
            GuardianId(0),
            at.clone()
        )));
    });
}

#[test]
fn audit_reports() {
    let totals = Totals {
        position: Position(9),
        deposited: 7,
        redeemed: 2,
        fees: 1,
        outstanding: 4,
        closed_keysets: 0,
        credits: 1,
        settled: Default::default(),
        unpaid: 0,
        oldest_unpaid: None,
    };
    let report = Report::sign(&DEALT.guardians[0].identity, federation(), NONCE, totals, 3, false);
    target("audit report", [report]).check_every(50).run(canonical, |it: Report| {
        assert_eq!(it.verify(federation(), GuardianId(0), NONCE), it == report);
    });
}

/// Ids and nonces in the paths of URLs are all read by this code.
#[test]
fn hexadecimal_ids() {
    let decode = |bytes: &[u8]| str::from_utf8(bytes).ok()?.parse::<Nonce>().ok();
    Target::new("hexadecimal id", [NONCE.to_string()]).run(decode, drop);
}

#[test]
fn guardian_addresses() {
    let decode = |bytes: &[u8]| str::from_utf8(bytes).ok()?.parse::<GuardianAddress>().ok();
    Target::new("gateway's address of a guardian", ["3=quay:7401"]).text().run(decode, drop);
}
