//! A load generator: sends each prepared request when it is due, whatever became of the last, and
//! times it from then until its answer has been verified.

mod cheats;
mod closing;
mod contacts;
mod device;
mod diary;
mod direct;
mod gateways;
mod keysets;
mod members;
mod memory;
mod patience;
mod scores;
mod tally;
mod verifier;
mod waits;
mod wallets;
mod wire;

use std::{sync::Arc, thread, time::Duration};

use anyhow::{Context, Result};
use harbormint_protocol::{Amount, Federation};
use harbormint_reserve::HttpReserve;
use harbormint_transport::descriptors_max;
use tokio::{
    runtime::Runtime,
    sync::Semaphore,
    time::{interval, sleep},
};

use self::{
    cheats::FloodRedemptions, device::Devices, diary::Diary, direct::Direct, gateways::Gateways,
    keysets::Keysets, members::Members, patience::Patience, scores::Scores, verifier::Verifier,
};
pub use self::{
    contacts::Contacts,
    tally::{Arrival, Count, Ending, Tally},
    waits::Waits,
};
use super::{
    Machine, Part, Setup,
    clock::Clock,
    folder::Folder,
    limits::{
        DEPOSIT_WEIGHT, DESCRIPTORS_KEPT, JOBS_OPEN_MAX, MEMBER_THREADS_MAX, POLL_INTERVAL,
        RATE_PER_MEMBER_THREAD, SEND_TICK, WALLET_WEIGHT,
    },
    links::Site,
    prepare::{self, Outputs, tape},
    progress::{Progress, say},
    results::ClientResults,
    watch::Watch,
    workload::Kind,
};
use crate::history::{Effort, Event, Opening, Recorder};

/// What the generators of one machine have in common. It holds no secret of the mint's.
pub struct Surroundings<'a> {
    pub setup: &'a Setup,
    pub machine: &'a Machine,
    pub folder: &'a Folder,
    pub federation: Arc<Federation>,
    pub outputs: Arc<Outputs>,
    pub outstanding: Amount,
    pub watch: Watch,
}

/// A generator whose threads are running, and which waits for the start.
pub struct Generator<'a> {
    around: &'a Surroundings<'a>,
    jobs: tape::Jobs,
    flood: FloodRedemptions,
    diary: Diary,
    gateways: Gateways,
    devices: Option<Devices>,
    direct: Direct,
    verifier: Verifier,
    runtime: Runtime,
}

impl<'a> Generator<'a> {
    pub fn new(around: &'a Surroundings<'a>, number: u8) -> Result<Self> {
        let Surroundings { setup, machine, folder, federation, outstanding, .. } = around;
        let books = prepare::books(setup, federation, setup.workload.preloaded_spent, *outstanding);
        let opening = Opening {
            part: number.into(),
            parts: setup.generators.into(),
            mark: books.mark(),
            outstanding: *outstanding,
        };
        let record = machine.record.clone().unwrap_or_else(|| folder.record());
        let record = record.join(Part::Generator(number).to_string());
        let diary = Diary::new(Recorder::in_folder(&record, federation.clone(), opening)?);
        diary.note(Event::SpentBefore(prepare::preloaded_serials(setup).collect()));

        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let mix = &setup.workload.mix;
        let deposits = mix.get(&Kind::Deposit).map_or(0.0, |it| it / mix.values().sum::<f64>());
        let weight = if setup.workload.wallets { WALLET_WEIGHT } else { 1.0 };
        let rate = setup.workload.peak_rate() / f64::from(setup.generators)
            * (weight + deposits * (DEPOSIT_WEIGHT - 1.0));
        let threads =
            ((rate / RATE_PER_MEMBER_THREAD).ceil() as usize).clamp(2, MEMBER_THREADS_MAX);
        let threads = threads.min(thread::available_parallelism()?.get());
        Ok(Self {
            around,
            jobs: tape::read(&folder.tape(number))?,
            flood: FloodRedemptions::read(around, number)?,
            gateways: Gateways::new(setup, machine, &diary)?,
            devices: setup
                .workload
                .wallets
                .then(|| Devices::new(setup, machine, number))
                .transpose()?,
            direct: Site::DirectClients.run(machine.packets.as_ref(), || {
                Direct::start(federation.clone(), diary.clone(), folder.scratch(number))
            })?,
            verifier: Verifier::new(federation.clone())?,
            runtime: runtime.worker_threads(threads).thread_name("members").enable_all().build()?,
            diary,
        })
    }

