//! What the guardians' signatures add up to.

use bls12_381::{
    G1Affine, G1Projective, G2Affine,
    hash_to_curve::{ExpandMsgXmd, HashToCurve},
    pairing,
};
use harbormint_protocol::limits::{INPUTS_MAX, OUTPUTS_MAX};
use serde_json::Value;

use crate::{
    harness::{issued, payout, with_federation},
    line::combine,
};

#[test]
fn any_five_guardians_give_the_same_signature_and_no_four_do() {
    with_federation(7, async |_, member| {
        let (old, draft) = (member.deposit(&[0, 7, 20]).await, member.draft(&[20, 7, 0]));
        let request = draft.spend(&old);
        let signatures = member.accepted(&request).await.signatures;
        draft.notes(&signatures).unwrap();

        let mut shares = Vec::new();
        for guardian in member.federation.guardian_ids() {
            shares.push((guardian, member.line(guardian).await.shares(&request).await));
        }
        let subsets = |size: u32| -> Vec<Vec<_>> {
            let pick =
                |set: u8| shares.iter().filter(move |(guardian, _)| set >> guardian.0 & 1 == 1);
            let sets = (0..1 << 7).filter(|set: &u8| set.count_ones() == size);
            sets.map(|set| pick(set).cloned().collect()).collect()
        };
        assert_eq!((subsets(5).len(), subsets(4).len()), (21, 35));
        for five in subsets(5) {
            assert_eq!(combine(7, &five), signatures);
        }
        for four in subsets(4) {
            // A message has only one valid signature, so any other point is invalid.
            let wrong = combine(7, &four);
            assert!(wrong.iter().zip(&signatures).all(|(wrong, right)| wrong != right));
            assert!(draft.notes(&wrong).is_err());
        }
    });
}

/// It takes the suite's name and the keys from the federation file, as a stranger would.
#[test]
fn a_note_verifies_under_another_bls_library() {
    with_federation(4, async |local, member| {
        let file = std::fs::read(local.layout().federation()).unwrap();
        let keyset = &serde_json::from_slice::<Value>(&file).unwrap()["keysets"][0];
        let suite = keyset["suite"].as_str().unwrap().as_bytes();
        let verifies = |exponent: u8, serial: &[u8], signature: &[u8; 96]| {
            let key = keyset["denominations"][usize::from(exponent)]["mint"].as_str().unwrap();
            let key = G2Affine::from_compressed(&hex::decode(key).unwrap().try_into().unwrap());
            let hash = <G1Projective as HashToCurve<ExpandMsgXmd<sha2::Sha256>>>::hash_to_curve(
                [serial],
                suite,
            );
            let signature = G1Affine::from_uncompressed(signature).unwrap();
            pairing(&signature, &G2Affine::generator()) == pairing(&hash.into(), &key.unwrap())
        };
        for owned in member.deposit(&[0, 1, 13, 30]).await {
            let (exponent, note) = (owned.note.denomination.exponent(), owned.note);
            assert!(verifies(exponent, &note.serial.0, &note.signature.0));
            assert!(!verifies(exponent + 1, &note.serial.0, &note.signature.0));
            assert!(!verifies(exponent, &[0; 32], &note.signature.0));
        }
    });
}

#[test]
fn a_request_may_carry_256_notes_in_and_256_out() {
    with_federation(7, async |_, member| {
        let exponents: Vec<_> = (0..20).cycle().take(INPUTS_MAX).collect();
        let old = member.deposit(&exponents).await;
        let new = member.reissue(&old).await;
        assert_eq!((old.len(), new.len()), (256, OUTPUTS_MAX));
        assert_eq!(member.are_spent(&old).await, [true; 256]);
        assert_eq!(member.are_spent(&new).await, [false; 256]);
    });
}

#[test]
fn a_request_sent_again_gets_the_same_answer_and_changes_nothing() {
    with_federation(4, async |local, member| {
        let old = member.deposit(&[3]).await;
        let payout = payout(6);
        let request = member.draft(&[1]).paying(payout).spend(&old);
        let first = member.accepted(&request).await;
        let before = local.settled_status().unwrap().mark;
        for guardian in member.federation.guardian_ids() {
            let again = issued(member.submit_to(guardian, &request).await).unwrap();
            assert_eq!(
                (again.receipt.fact, &again.signatures),
                (first.receipt.fact, &first.signatures)
            );
        }
        assert_eq!(local.settled_status().unwrap().mark, before);
        assert_eq!(member.balance(payout.account).await, 6);
    });
}

/// Each position of the ledger stays on every guardian's disk.
#[test]
fn one_unit_does_not_grow_the_ledger_without_end() {
    let mut stored = 0;
    with_federation(4, async |local, member| {
        let mut notes = member.deposit(&[0]).await;
        let before = local.settled_status().unwrap().mark.position;
        for _ in 0..100 {
            let draft = member.replacing(&notes);
            let Some(it) = issued(member.submit(&draft.spend(&notes)).await) else { break };
            notes = draft.notes(&it.signatures).unwrap();
        }
        stored = local.settled_status().unwrap().mark.position.0 - before.0;
    });
    harbormint_known_bug::fails(120, "each was stored", || {
        assert!(stored < 100, "each was stored")
    });
}
