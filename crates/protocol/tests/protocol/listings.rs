//! Restore notices and memos are never lost, so a guardian that loses one contradicts the others.

use harbormint_protocol::*;

use crate::mint::SMALL;

fn reading<T>(position: u64, items: Vec<T>) -> Reading<T> {
    Reading { nonce: Nonce([0; 32]), position: Position(position), items }
}

fn listed(position: u64, page: u32, count: u64, ids: &[u8]) -> Statement {
    let notice = |id: &u8| RestoreNotice { id: NoticeId([*id; 16]), mac: NoticeMac([0; 8]) };
    let reading = reading(position, ids.iter().map(notice).collect());
    Statement::Listed(Listing { page: NoticePage(page), count, reading })
}

fn contradict(one: &Statement, other: Statement) -> bool {
    let (one, other) = (SMALL.say(0, one.clone()), SMALL.say(1, other));
    assert!(one.attestation.verify(SMALL.federation(), &one.statement));
    assert_eq!(one.contradicts(&other), other.contradicts(&one));
    one.contradicts(&other)
}

#[test]
fn the_list_of_notices_only_grows() {
    let first = listed(5, 0, 2, &[1, 2]);
    let honest = [first.clone(), listed(6, 0, 3, &[1, 2, 3]), listed(6, 1, 2, &[])];
    assert_eq!(honest.map(|it| contradict(&first, it)), [false; 3]);
    let lies = [listed(6, 0, 2, &[1, 3]), listed(6, 1, 1, &[])];
    assert_eq!(lies.map(|it| contradict(&first, it)), [true; 2]);
}

#[test]
fn a_memo_stays() {
    let recalled = |at, memo| Statement::Recalled(reading(at, vec![(Tag([1; 32]), memo)]));
    let filed = recalled(5, Some(Memo([1; _])));
    assert_eq!([4, 6].map(|at| contradict(&filed, recalled(at, None))), [false, true]);
}

#[test]
fn pages_leave_no_gap() {
    assert_eq!([0, 1, 2].map(|page| NoticePage(page).range()), [0..256, 256..512, 512..768]);
}

fn bulletin(statements: Vec<Statement>) -> Bulletin {
    let Attestation { header, signature, .. } = SMALL.say(0, listed(0, 0, 0, &[])).attestation;
    Bulletin { header, statements, signature }
}

#[test]
fn an_abridged_bulletin_has_each_page_once_and_comes_back_whole() {
    let (short, long, beyond) =
        (listed(5, 0, 2, &[1, 2]), listed(6, 0, 3, &[1, 2, 3]), listed(6, 1, 3, &[]));
    let statements = [&short, &beyond, &long, &short, &beyond, &long, &long].map(Statement::clone);
    let mut whole = bulletin(statements.into());
    let (mut sent, left_out) = (whole.clone(), Bulletin::repeated_bytes(&mut whole.statements));
    sent.abridge();
    assert_eq!([left_out, encode(&whole).len() - encode(&sent).len()], [8 * 24; 2]);
    assert_eq!((sent.unabridge(), &sent), (Some(left_out), &whole));
    assert_eq!((sent.unabridge(), &sent), (Some(0), &whole), "as from a guardian of 0.5");
    assert_eq!(encode(&Query::Abridge), [19]);
}

#[test]
fn a_short_bulletin_cannot_be_made_to_grow_beyond_a_frame() {
    let page = listed(5, 0, 256, &[1; 256]);
    let mut bomb = bulletin(vec![page; limits::BULLETIN_STATEMENTS_MAX]);
    bomb.abridge();
    let sent = encode(&bomb).len();
    assert_eq!(bomb.unabridge(), None);
    assert!(encode(&bomb).len() < sent + limits::FRAME_BYTES_MAX + 256 * 24);
}
