//! What gathering shares costs, with honest guardians and with liars.
//!
//! `cargo run --release -p harbormint-client --example gathering -- [RATE] [WORKERS]`
//!
//! The scripted guardians run in this process, with their shares made beforehand. Their sockets and
//! Ed25519 signatures are counted too.

#![allow(clippy::unwrap_used, dead_code)]

#[path = "../tests/quorum/fakes.rs"]
mod fakes;
#[path = "../tests/quorum/keys.rs"]
mod keys;

use std::{num::NonZeroUsize, sync::Arc, time::Duration};

use commonware_runtime::{Clock, Runner, Supervisor};
use futures::future::join_all;
use harbormint_client::{Answer, Error, Mint, Quorum};
use harbormint_protocol::Request;
use harbormint_runtime as runtime;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};

use crate::fakes::{
    Conduct::{self, Dead, WrongShares},
    Fakes,
};

const SECONDS: u32 = 4;

fn main() {
    let mut arguments = std::env::args().skip(1).map(|text| text.parse::<u32>().unwrap());
    let rate = arguments.next().unwrap_or(1_000);
    let workers = NonZeroUsize::new(arguments.next().unwrap_or(8) as usize).unwrap();
    let requests: Vec<_> = (0..rate * SECONDS).into_par_iter().map(retail).collect();
    println!("{rate} requests a second of 5 notes in and 8 out, {workers} workers");
    for (name, faults) in [
        ("honest", &[][..]),
        ("constant liar 0", &[(0, WrongShares(1))]),
        ("constant liar 3", &[(3, WrongShares(1))]),
        ("two constant liars", &[(1, WrongShares(1)), (3, WrongShares(1))]),
        ("one lie in 1,000", &[(3, WrongShares(1_000))]),
        ("two dead", &[(1, Dead), (3, Dead)]),
        ("honest", &[]),
    ] {
        print!("{name:20}");
        measure(&requests, rate, workers, faults);
    }
}

fn retail(number: u32) -> Arc<Request> {
    let shifted = |exponents: &[u8]| -> Vec<_> {
        exponents.iter().map(|exponent| exponent + (number % 13) as u8).collect()
    };
    let (inputs, outputs) = (shifted(&[6, 5, 4, 3, 3]), shifted(&[6, 5, 4, 3, 2, 1, 0, 0]));
    let request = keys::spend(number, 0, &inputs, &outputs);
    (0..7).for_each(|guardian| drop(keys::shares(guardian, &request.terms)));
    request
}

fn measure(
    requests: &[Arc<Request>],
    rate: u32,
    workers: NonZeroUsize,
    faults: &[(usize, Conduct)],
) {
    let unused = tempfile::tempdir().unwrap();
    let settings = runtime::Config::new().with_storage_directory(unused.path());
    runtime::Runner::new(settings).start(|context| async move {
        let (fakes, mut config) = Fakes::start(&context).await;
        config.workers = workers;
        let quorum = Quorum::start(context.child("quorum"), config);
        quorum.wait_connected(7).await.unwrap();
        faults.iter().for_each(|&(guardian, conduct)| fakes.set(guardian, conduct));

        let (began, cpu_before) = (context.current(), cpu());
        let reissue = async |(turn, request): (u32, &Arc<Request>)| {
            let due = began + Duration::from_secs(1) * turn / rate;
            context.sleep_until(due).await;
            match quorum.submit(request.clone()).await {
                Ok(Answer::Issued(_)) => context.current().duration_since(due).ok(),
                Err(Error::Busy { .. }) => None,
                other => panic!("{other:?}"),
            }
        };
        let took = join_all((0..).zip(requests).map(reissue)).await;
        let mut took: Vec<_> = took.iter().flatten().map(Duration::as_millis).collect();
        quorum.finish().await.unwrap();
        let cpu_us = (cpu() - cpu_before).as_micros() / took.len() as u128;

        took.sort_unstable();
        let (p50, p99) = (took[took.len() / 2], took[took.len() * 99 / 100]);
        let blame: Vec<_> = (quorum.convictions().iter())
            .map(|c| c.proved_at.duration_since(c.lied_at).unwrap().as_millis())
            .collect();
        print!("{cpu_us:5} µs a request, p50 {p50} ms, p99 {p99} ms, ");
        println!("{} turned away, named after {blame:?} ms", requests.len() - took.len());
    });
}

fn cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}
