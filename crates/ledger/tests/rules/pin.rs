//! What a cheat can order about the reserve cursor, with any excerpt that the reserve has ever signed.

use harbormint_ledger::{Trailer, redemption_in};
use harbormint_protocol::{
    Adoption, AdoptionStep, Carried, Digest, Excerpt, Finding, JournalHead, Memo, Motion, Nonce,
    ReserveCursor, Salt, decode, encode, limits::OUTPUTS_MAX,
};

use super::*;

/// The head of a journal with one movement for each letter.
fn head(journal: &str) -> JournalHead {
    journal.bytes().fold(JournalHead::EMPTY, |head, movement| head.then(&movement))
}

fn excerpt(pin: ReserveCursor, journal: &str, finding: Finding) -> VerifiedEntry {
    let (mint, asked) = (DEALT.federation.id(), (Nonce([0; 32]), pin));
    VerifiedEntry::Excerpt(
        Excerpt::sign(&DEALT.reserve, mint, asked, head(journal), finding).into(),
    )
}

fn extension(generation: Option<Digest>, from: &str, to: &str) -> VerifiedEntry {
    let hashes = (from.len() + 1..to.len()).map(|length| head(&to[..length]).hash).collect();
    excerpt(ReserveCursor { generation, head: head(from) }, to, Finding::Extends(hashes))
}

fn adoption(generation: Option<Digest>, credits: u64, journal: &str) -> VerifiedEntry {
    let motion = Motion::Adopt(Adoption { generation, credits, head: head(journal) });
    VerifiedEntry::Adoption(AdoptionStep::Carried(Carried { motion, approvals: vec![] }).into())
}

fn claim(transfer: u8) -> VerifiedEntry {
    entry(Request { inputs: deposit([transfer; 32], Amount(1)), ..request(transfer, &[0]) })
}

impl Ledger {
    fn cursor_after(&mut self, entries: &[VerifiedEntry]) -> ReserveCursor {
        self.decide(0, entries).unwrap();
        self.books.pinned().pin()
    }
}

#[test]
fn a_move_counts_only_if_it_passes_through_the_pin() {
    let mut ledger = Ledger::owing(0);
    for (from, to, pinned) in [
        ("", "ab", "ab"),
        ("", "a", "ab"),
        ("a", "axyz", "ab"),
        ("abc", "abcd", "ab"),
        // It has lost the race to the first.
        ("", "abc", "abc"),
        ("ab", "abxy", "abc"),
        ("ab", "abcd", "abcd"),
    ] {
        assert_eq!(
            ledger.cursor_after(&[extension(None, from, to)]).head,
            head(pinned),
            "{from} to {to}"
        );
    }
    assert_eq!(ledger.books.mark(), Ledger::owing(0).books.mark());
}

#[test]
fn a_pinned_ledger_settles_only_what_one_of_its_pins_covers() {
    let (mut ledger, redeemed) = (Ledger::owing(1), redemption(1, &[1]));
    let covered_by = |journal| {
        let finding = Finding::Paid(vec![redeemed.id(DEALT.federation.id())]);
        excerpt(ReserveCursor { generation: None, head: head(journal) }, journal, finding)
    };
    ledger.cursor_after(&[
        entry(redeemed.clone()),
        extension(None, "", "a"),
        extension(None, "a", "ab"),
    ]);
    ledger.cursor_after(&[paid([&redeemed]), covered_by("abc"), covered_by("x")]);
    assert_eq!(ledger.books.unpaid().count(), 1);
    ledger.cursor_after(&[covered_by("a")]);
    assert_eq!(ledger.books.unpaid().count(), 0);
}

#[test]
fn nothing_from_before_an_adoption_undoes_it() {
    let (mut ledger, redeemed) = (Ledger::owing(1), redemption(1, &[1]));
    let old = ledger.cursor_after(&[
        entry(redeemed.clone()),
        extension(None, "", "a"),
        extension(None, "a", "ab"),
    ]);
    let generation = ledger.cursor_after(&[adoption(None, 0, "a")]).generation;
    let settlement = excerpt(old, "ab", Finding::Paid(vec![redeemed.id(DEALT.federation.id())]));
    let stale = [
        extension(None, "a", "abc"),
        extension(None, "", "abc"),
        settlement,
        adoption(None, 0, ""),
    ];
    assert_eq!(ledger.cursor_after(&stale), ReserveCursor { generation, head: head("a") });
    assert_eq!(ledger.books.unpaid().count(), 1);
    assert_eq!(ledger.cursor_after(&[extension(generation, "a", "ax")]).head, head("ax"));
}

