//! What a worker is asked, and what it answers.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::bls::Hint;
use harbormint_protocol::{
    Entry, InputsVerified, Rejection, ShareForm, Terms, limits::GUARDIANS_MAX, verify_inputs,
};
use rand_core::CryptoRng;
use rustix::time::{ClockId, clock_gettime};

use crate::{
    Keys,
    limits::{JOB_NOTES_TARGET, NOTE_BYTES},
    sign::{self, Signed},
    verify,
};

/// Tasks that one core does together, so that they share its fixed costs.
#[derive(Clone)]
pub(crate) struct Job {
    pub number: u64,
    pub keys: Arc<Keys>,
    pub tasks: Arc<[Task]>,
}

/// One piece of a job.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Task {
    /// Verify the entry. With `sign`, also sign it if it is a sound request.
    Verify { entry: Entry, sign: Option<ShareForm> },
    /// Check and sign the outputs of a request that is known to be sound.
    Sign(Arc<Terms>, ShareForm),
}

/// A worker's answer to a job.
pub(crate) struct Report {
    pub number: u64,
    /// One for each task.
    pub outcomes: Vec<Outcome>,
    pub cost: Cost,
    /// For how long other threads had its core. Only the guardian's own threads say.
    pub preempted: Duration,
}

pub(crate) struct Outcome {
    /// `None` for [`Task::Sign`].
    pub verdict: Option<Result<(), Rejection>>,
    pub shares: Signed,
    /// For a sound request that came without.
    pub hints: Vec<Hint>,
}

/// Processor time that a worker has used.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    /// On verifying inputs.
    pub verify: Duration,
    /// On checking and signing outputs.
    pub sign: Duration,
}

impl Job {
    pub fn run(&self, rng: &mut impl CryptoRng) -> Report {
        let start = thread_time();
        let entries = || self.tasks.iter().filter_map(Task::entry);
        let requests = entries().filter_map(|it| Some((it.request()?.clone(), it.hints())));
        let mut inputs = verify_inputs(&self.keys.federation, requests, rng).into_iter();
        let next = |task: &Task| task.entry()?.request().and_then(|_| inputs.next());
        let inputs: Vec<_> = self.tasks.iter().map(next).collect();
        let verified = thread_time();

        let wanted = self.tasks.iter().zip(&inputs).map(|pair| match pair {
            (Task::Sign(terms, form), _) => Some((&**terms, Some(*form))),
            (Task::Verify { sign, .. }, Some(Ok(it))) => Some((it.terms(), *sign)),
            _ => None,
        });
        let outputs = sign::check_and_sign(&self.keys, &wanted.collect::<Vec<_>>(), rng);

        let hints = |pair: (&Task, &Option<Result<InputsVerified, _>>)| match pair {
            (Task::Verify { entry: Entry::Request(_), .. }, Some(Ok(it))) => it.hints().to_vec(),
            _ => Vec::new(),
        };
        let hints: Vec<_> = self.tasks.iter().zip(&inputs).map(hints).collect();
        let requests = inputs.into_iter().zip(&outputs);
        let requests = requests
            .filter_map(|(it, own)| Some(it?.and_then(|it| it.with_outputs(&own.outcomes))));
        let mut verdicts =
            verify::with_requests(&self.keys.federation, entries(), requests).into_iter();
        let outcome = |((task, outputs), hints): ((&Task, &sign::Outputs), _)| Outcome {
            hints,
            verdict: task.entry().and_then(|_| Some(verdicts.next()?.map(drop))),
            shares: outputs.shares(),
        };
        let outcomes = self.tasks.iter().zip(&outputs).zip(hints).map(outcome).collect();
        let cost = Cost { verify: verified - start, sign: thread_time() - verified };
        Report { number: self.number, outcomes, cost, preempted: Duration::ZERO }
    }
}

impl Task {
    pub(crate) fn entry(&self) -> Option<&Entry> {
        match self {
            Self::Verify { entry, .. } => Some(entry),
            Self::Sign(..) => None,
        }
    }

    pub(crate) fn weight(&self) -> usize {
        match self {
            Self::Verify { entry, .. } => weigh(entry),
            Self::Sign(terms, _) => terms.outputs.len().max(1),
        }
    }
}

/// A rough measure of the work on an entry, in notes.
pub fn weigh(entry: &Entry) -> usize {
    let notes = match entry {
        Entry::Request(request) | Entry::Hinted(request, _) => {
            request.witnesses.len() + request.terms.outputs.len()
        }
        Entry::Adoption(_) => GUARDIANS_MAX,
        _ => 0,
    };
    notes.max(borsh::object_length(entry).expect("it encodes").div_ceil(NOTE_BYTES))
}

/// Cuts `items` into pieces of at most about one job, and gives each one's weight.
pub fn pieces<T>(items: Vec<T>, weigh: impl Fn(&T) -> usize) -> Vec<(Vec<T>, usize)> {
    let mut pieces = Vec::<(Vec<T>, usize)>::new();
    for item in items {
        let weight = weigh(&item);
        match pieces.last_mut() {
            Some((piece, total)) if *total < JOB_NOTES_TARGET => {
                piece.push(item);
                *total += weight;
            }
            _ => pieces.push((vec![item], weight)),
        }
    }
    pieces
}

/// The processor time that this thread has used.
pub fn thread_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{forged, keys, reissue, rng, sound};

    fn run(tasks: impl IntoIterator<Item = Task>) -> Vec<Outcome> {
        Job { number: 0, keys: Arc::new(keys()), tasks: tasks.into_iter().collect() }
            .run(&mut rng())
            .outcomes
    }

    fn verify(entry: Entry) -> Task {
        Task::Verify { entry, sign: Some(ShareForm::Plain) }
    }

    #[test]
    fn only_a_sound_request_that_is_marked_gets_shares_and_they_are_those_of_signing_alone() {
        let unmarked = Task::Verify { entry: sound(1), sign: None };
        let alone = Task::Sign(Arc::new(reissue(3).terms.clone()), ShareForm::Plain);
        let outcomes = run([unmarked, verify(forged(2)), verify(sound(3)), alone]);
        let seen =
            outcomes.iter().map(|it| (it.verdict.as_ref().map(Result::is_ok), it.shares.is_some()));
        assert!(seen.eq([
            (Some(true), false),
            (Some(false), false),
            (Some(true), true),
            (None, true)
        ]));
        assert_eq!(outcomes[2].shares, outcomes[3].shares);
    }

    #[test]
    fn no_hint_changes_a_verdict_or_a_share() {
        let entries = [sound(1), forged(1), sound(2)];
        let plain = run(entries.clone().map(verify));
        let [own, others] = [0, 2].map(|index| plain[index].hints.clone());
        assert_eq!(own.len(), 1);
        let too_many = [own.clone(), others.clone()].concat();
        for hints in [own, others, too_many, vec![Hint([0xff; 48])], Vec::new()] {
            let hinted =
                |it: &Entry| Entry::Hinted(it.request().unwrap().clone(), hints[..].into());
            for (hinted, plain) in run(entries.iter().map(hinted).map(verify)).iter().zip(&plain) {
                let rejection = |it: &Outcome| it.verdict.unwrap().err();
                assert_eq!((rejection(hinted), &hinted.shares), (rejection(plain), &plain.shares));
            }
        }
    }
}
