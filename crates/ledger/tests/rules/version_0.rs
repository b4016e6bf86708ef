//! Books of version 0 keep their positions, and gain what they lacked.

use harbormint_ledger::{BooksV0, Credited, redemption_in};
use harbormint_protocol::{decode, encode};

use super::*;

/// 100 were deposited. Of three redemptions, the second is unpaid.
fn paid_out_of_order() -> (BooksV0, Vec<Acceptance>, BTreeMap<LedgerKey, Bytes>) {
    let (federation, mut store) = (&DEALT.federation, BTreeMap::new());
    let outstanding = vec![(federation.active_keyset().id(), Amount(98))];
    let saved = (Books::new(federation.id()).mark(), 100u128, 0u128, 2u128, outstanding, 0u32);
    let mut books: BooksV0 = decode(&encode(&saved)).unwrap();
    let requests = [1, 2, 3].map(|n| redemption(n, &[n]));
    for request in requests.iter().chain(&[redemption(4, &[1])]) {
        let VerifiedEntry::Request(verified) = entry(request.clone()) else { unreachable!() };
        books.apply(federation, verified, &mut store).unwrap();
    }
    for paid in [2, 0, 2] {
        books.settle(requests[paid].id(federation.id()));
    }
    (books, store.values().filter_map(|value| redemption_in(value)).collect(), store)
}

#[test]
fn payouts_behind_an_unpaid_one_wait_again() {
    let (books, mut redemptions, mut store) = paid_out_of_order();
    let credits = Vec::from_iter((0..100).map(|n| (TransferId([n; 32]), Amount(1))));
    let books = books.upgrade(redemptions.clone(), &credits, &mut store).unwrap();
    redemptions.sort_by_key(|it| it.position);
    assert_eq!((books.mark().position, books.fees(), books.check()), (Position(5), 2, Ok(())));
    assert_eq!(books.unpaid().settled(), Settled::default().then(&redemptions[0]));
    assert!(books.unpaid().after(Position(0)).eq(&redemptions[1..]));

    let ledger = Ledger { books, store };
    let groups = ledger.read_set(Credited::keys(0..100));
    assert_eq!(ledger.books.credited().read(&groups, 0..100), Some(credits));
    for Acceptance { id, position, .. } in redemptions {
        assert_eq!(ledger.read_set(vec![id.redemption_key()]).redemption(id), Some(position));
    }
}

#[test]
fn a_missing_credit_or_redemption_is_refused() {
    for (credited, found) in [(99, 3), (100, 2)] {
        let (books, redemptions, mut store) = paid_out_of_order();
        let credits = [(TransferId([1; 32]), Amount(credited))];
        let upgraded = books.upgrade(redemptions[..found].to_vec(), &credits, &mut store);
        assert_eq!(upgraded, Err(Imbalance(Position(5))));
    }
}
