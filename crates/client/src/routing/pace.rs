//! How long to wait for a guardian, and which one to try next.
//!
//! Silence alone does not tell a bad guardian from a stalled mint, and handing every request on
//! would only deepen a stall. So a silent guardian loses a request once a younger request has
//! overtaken it. Failing that, a few requests are handed on as probes.

use std::time::{Duration, SystemTime};

use harbormint_protocol::GuardianId;

use crate::{
    limits::{
        LATENCY_GUESS, PATIENCE_MAX, PATIENCE_MIN, PROBE_INTERVAL, PROBES_MAX, REST_MAX,
        TRIAL_INTERVAL, WARM_UP,
    },
    set::Set,
};

pub struct Pace {
    guardians: Vec<Form>,
    patience: Duration,
    /// The mint has accepted something that was handed in this late.
    served_up_to: SystemTime,
    /// Probes have been used up to this time.
    probed_up_to: SystemTime,
    turn: usize,
}

/// How one guardian has been doing.
#[derive(Clone)]
struct Form {
    /// A moving average of the time from handing it a request to the receipt.
    latency: Duration,
    next_trial: SystemTime,
    busy_until: SystemTime,
    /// When it last had a request accepted in good time.
    prompt_at: SystemTime,
    /// When the latest session with it began.
    connected_at: SystemTime,
}

impl Pace {
    /// `turn` should be random, or every wallet would start with the same guardian.
    pub fn new(n: usize, turn: usize) -> Self {
        let never = SystemTime::UNIX_EPOCH;
        let form = Form {
            latency: LATENCY_GUESS,
            next_trial: never,
            busy_until: never,
            prompt_at: never,
            connected_at: never,
        };
        Self {
            guardians: vec![form; n],
            patience: patience(LATENCY_GUESS),
            served_up_to: never,
            probed_up_to: never,
            turn,
        }
    }

    /// How long a guardian may take over a request.
    pub fn patience(&self) -> Duration {
        self.patience
    }

    /// How long the median guardian takes.
    pub fn latency(&self) -> Duration {
        self.patience * 2 / 3
    }

    /// Picks one of `candidates`, passing over the slow and the busy if it can.
    pub fn choose(
        &mut self,
        candidates: Set,
        preferred: Option<GuardianId>,
        now: SystemTime,
    ) -> Option<GuardianId> {
        let is_fit = |guardian: &GuardianId| {
            let form = &self.guardians[guardian.index()];
            now >= form.busy_until && (form.latency <= self.patience || now >= form.next_trial)
        };
        let fit: Set = candidates.iter().filter(is_fit).collect();
        let chosen = preferred.filter(|guardian| fit.contains(*guardian)).or_else(|| {
            let among = if fit.is_empty() { candidates } else { fit };
            self.turn = self.turn.wrapping_add(1);
            among.iter().nth(self.turn.checked_rem(among.len())?)
        })?;
        self.guardians[chosen.index()].next_trial = now + TRIAL_INTERVAL;
        Some(chosen)
    }

    /// Whether a request handed in at `handed_at` should have been accepted by now.
    pub fn is_overtaken(&self, handed_at: SystemTime) -> bool {
        // Requests that go through different guardians do not quite keep their order.
        self.served_up_to >= handed_at + self.patience / 8
    }

    /// Whether a request that nothing has overtaken may be handed on all the same.
    pub fn take_probe(&mut self, now: SystemTime) -> bool {
        let earliest = now.checked_sub(PROBE_INTERVAL * PROBES_MAX).unwrap_or(now);
        let used_up_to = self.probed_up_to.max(earliest) + PROBE_INTERVAL;
        let allowed = used_up_to <= now;
        if allowed {
            self.probed_up_to = used_up_to;
        }
        allowed
    }

    /// The mint has accepted a request that was handed in at `handed_at`.
    pub fn served(&mut self, handed_at: SystemTime) {
        self.served_up_to = self.served_up_to.max(handed_at);
    }

    /// A request that went to `guardian` first was accepted after `took`.
    pub fn timed(&mut self, guardian: GuardianId, took: Duration, now: SystemTime) {
        let form = &mut self.guardians[guardian.index()];
        // One prompt answer shows that a stall is over, however long it was.
        form.latency = ((form.latency * 3 + took) / 4).min(took * 2);
        if took <= self.patience {
            (form.next_trial, form.prompt_at) = (now, now);
        }
        self.update_timeout();
    }

    /// `guardian` has sat on a request for `waited`, or turned down a sound one.
    pub fn failed(&mut self, guardian: GuardianId, waited: Duration, now: SystemTime) {
        let form = &mut self.guardians[guardian.index()];
        form.latency = form.latency.max(waited.max(self.patience) * 5 / 4);
        form.next_trial = now + TRIAL_INTERVAL;
    }

    pub fn busy(&mut self, guardian: GuardianId, retry_after: Duration, now: SystemTime) {
        self.guardians[guardian.index()].busy_until = now + retry_after.min(REST_MAX);
    }

    pub fn connected(&mut self, guardian: GuardianId, now: SystemTime) {
        self.guardians[guardian.index()].connected_at = now;
    }

    /// The guardians with which a session has only just begun.
    pub fn warming_up(&self, now: SystemTime) -> Set {
        self.those(|form| now < form.connected_at + WARM_UP)
    }

    /// The guardians that have just said that they are busy.
    pub fn resting(&self, now: SystemTime) -> Set {
        self.those(|form| now < form.busy_until)
    }

    /// The guardians that have just had a request accepted in good time.
    pub fn prompt(&self, now: SystemTime) -> Set {
        self.those(|form| now < form.prompt_at + self.patience)
    }

    fn those(&self, holds: impl Fn(&Form) -> bool) -> Set {
        let numbered = (0..).map(GuardianId).zip(&self.guardians);
        numbered.filter(|(_, form)| holds(form)).map(|(guardian, _)| guardian).collect()
    }

    /// From the median, which f guardians cannot move beyond what an honest one shows.
    fn update_timeout(&mut self) {
        let mut latencies: Vec<_> = self.guardians.iter().map(|form| form.latency).collect();
        let middle = (latencies.len() - 1) / 2;
        self.patience = patience(*latencies.select_nth_unstable(middle).1);
    }
}

fn patience(latency: Duration) -> Duration {
    (latency * 3 / 2).clamp(PATIENCE_MIN, PATIENCE_MAX)
}
