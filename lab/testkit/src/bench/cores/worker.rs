//! A worker that verifies nothing, and answers with as many bytes as a true one would.

use std::{convert::Infallible, num::NonZeroUsize};

use commonware_runtime::Clock;
use harbormint_crypto::bls::{EncodedPoint, Hint};
use harbormint_protocol::{Entry, Terms};
use harbormint_runtime::Context;
use harbormint_worker::{
    Error, Remote,
    wire::{self, Task, ToGuardian, ToWorker, WireOutcome, WireReport},
};

use crate::bench::limits::POLL_INTERVAL;

/// So many that a guardian never runs out of room and judges a request on its own threads.
pub const CORES: NonZeroUsize = NonZeroUsize::new(256).expect("it is not zero");

pub async fn run(context: Context, remote: Remote) -> Infallible {
    loop {
        let _ = work(&context, &remote).await;
        context.sleep(POLL_INTERVAL).await;
    }
}

async fn work(context: &Context, remote: &Remote) -> Result<Infallible, Error> {
    let (mut sender, mut receiver) = remote.join(context).await?;
    loop {
        let answer: ToGuardian = match wire::recv(&mut receiver).await? {
            ToWorker::Keys(..) => continue,
            ToWorker::Ping => None,
            ToWorker::Job(number, tasks) => {
                let outcomes = tasks.iter().map(make_up).collect();
                Some(WireReport { number, outcomes, ..WireReport::default() })
            }
        };
        wire::send(&mut sender, &answer).await?;
    }
}

fn make_up(task: &Task) -> WireOutcome {
    let shares = |terms: &Terms| vec![EncodedPoint([1; 96]); terms.outputs.len()];
    match task {
        Task::Sign(terms, _) => (None, Some(shares(terms)), Vec::new()),
        Task::Verify { entry, sign } => {
            let unhinted = if let Entry::Request(it) = entry { it.inputs.notes().len() } else { 0 };
            let shares = sign.and(entry.request()).map(|it| shares(&it.terms));
            (None, shares, vec![Hint([1; 48]); unhinted])
        }
    }
}