#[test]
fn a_claim_that_overtakes_an_adoption_spoils_only_the_first() {
    let mut ledger = Ledger::owing(0);
    let spoilt =
        ledger.cursor_after(&[extension(None, "", "ab"), claim(1), adoption(None, 0, "x")]);
    assert_eq!(spoilt.head, head("ab"));
    assert_eq!(
        ledger.cursor_after(&[claim(2), adoption(spoilt.generation, 1, "xy")]).head,
        head("xy")
    );
    assert_eq!(ledger.books.deposited(), 1);
}

#[test]
fn after_an_adoption_a_claim_counts_only_behind_an_excerpt_in_its_lane() {
    let mut ledger = Ledger::owing(0);
    let old = ledger.cursor_after(&[extension(None, "", "ab")]);
    let pin = ledger.cursor_after(&[adoption(None, 0, "x")]);
    let shown = |pin, transfer| excerpt(pin, "", Finding::Deposited(TransferId([transfer; 32])));
    ledger.decide(1, &[shown(pin, 1)]).unwrap();
    for wrong in [shown(old, 1), shown(ReserveCursor { head: head("xy"), ..pin }, 1), shown(pin, 2)]
    {
        let decisions = ledger.decide(0, &[wrong, claim(1)]).unwrap();
        assert!(matches!(decisions[..], [Decision::Deferred { .. }]));
    }
    assert!(matches!(ledger.decide(1, &[claim(1)]).unwrap()[..], [Decision::Accepted(_)]));
}

#[test]
fn repayment_stays_due_past_checkpoints_until_an_honest_guardian_has_seen_it_done() {
    let mut ledger = Ledger::owing(0);
    let generation = ledger.cursor_after(&[adoption(None, 0, "x")]).generation.unwrap();
    for (lane, said) in [(0, generation), (0, generation), (1, Digest([0; 32])), (1, generation)] {
        let (mut books, mut trailer) =
            (decode::<Books>(&encode(&ledger.books)).unwrap(), Trailer::default());
        ledger.books.write_trailer(&mut trailer);
        books.read_trailer(&mut trailer).unwrap();
        assert_eq!(books.pinned().repayment_due_from(GuardianId(2)), Some(generation));
        assert!(books.pinned().is_repaying());
        ledger.decide(lane, &[VerifiedEntry::Adoption(AdoptionStep::Repaid(said).into())]).unwrap();
    }
    assert_eq!(ledger.books.pinned().repayment_due_from(GuardianId(2)), None);
    assert!(!ledger.books.pinned().is_repaying());
}

#[test]
fn before_any_adoption_an_excerpt_of_a_deposit_changes_nothing() {
    let mut ledger = Ledger::owing(0);
    ledger.cursor_after(&[excerpt(
        ReserveCursor::default(),
        "",
        Finding::Deposited(TransferId([1; 32])),
    )]);
    assert_eq!(ledger.books, Ledger::owing(0).books);
}

#[test]
fn a_scan_finds_the_smallest_and_the_largest_redemption_and_nothing_else() {
    let (mut ledger, mut largest) = (Ledger::owing(1000), redemption(201, &[2, 3]));
    let mut notes = largest.inputs.notes().to_vec();
    notes[0].denomination = Denomination::new(OUTPUTS_MAX.ilog2() as u8).unwrap();
    notes[1].denomination = Denomination::new(1).unwrap();
    largest.inputs = Inputs::WithMemo(notes, Salt([0; _]), Memo([1; _]));
    largest.terms.outputs = request(0, &[0]).terms.outputs.repeat(OUTPUTS_MAX);
    ledger.apply(&[redemption(200, &[1]), largest, request(202, &[4])].map(entry)).unwrap();
    ledger.apply(&(0..70).map(claim).collect::<Vec<_>>()).unwrap();
    let found = ledger.store.values().filter_map(|value| redemption_in(value));
    assert_eq!(found.map(|it| it.position.0).collect::<BTreeSet<_>>(), [1, 2].into());
}
