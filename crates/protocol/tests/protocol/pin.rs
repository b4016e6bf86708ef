//! What the reserve and the guardians sign about the reserve's journal.

use harbormint_protocol::*;

use crate::{eras::carried, mint::*};

const NONCE: Nonce = Nonce([1; 32]);

fn pin() -> ReserveCursor {
    ReserveCursor { generation: None, head: JournalHead::EMPTY.then(&1_u8) }
}

#[test]
fn a_pin_covers_every_movement_before_it() {
    let [one, other] = [1_u8, 2].map(|first| JournalHead::EMPTY.then(&first).then(&3_u8));
    assert_eq!((one.length, other.length), (2, 2));
    let [one, other] =
        [one, other].map(|head| ReserveCursor { generation: None, head }.ledger_key());
    assert_ne!(one, other);
}

#[test]
fn an_excerpt_answers_one_question() {
    let (reserve, finding) = (&SMALL.0.reserve, Finding::NoDeposit);
    let excerpt = Excerpt::sign(reserve, SMALL.id(), (NONCE, pin()), pin().head, finding);
    let changes: [fn(&mut Excerpt); 4] = [
        |it| it.nonce.0[0] += 1,
        |it| it.pin = ReserveCursor::default(),
        |it| it.head.length += 1,
        |it| it.finding = Finding::Diverged,
    ];
    each_spoils(&excerpt, |it| it.verify(SMALL.federation()), &changes);
}

#[test]
fn a_report_opens_only_for_its_guardian_and_nonce() {
    let report = CursorReport::sign(SMALL.identity(0), SMALL.id(), NONCE, pin());
    let open = |guardian, nonce| report.open(SMALL.federation(), GuardianId(guardian), nonce);
    assert_eq!(
        [open(0, NONCE), open(1, NONCE), open(0, Nonce([2; 32]))],
        [Some(pin()), None, None]
    );
}

#[test]
fn an_adoption_takes_t_approvals_of_an_adoption() {
    let adoption = Adoption { generation: None, credits: 1, head: pin().head };
    let sound = carried(&Motion::Adopt(adoption));
    let passes = |it: &Carried| AdoptionStep::Carried(it.clone()).verify(SMALL.federation());
    let changes: [fn(&mut Carried); 2] =
        [|it| it.approvals.truncate(2), |it| *it = carried(&Motion::Seal(Era::FIRST))];
    each_spoils(&sound, passes, &changes);
}
