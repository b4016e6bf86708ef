//! What a gateway's client spends on a request and on a wallet's questions, with honest guardians and with liars.
//!
//! `cargo run --release -p harbormint-client --example gathering -- [RATE] [WORKERS] [ROW]`
//!
//! The scripted guardians have a thread of their own in this process, which is not counted. Their
//! shares are made beforehand. Every answer is verified afterwards.

#![allow(clippy::unwrap_used, dead_code)]

#[path = "../tests/quorum/fakes.rs"]
mod fakes;
#[path = "../tests/quorum/keys.rs"]
mod keys;

use std::{num::NonZeroUsize, sync::Arc, thread, time::Duration};

use commonware_runtime::Supervisor;
use futures::future::{join, join_all};
use harbormint_client::{Answer, Config, Error, Mint, Quorum, Readings, Runtime};
use harbormint_protocol::{Nonce, NoticePage, Request, Serial};
use harbormint_runtime as runtime;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::oneshot;

use crate::{
    fakes::{
        Conduct::{self, Dead, Mute, WrongShares},
        Fakes,
    },
    keys::FEDERATION,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SECONDS: u32 = 4;
/// As at a gateway of 8 cores.
const NETWORK_THREADS: usize = 5;
const PAGE: NoticePage = NoticePage(0);

/// Its name, the guardians' faults, and how many notices there are if members ask questions first.
type Row = (&'static str, &'static [(usize, Conduct)], Option<u8>);

const ROWS: [Row; 10] = [
    ("honest", &[], None),
    ("constant liar 0", &[(0, WrongShares(1))], None),
    ("constant liar 3", &[(3, WrongShares(1))], None),
    ("two constant liars", &[(1, WrongShares(1)), (3, WrongShares(1))], None),
    ("one lie in 1,000", &[(3, WrongShares(1_000))], None),
    ("two dead", &[(1, Dead), (3, Dead)], None),
    ("one dead, one liar", &[(1, Dead), (3, WrongShares(1))], None),
    ("two questions", &[], Some(0)),
    ("and a full page", &[], Some(255)),
    ("and a mute guardian", &[(1, Mute)], Some(255)),
];

fn main() {
    let mut arguments = std::env::args().skip(1).map(|text| text.parse::<u32>().unwrap());
    let rate = arguments.next().unwrap_or(1_000);
    let workers = NonZeroUsize::new(arguments.next().unwrap_or(8) as usize).unwrap();
    let chosen = Vec::from_iter(arguments.map(|number| ROWS[number as usize]));
    let requests: Vec<_> = (0..rate * SECONDS).into_par_iter().map(retail).collect();
    println!("{rate} requests a second of 5 notes in and 8 out, {workers} workers");
    for &row in if chosen.is_empty() { &ROWS[..] } else { &chosen } {
        print!("{:20}", row.0);
        let ((started, guardians), (stop, stopped)) = (oneshot::channel(), oneshot::channel());
        let scripted = thread::spawn(|| {
            runtime::without_disk(1, async |context| {
                _ = started.send((Fakes::start(&context).await, context.child("clock")));
                stopped.await
            })
        });
        let ((fakes, config), theirs) = guardians.blocking_recv().unwrap();
        let config = Config { workers, hold: Duration::from_secs(1), ..config };
        let measure = |ours| measure((ours, theirs), (fakes, config), &requests, rate, row);
        runtime::without_disk(NETWORK_THREADS, measure).unwrap();
        stop.send(()).unwrap();
        scripted.join().unwrap().unwrap().unwrap();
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

async fn measure<E: Runtime>(
    (context, theirs): (E, E),
    (fakes, config): (Fakes, Config),
    requests: &[Arc<Request>],
    rate: u32,
    (_, faults, notices): Row,
) {
    let quorum = Quorum::start(context.child("quorum"), config);
    quorum.wait_connected(7).await.unwrap();
    faults.iter().for_each(|&(guardian, conduct)| fakes.set(guardian, conduct));
    fakes.state().notices = notices;
    let cpu = async || {
        let of = |clock| Duration::try_from(clock_gettime(clock)).unwrap();
        let scripted = theirs.child("cpu").spawn(async move |_| of(ClockId::ThreadCPUTime));
        let scripted = scripted.await.unwrap();
        of(ClockId::ProcessCPUTime) - scripted
    };

    let context = Arc::new(context);
    let (began, cpu_before, mut members) = (context.current(), cpu().await, Vec::new());
    for (turn, request) in (0..).zip(requests) {
        let due = began + Duration::from_secs(1) * turn / rate;
        if context.current() < due {
            context.sleep_until(due).await;
        }
        let (quorum, request, clock) = (quorum.clone(), request.clone(), context.clone());
        members.push(tokio::spawn(async move {
            let answers = visit(&quorum, &request, notices.is_some()).await;
            (answers, clock.current().duration_since(due).unwrap().as_millis(), request)
        }));
    }
    let mut served = Vec::new();
    for member in join_all(members).await {
        match member.unwrap() {
            (Ok(answers), took, request) => served.push((took, request, answers)),
            (Err(error), ..) => assert!(matches!(error, Error::Busy { .. }), "{error}"),
        }
    }
    quorum.finish().await.unwrap();
    let cpu_us = (cpu().await - cpu_before).as_micros() / served.len() as u128;

    served.par_iter().for_each(|(_, request, answers)| verify(request, answers));
    served.sort_unstable_by_key(|(took, ..)| *took);
    let (p50, p99) = (served[served.len() / 2].0, served[served.len() * 99 / 100].0);
    let blame: Vec<_> = (quorum.convictions().iter())
        .map(|c| c.proved_at.duration_since(c.lied_at).unwrap().as_millis())
        .collect();
    print!("{cpu_us:5} µs a request, p50 {p50} ms, p99 {p99} ms, ");
    println!("{} turned away, named after {blame:?} ms", requests.len() - served.len());
}

/// The request's answer, and those to the questions before it.
type Answers = (Answer, Option<[Readings; 2]>);

async fn visit(quorum: &Quorum, request: &Arc<Request>, asks: bool) -> Result<Answers, Error> {
    let ((nonce, serials), mut readings) = (question(request), None);
    if asks {
        let (page, notes) = join(quorum.list(nonce, PAGE), quorum.check(nonce, serials)).await;
        readings = Some([page?, notes?]);
    }
    Ok((quorum.submit(request.clone()).await?, readings))
}

fn question(request: &Request) -> (Nonce, Vec<Serial>) {
    (Nonce(request.terms.tag.0), vec![request.inputs.notes()[0].serial])
}

fn verify(request: &Request, (answer, readings): &Answers) {
    assert!(matches!(answer, Answer::Issued(_)));
    assert!(answer.verify(&FEDERATION, &request.summary(), &mut keys::rng()));
    if let (Some([page, notes]), (nonce, serials)) = (readings, question(request)) {
        assert!(page.notices(&FEDERATION, nonce, PAGE).is_some());
        assert_eq!(notes.spent(&FEDERATION, nonce, &serials), Some(vec![false]));
    }
}
