//! A request can use up a second tag.

use harbormint_ledger::redemption_in;
use harbormint_protocol::{Memo, Salt};

use super::*;

fn with_second_tag(mut request: Request, tag: u8) -> Request {
    let notes = request.inputs.notes().to_vec();
    request.inputs = Inputs::WithSecondTag(notes, Salt([0; _]), Memo([9; _]), Tag([tag; 32]));
    request
}

#[test]
fn a_request_takes_both_of_its_tags_or_neither() {
    let requests = [
        with_second_tag(request(1, &[1]), 2),
        with_second_tag(request(1, &[1]), 2),
        request(2, &[2]),
        with_second_tag(request(3, &[2]), 1),
        with_second_tag(request(3, &[2]), 2),
        with_second_tag(request(2, &[2]), 4),
        with_second_tag(request(3, &[1]), 4),
        with_second_tag(request(3, &[2]), 4),
    ];
    let (used, spent) = (Err(Conflict::TagUsed), Err(Conflict::InputSpent));
    let outcomes = vec![Ok(1), Ok(1), used, used, used, used, spent, Ok(2)];
    assert_eq!(Ledger::owing(2).apply(&requests.map(entry)), Ok(outcomes));
}

#[test]
fn a_second_tag_is_not_the_first_even_if_t_guardians_say_so() {
    let twice = with_second_tag(request(1, &[1]), 1);
    assert_eq!(vouch(&DEALT, twice).err(), Some(Rejection::RepeatedInput));
}

#[test]
fn the_second_tag_has_the_memo_and_the_acceptance_and_nothing_that_could_count_twice() {
    let mut ledger = Ledger::owing(2);
    let requests = [with_second_tag(redemption(1, &[1]), 2), with_second_tag(request(3, &[2]), 4)];
    ledger.apply(&requests.map(entry)).unwrap();
    for tags in [[1, 2], [3, 4]].map(|pair| pair.map(|it| Tag([it; 32]))) {
        let read_set = ledger.read_set(tags.map(|it| it.ledger_key()).into());
        let [record, stub] = tags.map(|it| read_set.record(&it).unwrap());
        assert_eq!((stub.acceptance, stub.denominations), (record.acceptance, vec![]));
        assert_eq!(tags.map(|it| read_set.memo(&it)), [Some(Memo([9; _])); 2]);
    }
    assert_eq!(ledger.store.values().filter_map(|value| redemption_in(value)).count(), 1);
}
