//! Operators who order rotations of the keys at set times, whatever else goes on.

use std::time::Duration;

use harbormint_protocol::{Amendment, Ballot, Change, Digest, RotationTerms, limits::NOTICE_S_MIN};

use super::cluster::Cluster;

/// How often they hand in their ballots, which a guardian forgets when it stops.
const REMINDER_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct Rotations {
    /// When each is due, from the start of the storm.
    times: Vec<Duration>,
    storm_began: Option<Duration>,
    /// The head of the chain when they last handed in their ballots, and when that was.
    reminded: Option<(Digest, Duration)>,
}

impl Rotations {
    pub fn new(times: Vec<Duration>) -> Self {
        Self { times, storm_began: None, reminded: None }
    }

    pub fn begin(&mut self, now: Duration) {
        self.storm_began = Some(now);
    }

    /// Has the members follow the guardians' chains, and casts the ballots that are due.
    pub fn advance(&mut self, cluster: &Cluster, now: Duration) -> Result<(), String> {
        let Some(began) = self.storm_began.filter(|_| !self.times.is_empty()) else {
            return Ok(());
        };
        let federation = &cluster.federation;
        for guardian in cluster.honest() {
            let chain = cluster.setup(guardian).federation.amendments();
            federation.follow(chain.0.get(federation.amendments().0.len()..).unwrap_or_default());
            if !federation.amendments().0.starts_with(&chain.0) {
                return Err(format!("guardian {guardian} has other amendments"));
            }
        }
        let (chain, mint) = (federation.amendments(), federation.id());
        let ordered = chain.0.iter().filter_map(|link| link.amendment.rotation()).count();
        if self.times.iter().filter(|it| began + **it <= now).count() <= ordered {
            return Ok(());
        }
        let previous = chain.head(mint);
        if self.reminded.is_some_and(|(head, at)| head == previous && now < at + REMINDER_INTERVAL)
        {
            return Ok(());
        }
        self.reminded = Some((previous, now));
        let note_fee = federation.charter().note_fee;
        let terms = RotationTerms { note_fee, notice_s: NOTICE_S_MIN, overlap_s: ordered as u32 };
        let order = Amendment { previous, changes: vec![Change::RotateKeys(terms)] };
        for operator in federation.guardian_ids() {
            let (key, number) = (&cluster.setup(operator).keys.identity, chain.0.len() as u64);
            let ballot = Ballot::sign(key, mint, operator, number, Some(order.clone()));
            cluster.setup(operator).controls.hand_in(ballot);
        }
        Ok(())
    }

    /// Whether all have been ordered, and the last has retired the keys before it.
    pub fn are_over(&self, cluster: &Cluster) -> bool {
        let chain = cluster.federation.amendments();
        chain.0.iter().filter_map(|link| link.amendment.rotation()).count() == self.times.len()
            && matches!(chain.changes().next_back(), None | Some(Change::RetireBefore(_)))
    }
}
