//! The DKG's steps, run by hand so that a test can change any message.

use commonware_codec::Encode;
use commonware_cryptography::Signer;
use commonware_cryptography::bls12381::dkg::feldman_desmedt::{Dealer, Info, Player, Reveal};
use commonware_cryptography::bls12381::primitives::sharing::Mode;
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_utils::{Faults, N3f1, N5f1, ordered::Set};
use harbormint_crypto::bls::{PublicKey, SecretKey};
use harbormint_protocol::KeysetSpec;
use harbormint_protocol::limits::DENOMINATIONS;
use harbormint_transport::keys;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

use super::{ATTEMPT, Mail, can_issue, configs, inbox};
use crate::dkg::Party;
use crate::error::{Cheat, Offence};
use crate::exchange::Message;
use crate::limits::FRAME_BYTES_MAX;

#[derive(Clone, Copy, PartialEq)]
enum Round {
    Hashes,
    Dealings,
    Acks,
    Logs,
}

/// Makes one key among `n` guardians, or returns the first complaint.
fn make_key(
    n: u16,
    mut tamper: impl FnMut(Round, &mut Mail),
) -> Result<Vec<(KeysetSpec, Vec<SecretKey>)>, Cheat> {
    let mut deliver = |round, sent: Vec<(Party, Vec<Message>)>| {
        let (parties, mut mail): (Vec<_>, Mail) = sent.into_iter().unzip();
        tamper(round, &mut mail);
        parties.into_iter().enumerate().map(move |(me, party)| (party, inbox(&mail, me)))
    };
    let party = |(config, seed)| Party::new(config, ATTEMPT, 1, ChaCha20Rng::seed_from_u64(seed));
    let committed = configs(0..n).iter().zip(0..).map(party).map(Party::commit).collect();
    let dealt = deliver(Round::Hashes, committed).map(|(party, inbox)| party.deal(&inbox));
    let acked = deliver(Round::Dealings, dealt.collect::<Result<_, _>>()?)
        .map(|(party, inbox)| party.acknowledge(&inbox));
    let logged = deliver(Round::Acks, acked.collect::<Result<_, _>>()?)
        .map(|(party, inbox)| party.publish(&inbox));
    deliver(Round::Logs, logged.collect::<Result<_, _>>()?)
        .map(|(party, inbox)| party.finish(&inbox))
        .collect()
}

/// The complaint among four guardians when one round's mail is changed.
fn complaint(when: Round, change: impl Fn(&mut Mail)) -> (usize, Offence) {
    let result = make_key(4, |round, mail| {
        if round == when {
            change(mail);
        }
    });
    result.map(drop).map_err(|cheat| (cheat.culprit, cheat.offence)).unwrap_err()
}

/// A log that guardian 1 signs for a second dealing, which only `acknowledgers` have signed for.
/// `F` sets its degree.
fn second_log<F: Faults>(acknowledgers: usize) -> Message {
    let signers: Vec<_> =
        configs(0..4).iter().map(|config| keys::signer(&config.identity)).collect();
    let roster = Set::from_iter_dedup(signers.iter().map(Signer::public_key));
    let info = Info::<MinSig, _>::new::<N3f1>(
        &ATTEMPT.0,
        0,
        None,
        Mode::NonZeroCounter,
        Reveal::V1,
        roster.clone(),
        roster,
    )
    .unwrap();
    let rng = ChaCha20Rng::seed_from_u64(99);
    let (mut dealer, commitment, values) =
        Dealer::start::<F>(rng, info.clone(), signers[1].clone(), None).unwrap();
    for (signer, (key, value)) in signers.iter().zip(values).take(acknowledgers) {
        let mut player = Player::new(info.clone(), signer.clone()).unwrap();
        let ack = player.dealer_message::<F>(signers[1].public_key(), commitment.clone(), value);
        dealer.receive_player_ack(key, ack.unwrap().unwrap()).unwrap();
    }
    Message::new(vec![dealer.finalize::<F>()].encode().to_vec())
}

#[test]
fn thirty_one_guardians_make_a_key_that_takes_twenty_one_to_sign() {
    let results = make_key(31, |_, mail| {
        // With every denomination in it, and the rest of the frame, a message must still fit.
        assert!(mail[0][0].len() * DENOMINATIONS + 1024 < FRAME_BYTES_MAX as usize);
    })
    .unwrap();
    assert!(results.iter().all(|(keyset, _)| *keyset == results[0].0));
    let mint = PublicKey::decode(&results[0].0.denominations[0].mint).unwrap();
    let shares: Vec<_> = results.iter().map(|(_, shares)| &shares[0]).collect();
    assert!(can_issue(&mint, &shares, 21));
    assert!(!can_issue(&mint, &shares, 20));
}

#[test]
fn a_truncated_or_padded_message_names_its_sender() {
    for round in [Round::Hashes, Round::Dealings, Round::Acks, Round::Logs] {
        // A hash is shorter than 40 bytes.
        let len = if round == Round::Hashes { 30 } else { 40 };
        assert_eq!(complaint(round, |mail| mail[2][0].truncate(len)), (2, Offence::Malformed));
        assert_eq!(complaint(round, |mail| _ = mail[2][0].pop()), (2, Offence::Malformed));
        assert_eq!(complaint(round, |mail| mail[3][1].push(0)), (3, Offence::Malformed));
    }
}

#[test]
fn a_share_meant_for_another_names_the_dealer() {
    assert_eq!(complaint(Round::Dealings, |mail| mail[2].swap(0, 1)), (2, Offence::BadDealing));
}

#[test]
fn an_acknowledgement_of_something_else_names_the_player() {
    assert_eq!(complaint(Round::Acks, |mail| mail[3].swap(0, 1)), (3, Offence::BadAcknowledgement));
}

#[test]
fn passing_on_anothers_log_names_the_sender() {
    assert_eq!(
        complaint(Round::Logs, |mail| mail[3][0] = mail[2][0].clone()),
        (3, Offence::BadLog)
    );
}

#[test]
fn a_log_that_reveals_a_share_names_the_dealer() {
    for acknowledgers in [3, 2] {
        let found = complaint(Round::Logs, |mail| mail[1][3] = second_log::<N3f1>(acknowledgers));
        assert_eq!(found, (1, Offence::Reveal));
    }
}

#[test]
fn a_false_log_shown_to_one_guardian_is_not_passed_over() {
    let found = complaint(Round::Logs, |mail| mail[1][3] = second_log::<N5f1>(4));
    assert_eq!(found, (1, Offence::BadLog));
}
