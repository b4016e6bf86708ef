//! What the client verifies for itself, because it will not take anyone's word for it.

use std::sync::Arc;

use harbormint_protocol::{Federation, Proof, Rejection, Request, RequestId, verify_all};
use rand_core::CryptoRng;

use crate::caller::Caller;

pub enum Doubt {
    /// A copy that a guardian calls bad.
    Request(RequestId, Arc<Request>),
    /// A caller's proof.
    Proof(Box<Proof>, Caller<()>),
}

/// Each doubt with its verdict. The requests are verified in one batch.
pub fn resolve(
    federation: &Federation,
    doubts: Vec<Doubt>,
    rng: &mut impl CryptoRng,
) -> Vec<(Doubt, Result<(), Rejection>)> {
    let requests = doubts.iter().filter_map(|doubt| match doubt {
        Doubt::Request(_, request) => Some(request.clone()),
        Doubt::Proof(..) => None,
    });
    let mut verdicts = verify_all(federation, requests, rng).into_iter();
    let judge = |doubt| {
        let verdict = match &doubt {
            Doubt::Request(..) => verdicts.next().expect("one for each request").map(drop),
            Doubt::Proof(proof, _) => {
                proof.culprit(federation).map(drop).ok_or(Rejection::BadProof)
            }
        };
        (doubt, verdict)
    };
    doubts.into_iter().map(judge).collect()
}
