//! A [`Quorum`] against scripted guardians, in simulated time.

#![allow(clippy::unwrap_used)]

mod crowds;
mod fakes;
mod handing_on;
mod keys;
mod liars;
mod outcomes;
mod readiness;
mod reads;
mod spares;

use std::{ops::Range, sync::Arc, time::Duration};

use commonware_runtime::{
    Clock, Metrics, Runner as _, Supervisor,
    deterministic::{Context, Runner},
};
use futures::future::join_all;
use harbormint_client::{Answer, Config, Error, Quorum, Route};
use harbormint_protocol::{GuardianId, Request};

use crate::{fakes::Fakes, keys::FEDERATION};

struct Scene {
    context: Context,
    fakes: Fakes,
    quorum: Quorum,
}

fn simulate(test: impl AsyncFnOnce(&Scene)) {
    simulate_with(|_| (), test);
}

/// Returns a digest of all that the runtime did.
fn simulate_with(adjust: impl FnOnce(&mut Config), test: impl AsyncFnOnce(&Scene)) -> String {
    Runner::timed(Duration::from_secs(600)).start(|context| async move {
        let (fakes, mut config) = Fakes::start(&context).await;
        adjust(&mut config);
        let quorum = Quorum::start(context.child("quorum"), config);
        quorum.wait_connected(7).await.unwrap();
        let scene = Scene { context, fakes, quorum };
        test(&scene).await;
        scene.context.auditor().state()
    })
}

fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

fn exactly(guardian: u8) -> Route {
    Route::Exactly(GuardianId(guardian))
}

impl Scene {
    async fn sleep(&self, milliseconds: u64) {
        self.context.sleep(ms(milliseconds)).await;
    }

    /// Verifies any answer as a wallet would.
    async fn submit(&self, request: Arc<Request>, route: Route) -> Result<Answer, Error> {
        let answer = self.quorum.submit_via(request.clone(), route).await?;
        assert!(answer.verify(&FEDERATION, &request.summary(), &mut keys::rng()));
        Ok(answer)
    }

    /// Requires that a request is accepted, and returns how long that took.
    async fn reissue(&self, number: u32, route: Route) -> Duration {
        let began = self.context.current();
        let answer = self.submit(keys::request(number), route).await;
        assert!(matches!(answer, Ok(Answer::Issued(_))), "request {number}: {answer:?}");
        self.context.current().duration_since(began).unwrap()
    }

    /// Begins one reissue every `gap_ms`.
    async fn load(&self, numbers: Range<u32>, gap_ms: u64) -> Vec<Duration> {
        let reissue = async |(turn, number)| {
            self.sleep(turn * gap_ms).await;
            self.reissue(number, Route::Any).await
        };
        join_all((0..).zip(numbers).map(reissue)).await
    }

    /// Each guardian that is convicted, with its offence. The proofs must hold.
    fn convicted(&self) -> Vec<(u8, &'static str)> {
        let mut convicted = Vec::new();
        for conviction in self.quorum.convictions() {
            assert_eq!(conviction.proof.culprit(&FEDERATION), Some(conviction.guardian));
            assert!(conviction.proved_at <= conviction.lied_at + ms(1_000));
            convicted.push((conviction.guardian.0, conviction.proof.offence()));
        }
        convicted.sort_unstable();
        convicted
    }

    fn metric(&self, name: &str) -> u64 {
        let all = self.context.encode();
        all.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
    }
}
