//! Hostile bytes from another founder.

use commonware_cryptography::bls12381::dkg::feldman_desmedt::{PlayerAck, SignedDealerLog};
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_utils::NZU32;
use harbormint_fuzz::Target;
use harbormint_protocol::{Digest, decode, encode};
use harbormint_transport::keys::PeerKey;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

use super::{ATTEMPT, configs, inbox};
use crate::dkg::{Dealing, Party};
use crate::error::{Cheat, Offence};
use crate::exchange::{Frame, Message};

#[test]
fn frames() {
    let frame = Frame {
        charter: Digest([1; 32]),
        nonce: [2; 32],
        attempt: Some(Digest([3; 32])),
        nonces: vec![Some([2; 32]), None],
        acknowledged: 1,
        message: Some((1, vec![4; 40])),
        accusation: Some(Cheat { culprit: 1, offence: Offence::Malformed }),
    };
    let target = Target::new("ceremony frame", [encode(&frame)]).with_byte_strings();
    target.run(|bytes| decode::<Frame>(bytes).ok(), drop);
}

/// Decoding takes subgroup checks, and each check is guardian 0's whole part in making a key.
#[test]
fn messages_in_each_round() {
    let configs = configs(0..4);
    let party = |me: usize| {
        let rng = ChaCha20Rng::seed_from_u64(me as u64);
        Party::new(&configs[me], ATTEMPT, 1, rng).commit()
    };
    let (parties, hashes): (Vec<_>, Vec<_>) = (0..4).map(party).unzip();
    let deal = |(me, party): (_, Party)| party.deal(&inbox(&hashes, me)).unwrap();
    let (parties, dealings): (Vec<_>, Vec<_>) = parties.into_iter().enumerate().map(deal).unzip();
    let acknowledge = |(me, party): (_, Party)| party.acknowledge(&inbox(&dealings, me)).unwrap();
    let (parties, acks): (Vec<_>, Vec<_>) =
        parties.into_iter().enumerate().map(acknowledge).unzip();
    let publish = |(me, party): (_, Party)| party.publish(&inbox(&acks, me)).unwrap().1;
    let logs: Vec<_> = parties.into_iter().enumerate().map(publish).collect();
    let honest = [hashes, dealings, acks, logs].map(|sent| inbox(&sent, 0));

    let reader = party(0).0;
    let names = ["dealing's hash", "dealing", "acknowledgement", "dealer's log"];
    for (round, name) in names.into_iter().enumerate() {
        let read = |bytes: &[u8]| {
            let mail = [Message::new(bytes.to_vec())];
            let decodes = match round {
                0 => reader.read::<[u8; 32]>(&mail, 0, ()).is_ok(),
                1 => reader.read::<Dealing>(&mail, 0, (NZU32!(3), ())).is_ok(),
                2 => reader.read::<PlayerAck<PeerKey>>(&mail, 0, ()).is_ok(),
                _ => reader.read::<SignedDealerLog<MinSig, PeerKey>>(&mail, 0, NZU32!(4)).is_ok(),
            };
            decodes.then(|| mail[0].clone())
        };
        let take_part = |message: Message| {
            let mut mail = honest.clone();
            mail[round][1] = message;
            let dealt = party(0).0.deal(&mail[0]);
            let acknowledged = dealt.and_then(|(party, _)| party.acknowledge(&mail[1]));
            let published = acknowledged.and_then(|(party, _)| party.publish(&mail[2]));
            let finished = published.and_then(|(party, _)| party.finish(&mail[3]));
            assert!(finished.err().is_none_or(|cheat| cheat.culprit == 1));
        };
        let target = Target::new(name, [honest[round][1].to_vec()]);
        target.fewer(50).check_every(50).run(read, take_part);
    }
}
