//! Counts guardians' signatures on checkpoints: t that agree certify one, and f+1 refute any other.

use std::collections::BTreeMap;

use super::{Endorsement, Heading, Vote};

/// Whether a guardian may sign a heading that it has computed, given what each *peer* says it has.
///
/// It waits until f+1 peers have the same. So even if its own state has diverged, through a bad
/// disk or memory, and f cheats echo its heading, it signs nothing that could convict it.
pub(super) fn may_sign(heading: &Heading, by_peers: &[Vec<Heading>], f: usize) -> bool {
    by_peers.iter().filter(|computed| computed.contains(heading)).count() > f
}

/// Verified votes by epoch. A cheat cannot take one back by sending another.
#[derive(Default)]
pub(super) struct Votes(BTreeMap<u64, Vec<Vote>>);

impl Votes {
    /// Whether `vote` would add anything. Of two by one guardian for one epoch, one is false
    /// already, so a third does not.
    pub fn wants(&self, vote: &Vote) -> bool {
        let cast = self.cast(vote.heading.epoch).filter(|it| it.guardian == vote.guardian);
        cast.clone().count() < 2 && cast.clone().all(|it| it.heading != vote.heading)
    }

    /// Adds a verified vote that is [wanted](Self::wants).
    pub fn add(&mut self, vote: Vote) {
        self.0.entry(vote.heading.epoch).or_default().push(vote);
    }

    pub fn cast(&self, epoch: u64) -> impl Iterator<Item = &Vote> + Clone {
        self.0.get(&epoch).into_iter().flatten()
    }

    /// The heading that most have signed for `epoch`, with all its signatures.
    pub fn leading(&self, epoch: u64) -> Option<Endorsement> {
        let backers = |heading: Heading| self.cast(epoch).filter(move |it| it.heading == heading);
        let heading =
            self.cast(epoch).map(|it| it.heading).max_by_key(|it| backers(*it).count())?;
        let mut signatures: Vec<_> =
            backers(heading).map(|it| (it.guardian, it.signature)).collect();
        signatures.sort_by_key(|(guardian, _)| *guardian);
        Some(Endorsement { heading, signatures })
    }

    pub fn forget_up_to(&mut self, epoch: u64) {
        self.0.retain(|kept, _| *kept > epoch);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;

    use harbormint_protocol::{Dealt, Digest, Position};
    use rand_chacha::ChaCha8Rng;
    use rand_core::SeedableRng;

    use harbormint_protocol::GuardianId;

    use super::*;
    use crate::checkpoint::FalseCheckpoint;

    static MINT: LazyLock<Dealt> =
        LazyLock::new(|| Dealt::new(7, &mut ChaCha8Rng::seed_from_u64(0), |_| ()).unwrap());

    const TRUE: Heading =
        Heading { epoch: 9, height: 90, position: Position(5), len: 7, digest: Digest([1; 32]) };
    const FALSE: Heading = Heading { digest: Digest([2; 32]), ..TRUE };

    fn vote(guardian: u8, heading: Heading) -> Vote {
        let identity = &MINT.guardians[usize::from(guardian)].identity;
        let signature = identity.sign(&heading.message(&MINT.federation));
        Vote { guardian: GuardianId(guardian), heading, signature }
    }

    fn culprit(lie: Vote, heading: Heading, signers: &[u8]) -> Option<GuardianId> {
        let signature = |signer: &u8| (GuardianId(*signer), vote(*signer, heading).signature);
        let truth = Endorsement { heading, signatures: signers.iter().map(signature).collect() };
        FalseCheckpoint { lie, truth }.culprit(&MINT.federation)
    }

    #[test]
    fn a_heading_that_differs_in_anything_from_that_of_three_convicts() {
        for lie in [FALSE, Heading { height: 91, ..TRUE }, Heading { len: 8, ..TRUE }] {
            assert_eq!(culprit(vote(6, lie), TRUE, &[0, 1, 2]), Some(GuardianId(6)));
        }
    }

    #[test]
    fn two_cheats_cannot_frame_an_honest_guardian() {
        let honest = vote(0, TRUE);
        assert_eq!(culprit(honest, FALSE, &[5, 6]), None);
        assert_eq!(culprit(honest, FALSE, &[5, 6, 6]), None);
        assert_eq!(culprit(honest, TRUE, &[1, 5, 6]), None);
        assert_eq!(culprit(honest, Heading { epoch: 10, ..FALSE }, &[1, 5, 6]), None);
        assert_eq!(culprit(Vote { heading: FALSE, ..honest }, TRUE, &[1, 5, 6]), None);
        let in_a_false_name = Vote { guardian: GuardianId(0), ..vote(6, FALSE) };
        assert_eq!(culprit(in_a_false_name, TRUE, &[1, 5, 6]), None);

        let signatures = [vote(1, TRUE), vote(5, FALSE), vote(6, FALSE)];
        let signatures = signatures.map(|it| (it.guardian, it.signature)).into();
        let truth = Endorsement { heading: FALSE, signatures };
        assert_eq!(FalseCheckpoint { lie: honest, truth }.culprit(&MINT.federation), None);
    }

    #[test]
    fn a_guardian_that_has_diverged_does_not_sign_though_two_cheats_agree() {
        let by_peers = [vec![TRUE], vec![TRUE], vec![TRUE], vec![], vec![FALSE; 3], vec![FALSE]];
        assert!(!may_sign(&FALSE, &by_peers, 2));
        assert!(may_sign(&TRUE, &by_peers, 2));
    }

    #[test]
    fn a_false_vote_stays_beside_a_true_one_and_there_is_no_room_for_more() {
        let mut votes = Votes::default();
        for vote in [vote(6, FALSE), vote(6, TRUE), vote(0, TRUE)] {
            assert!(votes.wants(&vote));
            votes.add(vote);
            assert!(!votes.wants(&vote));
        }
        assert!(!votes.wants(&vote(6, Heading { len: 8, ..TRUE })));
        let leading = votes.leading(TRUE.epoch).unwrap();
        assert!(leading.heading == TRUE && leading.has_signers(&MINT.federation, 2));
        assert_eq!(votes.cast(TRUE.epoch).filter(|it| it.contradicts(&TRUE)).count(), 1);

        votes.forget_up_to(TRUE.epoch);
        assert_eq!(votes.leading(TRUE.epoch), None);
    }
}
