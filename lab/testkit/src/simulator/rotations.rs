//! Operators who order rotations of the keys at set times, some with a change of the roster,
//! whatever else goes on.

use std::time::Duration;

use harbormint_protocol::{Amendment, Ballot, Change, Digest, RotationTerms, limits::NOTICE_S_MIN};

use super::{cluster::Cluster, replacements::Reseating, scenario::RosterChange};

/// How often they hand in their ballots, which a guardian forgets when it stops.
const REMINDER_INTERVAL: Duration = Duration::from_millis(500);

/// How long they let a cheat hold up a change of the roster, before they replace it as the guide says.
const ROSTER_PATIENCE: Duration = Duration::from_secs(40);

pub(super) struct Rotations {
    /// When each is due, from the start of the storm, and how it changes the roster.
    times: Vec<(Duration, Option<RosterChange>)>,
    reseating: Option<Reseating>,
    storm_began: Option<Duration>,
    /// The head of the chain when they last handed in their ballots, and when that was.
    reminded: Option<(Digest, Duration)>,
    /// How many cheats have held up a change of the roster until they were replaced.
    pub ousted: usize,
}

impl Rotations {
    pub fn new(times: Vec<(Duration, Option<RosterChange>)>) -> Self {
        Self { times, reseating: None, storm_began: None, reminded: None, ousted: 0 }
    }

    pub fn begin(&mut self, now: Duration) {
        self.storm_began = Some(now);
    }

    /// Has the members follow the guardians' chains, and casts the ballots that are due.
    pub fn advance(&mut self, cluster: &mut Cluster, now: Duration) -> Result<(), String> {
        let Some(began) = self.storm_began.filter(|_| !self.times.is_empty()) else {
            return Ok(());
        };
        self.reseating.take_if(|it| it.advance(cluster, now));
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
        if let Some(reseating) =
            self.reseating.as_ref().filter(|it| it.order_in(federation).is_some())
        {
            let is_late = self.reminded.is_some_and(|(_, at)| now > at + ROSTER_PATIENCE);
            if let Some(seat) = reseating.obstructor(cluster).filter(|_| is_late) {
                tracing::info!(%seat, "a cheat that holds up a change of the roster is replaced first");
                let steps = [Some(RosterChange::Replace(seat)), self.times[ordered - 1].1];
                self.times.splice(ordered..ordered, steps.map(|it| (Duration::ZERO, it)));
                (self.reseating, self.ousted) = (None, self.ousted + 1);
            }
            return Ok(());
        }
        let Some((_, change)) = self.times.get(ordered).filter(|(at, _)| began + *at <= now) else {
            return Ok(());
        };
        let previous = chain.head(mint);
        if self.reminded.is_some_and(|(head, at)| head == previous && now < at + REMINDER_INTERVAL)
        {
            return Ok(());
        }
        self.reminded = Some((previous, now));
        let note_fee = federation.charter().note_fee;
        let terms = RotationTerms { note_fee, notice_s: NOTICE_S_MIN, overlap_s: ordered as u32 };
        let change = match change {
            Some(it) => {
                self.reseating.get_or_insert_with(|| Reseating::draw(cluster, *it)).order(terms)
            }
            None => Change::RotateKeys(terms),
        };
        let order = Amendment { previous, changes: vec![change] };
        for (seat, operator) in federation.guardian_ids().zip(cluster.guardians()) {
            let (key, number) = (&cluster.setup(operator).keys.identity, chain.0.len() as u64);
            let ballot = Ballot::sign(key, mint, seat, number, Some(order.clone()));
            cluster.setup(operator).controls.hand_in(ballot);
        }
        Ok(())
    }

    /// Whether all have been ordered, and the last has retired the keys before it.
    pub fn are_over(&self, cluster: &Cluster) -> bool {
        let chain = cluster.federation.amendments();
        chain.0.iter().filter_map(|link| link.amendment.rotation()).count() == self.times.len()
            && self.reseating.is_none()
            && matches!(chain.changes().next_back(), None | Some(Change::RetireBefore(_)))
    }
}
