//! What the ledger keeps for restores: the notices and memos of accepted requests, and no others.

use std::slice;

use futures::future::join_all;
use harbormint_client::{Answer, Mint};
use harbormint_protocol::{limits::PAGE_NOTICES, *};
use harbormint_seeds as seeds;

use crate::harness::{Member, guardian, persist, with_rules};

const SHORT_EPOCHS: EpochRules =
    EpochRules { blocks_max: 4, batch_bytes_max: 1 << 20, segment_entries_min: 100 };

#[test]
fn notices_are_listed_once_in_the_ledgers_order_and_outlive_checkpoints_and_restarts() {
    with_rules(4, SHORT_EPOCHS, async |local, member| {
        assert_eq!(page(&member, 0).await, []);
        let notes = [member.deposit(&[0; 150]).await, member.deposit(&[0; 150]).await].concat();
        let restore = |note| {
            let note = slice::from_ref(note);
            let mac = NoticeMac(seeds::random());
            member.replacing(note).spend_as(note, |notes, salt| Inputs::Restoring(notes, salt, mac))
        };
        let requests: Vec<_> = notes.iter().map(restore).collect();
        let mut filed = Vec::new();
        for some in requests.chunks(25) {
            let issued = join_all(some.iter().map(|request| member.accepted(request))).await;
            let notices = some.iter().map(|request| request.restore_notice().unwrap());
            filed.extend(issued.iter().map(|it| it.receipt.fact.position).zip(notices));
        }
        filed.sort_by_key(|(position, _)| *position);
        let filed: Vec<_> = filed.into_iter().map(|(_, notice)| notice).collect();

        member.accepted(&requests[0]).await;
        assert!(matches!(member.submit(&restore(&notes[0])).await, Answer::Refused(_)));
        (0..4).for_each(|number| local.kill(guardian(number)).unwrap());
        (0..4).for_each(|number| local.start(guardian(number)).unwrap());

        assert_eq!(page(&member, 0).await, filed[..PAGE_NOTICES]);
        assert_eq!(page(&member, 1).await, filed[PAGE_NOTICES..]);
        assert_eq!(page(&member, 2).await, []);
        assert_eq!(page(&member, u32::MAX).await, []);
    });
}

#[test]
fn a_memo_is_kept_beside_its_record_and_cannot_be_replaced() {
    with_rules(4, SHORT_EPOCHS, async |_, member| {
        let notes = member.deposit(&[0, 1]).await;
        let (first, second) = notes.split_at(1);
        let draft = member.replacing(first);
        let [kept, late] = [1, 2].map(|byte| {
            draft.spend_as(first, |notes, salt| Inputs::WithMemo(notes, salt, Memo([byte; 56])))
        });
        let plain = member.replacing(second).spend(second);
        member.accepted(&kept).await;
        member.accepted(&plain).await;
        assert!(matches!(member.submit(&late).await, Answer::Refused(_)));
        member.accepted(&kept).await;

        let (federation, nonce) = (&member.federation, Nonce(seeds::random()));
        let tags = [kept.terms.tag, plain.terms.tag, Tag(seeds::random())];
        let memos = persist(|| member.gateway.recall(nonce, tags.into())).await.unwrap();
        assert_eq!(
            memos.memos(federation, nonce, &tags).unwrap(),
            [kept.inputs.memo(), None, None]
        );
        let found = persist(|| member.gateway.find(nonce, tags.into())).await.unwrap();
        let record = found.records(federation, nonce, &tags).unwrap().remove(0).unwrap();
        assert_eq!(record.acceptance.id, member.id(&kept));
    });
}

async fn page(member: &Member, number: u32) -> Vec<RestoreNotice> {
    let (nonce, page) = (Nonce(seeds::random()), NoticePage(number));
    let readings = persist(|| member.gateway.list(nonce, page)).await.unwrap();
    readings.notices(&member.federation, nonce, page).unwrap().on_page
}
