//! What guardians send each other.

use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_consensus::{
    simplex::{
        scheme::ed25519::Scheme,
        types::{Certificate, Finalize, Notarize, Proposal},
    },
    types::{Epoch, Round, View},
};
use commonware_cryptography::{blake3::Digest as Payload, certificate::Verifier};
use commonware_utils::ordered::Set;
use harbormint_fuzz::Target;
use harbormint_guardian::{
    Certified, Checkpoint, Misconduct,
    checkpoint::{
        self, FalseCheckpoint, Heading,
        wire::{Message, News},
    },
};
use harbormint_ledger::Books;
use harbormint_ordering::{
    Cut, Evidence, Header, LaneName, Milestone, SignedBatch, Vote, vote_domain,
    wire::{Bulk, Control, Report, Spares},
};
use harbormint_protocol::{
    Adoption, AdoptionStep, Amount, Carried, Entry, Excerpt, Finding, GuardianId, JournalHead,
    LaneBatch, Motion, Nonce, Paid, Position, ReserveCursor, decode,
};
use harbormint_store::{Manifest, SegmentRef, transfer};
use harbormint_transport::keys::{self, PeerKey};

use crate::samples::*;

#[test]
fn batch_entries() {
    let paid = Entry::Paid(Paid::sign(&DEALT.reserve, federation().id(), vec![acceptance().id]));
    let (asked, head) = ((Nonce([1; 32]), ReserveCursor::default()), JournalHead::EMPTY.then(&0));
    let excerpt = Excerpt::sign(
        &DEALT.reserve,
        federation().id(),
        asked,
        head,
        Finding::Extends(vec![head.hash]),
    );
    let motion = Motion::Adopt(Adoption { generation: None, credits: 1, head });
    let adoption = AdoptionStep::Carried(Carried {
        motion,
        approvals: vec![(GuardianId(0), 0, excerpt.signature)],
    });
    let pin = vec![Entry::Excerpt(excerpt.into()), Entry::Adoption(adoption.into())];
    let seeds = [vec![Entry::Request(spend()), paid], vec![Entry::Request(claim())], pin];
    let look = |entry| match entry {
        Entry::Request(request) | Entry::Hinted(request, _) => {
            _ = request.check_shape(federation())
        }
        Entry::Paid(paid) => _ = paid.verify(federation()),
        Entry::Excerpt(excerpt) => _ = excerpt.verify(federation()),
        Entry::BlockKeys => {}
        Entry::Amendment(step) => _ = step.verify(federation()),
        Entry::Adoption(step) => _ = step.verify(federation()),
    };
    let target = target("batch entries", seeds).check_every(20);
    target.run(canonical::<LaneBatch>, |batch| batch.entries.into_iter().for_each(look));
}

#[test]
fn bulk_messages() {
    let (signed, roster) = ([batch(b"one"), batch(b"two")], roster());
    let seeds = [
        Bulk::Push(batch(b"one"), Spares::default()),
        Bulk::Batches(signed.to_vec()),
        Bulk::Blocks(vec![cut()]),
    ];
    let check = |batch: &SignedBatch| {
        assert!(!batch.is_authentic(&federation().id().0, &roster) || signed.contains(batch));
    };
    let target = target("ordering, bulk", seeds).with_byte_strings().check_every(50);
    target.run(canonical, |message| match message {
        Bulk::Push(batch, _) => check(&batch),
        Bulk::Batches(all) => all.iter().for_each(check),
        Bulk::Blocks(all) => all.iter().for_each(|cut| _ = cut.digest()),
    });
}

#[test]
fn control_messages() {
    let (tips, vote) = (cut().tips, votes()[0].to_vec());
    let milestone = Milestone { height: 2, view: 1, signature: [1; 64] };
    let seeds = [
        Control::Proposal(cut()),
        Control::GetBlocks { digest: [1; 32], above: 2 },
        Control::GetBatches { author: 1, tip: tips[0], above: 2 },
        Control::GetStretch { author: 1, tip: tips[0], above: 2, bytes_max: Some(3) },
        Control::Probe(1),
        Control::Milestone(milestone),
        Control::Signed {
            nonce: 1,
            votes: vec![vote.clone()],
            milestone: Some(milestone),
            finalization: Some(vote.clone()),
        },
        Control::Dispute(vote),
        Control::Report(Report {
            pruned_height: 1,
            committed_height: 2,
            attested: vec![(1, tips[0])],
            tips,
            voting: true,
            ready: true,
            is_short_of_disk: true,
            is_leaving: true,
            complaint: Some(3),
            missing: 4,
            view_ms: 5,
            full: 7,
            backlog_ms: 6,
            activity: Default::default(),
            acks: vec![Default::default(); 4],
        }),
    ];
    target("ordering, control", seeds).with_byte_strings().run(canonical::<Control>, drop);
}

#[test]
fn engine_votes() {
    Target::new("vote", votes())
        .run(|bytes| Vote::decode(Bytes::copy_from_slice(bytes)).ok(), drop);
}

