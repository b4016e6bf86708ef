//! The only place where a key share is used. It takes nothing but an [`Accepted`].
//!
//! Shares are deterministic, so they are made again on request and never stored.

use std::{borrow::Cow, sync::Arc};

use harbormint_crypto::bls::{self, BlindedMessage};
use harbormint_ledger::Accepted;
use harbormint_protocol::{GuardianKeys, Shares, Statement, Verified};
use rand_core::Rng;

use crate::{
    Runtime, guardian::Guardian, limits::SIGN_OUTPUTS_TARGET, metrics::Stage, reply::Outbox,
};

/// A request that has just been accepted, and who is waiting for it.
pub(crate) struct Awaited {
    pub accepted: Accepted,
    pub watchers: Vec<Outbox>,
}

/// Signs on all cores, in the background. Waits only if signing is far behind.
pub(crate) async fn release<E: Runtime>(guardian: &Arc<Guardian<E>>, awaited: Vec<Awaited>) {
    for job in jobs(awaited, |awaited| &awaited.accepted) {
        let turn = guardian.sign_jobs.clone().acquire_owned().await;
        let guardian = guardian.clone();
        guardian.context.child("sign").spawn(|_| async move {
            let keys = guardian.keys.clone();
            let work = move |rng: &mut _| {
                let answers = sign(&keys, job.iter().map(|awaited| &awaited.accepted), rng);
                for (awaited, answer) in job.iter().zip(answers) {
                    awaited.watchers.iter().for_each(|watcher| watcher.state(answer.clone()));
                }
            };
            guardian.pool.run(Stage::Sign, work).await;
            drop(turn);
        });
    }
}

/// For each request, this guardian's part of its receipt and its shares.
pub(crate) fn sign<'a>(
    keys: &GuardianKeys,
    requests: impl Iterator<Item = &'a Accepted>,
    rng: &mut impl Rng,
) -> Vec<Vec<Statement>> {
    let requests: Vec<_> = requests.map(|accepted| (accepted, blinded(accepted))).collect();
    let mut pairs = Vec::new();
    for (accepted, blinded) in &requests {
        let terms = accepted.terms();
        let share =
            |denomination| keys.share(terms.keyset, denomination).expect("the keyset was verified");
        pairs.extend(terms.outputs.iter().map(|o| share(o.denomination)).zip(blinded.iter()));
    }
    let shares = bls::sign_all(&pairs);
    // A wrong share would convict us. A fault in the vector code or the processor stops us instead.
    if let Some(spot) = (rng.next_u32() as usize).checked_rem(pairs.len()) {
        let (key, message) = pairs[spot];
        assert!(
            shares[spot] == bls::sign_plainly(key, message),
            "this machine computes wrong shares"
        );
    }

    let mut shares = shares.into_iter();
    let answer = |(accepted, blinded): &(&Accepted, Cow<_>)| {
        let acceptance = accepted.acceptance();
        let shares = shares.by_ref().take(<[_]>::len(blinded)).collect();
        vec![
            Statement::Accepted(acceptance),
            Statement::Shares(Shares { id: acceptance.id, shares }),
        ]
    };
    requests.iter().map(answer).collect()
}

/// Cuts `items` into jobs of about equal work.
pub(crate) fn jobs<T>(
    items: impl IntoIterator<Item = T>,
    accepted: fn(&T) -> &Accepted,
) -> Vec<Vec<T>> {
    let (mut jobs, mut outputs) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        let weight = accepted(&item).terms().outputs.len().max(1);
        match jobs.last_mut() {
            Some(job) if outputs < SIGN_OUTPUTS_TARGET => job.push(item),
            _ => {
                jobs.push(vec![item]);
                outputs = 0;
            }
        }
        outputs += weight;
    }
    jobs
}

/// A key share never touches a point that this process has not checked itself.
fn blinded(accepted: &Accepted) -> Cow<'_, [BlindedMessage]> {
    if let Some(checked) = accepted.verified().and_then(Verified::blinded) {
        return Cow::Borrowed(checked);
    }
    let points: Vec<_> = accepted.terms().outputs.iter().map(|output| output.blinded).collect();
    let decoded = BlindedMessage::decode_all(&points).into_iter();
    decoded.map(|point| point.expect("an honest guardian verified these outputs")).collect()
}
