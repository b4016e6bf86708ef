//! Operators who order rotations of the keys at set times, some with a new guardian,
//! whatever else goes on.

use std::time::Duration;

use harbormint_protocol::{
    Amendment, Ballot, Change, Digest, GuardianId, RotationTerms, limits::NOTICE_S_MIN,
};

use super::{cluster::Cluster, replacements::Newcomer};

/// How often they hand in their ballots, which a guardian forgets when it stops.
const REMINDER_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct Rotations {
    /// When each is due, from the start of the storm, and whom it replaces.
    times: Vec<(Duration, Option<GuardianId>)>,
    newcomer: Option<Newcomer>,
    storm_began: Option<Duration>,
    /// The head of the chain when they last handed in their ballots, and when that was.
    reminded: Option<(Digest, Duration)>,
}

impl Rotations {
    pub fn new(times: Vec<(Duration, Option<GuardianId>)>) -> Self {
        Self { times, newcomer: None, storm_began: None, reminded: None }
    }

    pub fn begin(&mut self, now: Duration) {
        self.storm_began = Some(now);
    }

    /// Has the members follow the guardians' chains, and casts the ballots that are due.
    pub fn advance(&mut self, cluster: &mut Cluster, now: Duration) -> Result<(), String> {
        let Some(began) = self.storm_began.filter(|_| !self.times.is_empty()) else {
            return Ok(());
        };
        self.newcomer.take_if(|it| it.advance(cluster, now));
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
        let Some((_, leaver)) = self.times.get(ordered).filter(|(at, _)| began + *at <= now) else {
            return Ok(());
        };
        let is_ordered = |it: &Newcomer| it.is_ordered(federation);
        if self.newcomer.as_ref().is_some_and(is_ordered) {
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
        let change = match leaver {
            Some(seat) => {
                self.newcomer.get_or_insert_with(|| Newcomer::draw(federation, *seat)).order(terms)
            }
            None => Change::RotateKeys(terms),
        };
        let order = Amendment { previous, changes: vec![change] };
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
            && self.newcomer.is_none()
            && matches!(chain.changes().next_back(), None | Some(Change::RetireBefore(_)))
    }
}