#[test]
fn engine_certificates() {
    let schemes = [0, 1, 2].map(scheme);
    let votes = schemes.each_ref().map(|scheme| Finalize::sign(scheme, proposal(1)).unwrap());
    let (scheme, strategy) = (&schemes[0], &commonware_parallel::Sequential);
    let votes = commonware_utils::non_empty![@&votes];
    let made =
        commonware_consensus::simplex::types::Finalization::from_finalizes(scheme, votes, strategy);
    let seed = Certificate::Finalization(made.unwrap()).encode();
    let limits = scheme.certificate_codec_config();
    let decode = |bytes: &[u8]| {
        Certificate::<Scheme, Payload>::decode_cfg(Bytes::copy_from_slice(bytes), &limits).ok()
    };
    Target::new("certificate", [seed]).check_every(100).run(decode, |certificate| {
        if let Certificate::Finalization(it) = certificate {
            assert!(!it.verify(&mut rng(), scheme, strategy) || it.proposal == proposal(1));
        }
    });
}

#[test]
fn proof_files() {
    let [one, two] = [b"one", b"two"].map(|payload| batch(payload));
    let evidence = [
        Evidence::ForkedLane(Box::new([one.signed, two.signed])),
        Evidence::DoubleVote(votes()),
        Evidence::InvalidBatch { header: Box::new(one.signed), payload: one.payload },
    ];
    let lie = Misconduct::Statement(Box::new(proofs().remove(1)));
    let seeds = evidence.map(Misconduct::Ordering).into_iter().chain([lie, false_checkpoint()]);
    let target = target("proof file", seeds).with_byte_strings().check_every(100);
    target.run(canonical, |it: Misconduct| {
        assert!(it.culprit(federation(), &mut rng()).is_none_or(|by| by == GuardianId(0)));
    });
}

#[test]
fn checkpoint_messages() {
    let endorsement = certified().endorsement;
    let (heading, signature) = (endorsement.heading, endorsement.signatures[0].1);
    let seeds = [
        Message::News(News {
            height: 1,
            newest: Some(endorsement),
            computed: vec![heading],
            votes: vec![(heading, signature)],
        }),
        Message::Ask { digest: heading.digest, offset: 1 },
        Message::Part { digest: heading.digest, offset: 1, bytes: vec![1; 20] },
    ];
    let target = target("checkpoint message", seeds).with_byte_strings().check_every(100);
    target.run(canonical, |message| {
        if let Message::News(News { newest: Some(it), .. }) = message {
            assert!(!it.verify(federation()) || it.heading == heading);
        }
    });
}

#[test]
fn checkpoint_files() {
    let true_one = certified();
    let target = target("checkpoint file", [&true_one]).check_every(50);
    target.run(
        |bytes| decode::<Certified>(bytes).ok(),
        |it| {
            _ = (it.checkpoint.books.check(), it.checkpoint.manifest.files());
            assert!(!it.verify(federation()) || it.checkpoint == true_one.checkpoint);
        },
    );
}

#[test]
fn transfer_messages() {
    use transfer::{Message, Part};
    let part = |chunk| Part { file: [1; 32], chunk };
    let seeds = [
        Message::Ask(part(None)),
        Message::Give(part(Some(1)), vec![1; 40]),
        Message::Lack(part(Some(2))),
    ];
    target("transfer message", seeds).with_byte_strings().run(canonical::<Message>, drop);
}

fn roster() -> Vec<PeerKey> {
    DEALT.guardians.iter().map(|it| keys::to_peer(&it.identity.public()).unwrap()).collect()
}

/// By guardian 0, and always for the same place.
fn batch(payload: &'static [u8]) -> SignedBatch {
    let (lane, hash) = (LaneName { number: 1, nonce: 2 }, blake3::hash(payload).into());
    let header = Header { author: 0, lane, sequence: 1, parent: [0; 32], payload: hash };
    let signed = header.sign(&federation().id().0, &keys::signer(&DEALT.guardians[0].identity));
    SignedBatch { signed, payload: payload.into() }
}

fn cut() -> Cut {
    Cut { height: 1, parent: [1; 32], tips: vec![batch(b"one").signed.header.tip(); 4] }
}

fn scheme(guardian: usize) -> Scheme {
    let (roster, signer) =
        (Set::try_from(roster()), keys::signer(&DEALT.guardians[guardian].identity));
    Scheme::signer(&vote_domain(&federation().id().0), roster.unwrap(), signer).unwrap()
}

fn proposal(byte: u8) -> Proposal<Payload> {
    Proposal::new(Round::new(Epoch::new(0), View::new(300)), View::new(299), Payload([byte; 32]))
}

/// Two by guardian 0 that contradict each other.
fn votes() -> [Bytes; 2] {
    [1, 2].map(|byte| Vote::Notarize(Notarize::sign(&scheme(0), proposal(byte)).unwrap()).encode())
}

/// By guardian 0.
fn false_checkpoint() -> Misconduct {
    let truth = certified().endorsement;
    let heading = Heading { len: 1, ..truth.heading };
    let signature = DEALT.guardians[0].identity.sign(&heading.message(federation()));
    let lie = checkpoint::Vote { guardian: GuardianId(0), heading, signature };
    Misconduct::Checkpoint(Box::new(FalseCheckpoint { lie, truth }))
}

fn certified() -> Certified {
    let keyset = federation().active_keyset().id();
    let books = Books::opening(federation().id(), Position(9), keyset, Amount(5));
    let file = SegmentRef { hash: [1; 32], len: 100, entries: 3 };
    let manifest = Manifest { segments: vec![file], tail: Some(file) };
    let identities: Vec<_> = DEALT.guardians.iter().map(|it| it.identity.clone()).collect();
    Checkpoint::opening(federation(), 1, books, manifest).certify(federation(), &identities)
}