    /// Plays the whole run, and checks its record. Calls `drained` once no answer that counts is
    /// still to come.
    pub fn play(self, clock: Clock, drained: impl FnOnce()) -> Result<ClientResults> {
        let Self { around, jobs, flood, diary, gateways, devices, direct, verifier, runtime } =
            self;
        let Surroundings { setup, federation, watch, .. } = around;
        let scores = Arc::new(Scores::new((*setup).clone(), clock));
        let reserve_sockets = (descriptors_max().saturating_sub(DESCRIPTORS_KEPT) / 2)
            .div_ceil(setup.generators.into())
            .clamp(1, JOBS_OPEN_MAX);
        let members = Arc::new(Members {
            setup: (*setup).clone(),
            federation: federation.clone(),
            reserve: HttpReserve::new(federation, None),
            reserve_sockets: Semaphore::new(reserve_sockets),
            patience: Patience::new(around, clock, scores.clone()),
            keysets: Keysets::new(setup.seed, federation.clone()),
            memory: Default::default(),
            gateways,
            devices,
            direct,
            verifier,
            diary,
            scores: scores.clone(),
        });
        let places = Arc::new(Semaphore::new(JOBS_OPEN_MAX));

        let shown = runtime.spawn(show_progress(scores.clone(), clock, setup.workload.seconds()));
        let following = members.clone();
        let rotated =
            runtime.spawn(async move { following.keysets.follow(&following.setup, clock).await });
        let (metered, stretches) = (members.clone(), setup.workload.measured());
        let bytes = runtime.spawn(async move { metered.gateways.measure(clock, stretches).await });
        for job in jobs {
            let job = job.context("cannot read the prepared requests")?;
            let early = clock.until(job.at_s);
            if !early.is_zero() {
                thread::sleep(early.max(SEND_TICK));
            }
            let ticket = scores.open(Arrival { kind: job.kind, at_s: job.at_s });
            let Ok(place) = places.clone().try_acquire_owned() else {
                scores.sending(&ticket);
                scores.close(&ticket, None);
                continue;
            };
            let members = members.clone();
            runtime.spawn(async move {
                members.perform(job, ticket).await;
                drop(place);
            });
        }

        runtime.block_on(async {
            _ = shown.await;
            while scores.waiting() > 0 && clock.now_s() < setup.drained_s() {
                sleep(POLL_INTERVAL).await;
            }
            drained();
            say("healing, and settling what is open");
            members.patience.heal();
            settle(&places).await;
            if !matches!(rotated.await, Ok(true)) {
                scores.update(|results| {
                    results.failures.push("a rotation is not in force by the end".into())
                });
            }
            members.spend_sample(&around.outputs).await;
            if let Err(error) = members.close_books(watch, clock, &flood).await {
                scores.update(|results| results.failures.push(format!("{error:#}")));
            }
            members.collect_proofs(watch, clock).await;
        });

        say("checking the record");
        let verdict = members.diary.recorder.finish()?.check(Effort::default())?;
        let mut results = scores.update(std::mem::take);
        results.history = Some(verdict);
        results.has_own_addresses = setup.workload.wallets && around.machine.has_many_addresses();
        for (gateway, bytes) in runtime.block_on(bytes)? {
            results.gateway_bytes.entry(gateway).or_default().add(bytes);
        }
        Ok(results)
    }
}

async fn show_progress(scores: Arc<Scores>, clock: Clock, seconds: f64) {
    clock.sleep_until(0.0).await;
    let progress = Progress::new("seconds of load", seconds.ceil() as u64);
    let mut ticks = interval(Duration::from_secs(1));
    ticks.tick().await;
    for second in 0..seconds.ceil() as usize {
        ticks.tick().await;
        let last = scores.update(|results| results.tally.seconds.get(second).map(|s| s.reissued));
        progress.comment(format!(
            "{} reissued a second, {} waiting",
            last.unwrap_or(0),
            scores.waiting()
        ));
        progress.advance(1);
    }
}

/// Waits until every job has given its place back. After an overload that takes minutes.
async fn settle(places: &Semaphore) {
    let open = || (JOBS_OPEN_MAX - places.available_permits()) as u64;
    let mut left = open();
    let progress = Progress::new("settling requests", left);
    while left > 0 {
        sleep(POLL_INTERVAL).await;
        progress.advance(std::mem::replace(&mut left, open()) - left);
    }
}
