use harbormint_refs::block::BlockRef;

use super::*;

fn at(ms: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(1_000) + Duration::from_millis(ms)
}

/// For the block at `height`, in the view of that number.
fn vote(height: u64) -> FinalizeVote {
    FinalizeVote { view: height, block: BlockRef { height, digest: [0; 32] } }
}

/// Sends what is due at `ms`. A row's id is the time at which it was signed.
fn send(recorder: &mut Recorder, ms: u64) -> Option<(Call, Put)> {
    let put = recorder.poll(at(ms), false)?;
    if let Put::New { tip, .. } = put {
        recorder.signed(u128::from(ms).to_le_bytes(), tip, at(ms));
    }
    Some((recorder.call(at(ms)), put))
}

fn names(put: &Put) -> &[RecordId] {
    if let Put::New { replaces, .. } = put { replaces } else { &[] }
}

/// Its row has the certificate of block 5.
fn open() -> Recorder {
    let mut recorder = Recorder::new(5);
    let (call, _) = send(&mut recorder, 0).unwrap();
    recorder.stored(call, at(1));
    assert_eq!(recorder.covered_height(), Some(5));
    recorder
}

#[test]
fn a_stored_vote_covers_its_block_once_that_is_final_and_the_certificate_follows() {
    let mut recorder = open();
    recorder.voted(vote(6));
    let (call, _) = send(&mut recorder, 10).unwrap();
    recorder.stored(call, at(20));
    assert_eq!(recorder.covered_height(), Some(5));
    recorder.finalized(6, 6);
    recorder.want(6);
    assert_eq!((recorder.covered_height(), send(&mut recorder, 30)), (Some(6), None));
    assert_eq!(recorder.deadline(at(30)), at(10) + RECORD_RETRY_INTERVAL);
    let (_, put) = send(&mut recorder, 210).unwrap();
    assert_eq!(
        put,
        Put::New { tip: Tip { certified_height: 6, vote: None }, replaces: vec![call.row] }
    );
}

#[test]
fn a_block_that_became_final_in_another_view_takes_its_certificate() {
    let mut recorder = open();
    recorder.voted(vote(6));
    let (call, _) = send(&mut recorder, 10).unwrap();
    recorder.stored(call, at(20));
    recorder.finalized(9, 6);
    recorder.want(6);
    assert_eq!(recorder.covered_height(), Some(5));
    let (call, _) = send(&mut recorder, 30).unwrap();
    recorder.stored(call, at(40));
    assert_eq!(recorder.covered_height(), Some(6));
}

#[test]
fn blocks_that_nobody_answers_from_do_not_move_the_row() {
    let mut recorder = open();
    recorder.finalized(9, 8);
    assert_eq!(send(&mut recorder, 1_999), None);
    assert_eq!(send(&mut recorder, 2_000).unwrap().1, Put::Again);
}

#[test]
fn no_row_waits_for_the_one_before_and_they_may_overtake_each_other() {
    let mut recorder = open();
    let [(first, _), (second, put)] = [6, 7].map(|height| {
        recorder.voted(vote(height));
        send(&mut recorder, height).unwrap()
    });
    assert!(is_successor(Some([0; 16]), second.row, names(&put)));
    assert!(is_successor(Some(first.row), second.row, names(&put)));
    assert!(!recorder.rejected(first, Some(second.row)));
    recorder.finalized(6, 6);
    assert_eq!(recorder.covered_height(), Some(6));
}

#[test]
fn a_snapshot_of_its_memory_names_no_row_that_the_reserve_has() {
    let (mut recorder, mut snapshot) = (open(), open());
    recorder.voted(vote(6));
    let (original, _) = send(&mut recorder, 10).unwrap();
    snapshot.voted(vote(6));
    let (resumed, put) = send(&mut snapshot, 20).unwrap();
    assert!(!is_successor(Some(original.row), resumed.row, names(&put)));
    assert!(snapshot.rejected(resumed, Some(original.row)));
    snapshot.adopt(Some(original.row));
    assert_eq!(names(&send(&mut snapshot, 30).unwrap().1), [original.row]);
}

#[test]
fn it_goes_on_without_the_reserve_only_once_a_new_connection_has_had_its_time() {
    for (fails_at, gives_up_at) in [(Some(20), 20), (None, 510)] {
        let mut recorder = open();
        recorder.voted(vote(6));
        let (call, _) = send(&mut recorder, 10).unwrap();
        fails_at.into_iter().for_each(|ms| recorder.failed(call, at(ms)));
        let (retry, _) = send(&mut recorder, gives_up_at).unwrap();
        assert!(recorder.take_reconnect() && !recorder.take_reconnect());
        assert!(
            !recorder.is_late(at(gives_up_at + 499)) && recorder.is_late(at(gives_up_at + 500))
        );

        // Only a prompt answer has blocks wait again.
        recorder.stored(retry, at(2_000));
        assert!(recorder.is_late(at(2_000)));
        let (retry, _) = send(&mut recorder, 2_000).unwrap();
        recorder.stored(retry, at(2_500));
        assert!(!recorder.is_late(at(2_500)));
    }
}

#[test]
fn a_row_names_few_others_however_long_the_reserve_is_away() {
    let mut recorder = open();
    for height in 6..1_000 {
        recorder.voted(vote(height));
        let (call, put) = send(&mut recorder, 200 * height).unwrap();
        assert!(names(&put).len() <= ROWS_NAMED_MAX);
        recorder.failed(call, at(200 * height));
    }
}
