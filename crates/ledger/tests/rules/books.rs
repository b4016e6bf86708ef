//! What the books keep besides the totals.

use harbormint_ledger::{RestoreNotices, Trailer, block_key};
use harbormint_protocol::{Memo, NoticeMac, RestoreNotice, Salt, encode};
use harbormint_refs::block::BlockRef;

use super::*;

#[test]
fn written_off_positions_are_skipped_and_the_ledger_never_goes_back() {
    let mut books = Ledger::owing(0).books;
    for (start, era) in [(5, 1), (5, 2), (4, 3)] {
        books.skip_to(Position(start), era);
        assert_eq!((books.mark().position, books.mark().era_number()), (Position(5), 1));
    }
}

#[test]
fn a_retired_keyset_in_the_opening_books_is_backed() {
    let books = Ledger::owing(3).books.with_retired(KeysetId([1; 8]), Amount(4));
    assert_eq!((books.deposited(), books.check()), (7, Ok(())));
}

#[test]
fn only_an_accepted_restore_files_a_notice_and_only_once() {
    let restore = |tag| {
        let mut request = request(tag, &[1]);
        request.inputs =
            Inputs::Restoring(request.inputs.notes().to_vec(), Salt([0; 16]), NoticeMac([tag; 8]));
        entry(request)
    };
    let mut ledger = Ledger::owing(1);
    ledger.apply(&[1, 1, 2].map(restore)).unwrap();
    let (notices, read_set) =
        (ledger.books.restore_notices(), ledger.read_set(RestoreNotices::keys(0..2)));
    let filed = RestoreNotice { id: Tag([1; 32]).notice_id(), mac: NoticeMac([1; 8]) };
    let pages = [0..1, 0..2, 64..64].map(|range| notices.read(&read_set, range));
    assert_eq!(pages, [Some(vec![filed]), None, None]);
}

#[test]
fn a_redemption_is_found_by_its_tag_and_by_its_id_and_its_payout_extends_a_chain() {
    let (mut ledger, mut sent) = (Ledger::owing(1), redemption(1, &[1]));
    sent.inputs = Inputs::WithMemo(sent.inputs.notes().to_vec(), Salt([0; _]), Memo([1; _]));
    ledger.apply(&[entry(sent.clone())]).unwrap();
    let (id, tag, unused) = (sent.id(DEALT.federation.id()), sent.terms.tag, Tag([2; 32]));
    let mut read_set =
        ledger.read_set(vec![tag.ledger_key(), unused.ledger_key(), id.redemption_key()]);
    let acceptance = read_set.record(&tag).unwrap().acceptance;
    assert_eq!((acceptance.id, read_set.redemption(id)), (id, Some(Position(1))));
    assert_eq!(read_set.memo(&tag), Some(Memo([1; _])));
    assert!(read_set.absent().map(|(key, _)| key).eq([unused.ledger_key()]));
    assert_ne!(Settled::default().then(&acceptance), Settled::default());
}

#[test]
fn blocks_get_keys_from_the_first_entry_that_asks_and_leave_the_history_alone() {
    let (mut ledger, block) = (Ledger::owing(0), |height| BlockRef { height, digest: [7; 32] });
    let trailer = |books: &Books| {
        let mut trailer = Trailer::default();
        books.write_trailer(&mut trailer);
        trailer
    };
    let (mark, without_keys) = (ledger.books.mark(), ledger.books.clone());
    assert!(ledger.books.end_block(block(4)).is_empty());
    assert_eq!(encode(&trailer(&ledger.books)), [0u8; 0]);
    let mut stored = Vec::new();
    for height in 5..75 {
        ledger.decide(0, &[VerifiedEntry::BlockKeys]).unwrap();
        stored.extend(ledger.books.end_block(block(height)));
        assert_eq!((ledger.books.first_keyed_height(), ledger.books.mark()), (Some(5), mark));
    }
    assert_eq!(stored, Vec::from_iter((5..69).map(block).map(block_key)));
    let waiting = (0..80).filter(|&it| ledger.books.holds_block_key(&block_key(block(it))));
    assert!(waiting.eq(69..75));
    assert_ne!(block_key(block(5)), block_key(BlockRef { digest: [8; 32], ..block(5) }));

    let mut restored = without_keys;
    restored.read_trailer(&mut trailer(&ledger.books)).unwrap();
    assert_eq!(restored, ledger.books);
}
