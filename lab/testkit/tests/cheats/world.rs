//! A federation in which any guardian can be told to cheat, with 80 ms round trips.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::{NonZeroU64, NonZeroUsize},
    sync::Arc,
    time::Duration,
};

use commonware_runtime::{Clock, Metrics, Runner, Supervisor, deterministic};
use futures::future::{join, join_all};
use harbormint_client::{Config, Mint, Quorum};
use harbormint_crypto::{bls::SecretKey, ed25519::SigningKey};
use harbormint_guardian::{
    Checkpoint, Controls, Departure, Misconduct, Phase, Setup, Status, WorkerList,
    initialize_folder,
};
use harbormint_ledger::Books;
use harbormint_ordering::Timing;
use harbormint_protocol::{
    Amount, Dealt, EpochRules, Federation, GuardianId, Position, decode, encode,
};
use harbormint_reserve_server::LocalReserve;
use harbormint_testkit::{
    attackers::{self, Attack, Switches},
    simulator::runtime::{Context, Image, Machine, Network, Stop, Weather},
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::sync::watch;

use crate::{member::Member, payouts::SwitchedReserve};

/// What a request may take while f guardians cheat.
pub const WAIT_MAX: Duration = Duration::from_secs(2);

/// The time between two newcomers.
pub const DEPOSIT_GAP: Duration = Duration::from_millis(40);

/// What each guardian gives to clients that have earned nothing.
pub const FREE_TIME_PER_SECOND: Duration = Duration::from_millis(250);

pub const SEED: u64 = 42;

const EPOCHS: EpochRules =
    EpochRules { blocks_max: 16, batch_bytes_max: 4 << 20, segment_entries_min: 8 };

pub struct World {
    pub federation: Arc<Federation>,
    pub client: Quorum,
    pub mint_keys: Vec<SecretKey>,
    pub reserve_key: SigningKey,
    pub machines: Vec<Machine>,
    pub runtime: deterministic::Context,
    network: Arc<Network>,
    pub setups: Vec<Setup<SwitchedReserve>>,
    /// The keys that every guardian takes for its workers'.
    pub workers: watch::Sender<WorkerList>,
    switches: Vec<Switches>,
    /// Guardians that have ever been told to cheat.
    cheats: BTreeSet<u8>,
    members: Vec<Member>,
}

/// Runs `test` once `n` guardians are live and the members have notes.
pub fn simulate(n: u8, test: impl AsyncFnOnce(&mut World)) {
    simulate_with(SEED, n, EPOCHS, None, test);
}

/// Makes up a federation's past.
pub type Opening = fn(&Federation) -> Checkpoint;

/// Like [`simulate_short_epochs`], from a made-up past.
pub fn simulate_from(n: u8, opening: Opening, test: impl AsyncFnOnce(&mut World)) {
    simulate_with(SEED, n, EpochRules { blocks_max: 2, ..EPOCHS }, Some(opening), test);
}

/// Like [`simulate`], but no epoch ends. So only the blocks can bring a guardian back.
pub fn simulate_one_epoch(n: u8, test: impl AsyncFnOnce(&mut World)) {
    simulate_one_epoch_on(SEED, n, test);
}

/// The same, for a test that tries several seeds.
pub fn simulate_one_epoch_on(seed: u64, n: u8, test: impl AsyncFnOnce(&mut World)) {
    simulate_with(seed, n, EpochRules { blocks_max: 1 << 12, ..EPOCHS }, None, test);
}

/// Like [`simulate`], but no segment is ever sealed.
pub fn simulate_unsealed(n: u8, test: impl AsyncFnOnce(&mut World)) {
    simulate_with(SEED, n, EpochRules { segment_entries_min: 1 << 20, ..EPOCHS }, None, test);
}

/// Like [`simulate`], but a segment has at least so many `entries`.
pub fn simulate_sealing_at(n: u8, entries: u64, test: impl AsyncFnOnce(&mut World)) {
    simulate_with(SEED, n, EpochRules { segment_entries_min: entries, ..EPOCHS }, None, test);
}

/// Like [`simulate`], but 128 epochs fit in the window above the newest certified checkpoint.
pub fn simulate_short_epochs(n: u8, test: impl AsyncFnOnce(&mut World)) {
    simulate_with(SEED, n, EpochRules { blocks_max: 2, ..EPOCHS }, None, test);
}

fn simulate_with(
    seed: u64,
    n: u8,
    epochs: EpochRules,
    opening: Option<Opening>,
    test: impl AsyncFnOnce(&mut World),
) {
    simulate_from_the_start(seed, n, epochs, opening, async |world| {
        world.wait_until_live().await;
        join_all(world.members.iter_mut().map(Member::deposit)).await;
        world.wait_until_level().await;
        test(world).await;
    });
}

/// Runs `test` as the guardians of a mint with short epochs start for the first time.
pub fn simulate_young(seed: u64, n: u8, test: impl AsyncFnOnce(&mut World)) {
    simulate_from_the_start(seed, n, EpochRules { blocks_max: 2, ..EPOCHS }, None, test);
}

fn simulate_from_the_start(
    seed: u64,
    n: u8,
    epochs: EpochRules,
    opening: Option<Opening>,
    test: impl AsyncFnOnce(&mut World),
) {
    let config = deterministic::Config::default().with_seed(harbormint_seeds::shifted(seed));
    let config = config.with_cycle(Duration::from_micros(50));
    let config = config.with_timeout(Some(Duration::from_mins(30)));
    deterministic::Runner::new(config).start(async |runtime| {
        let mut world = World::found(runtime, n, epochs, opening).await;
        (0..n).for_each(|guardian| world.start(guardian));
        test(&mut world).await;
    });
}

impl World {
    pub fn cheat(&mut self, guardian: u8, attack: Attack, share: f64) {
        self.cheats.insert(guardian);
        self.switches[usize::from(guardian)].turn_on(attack, share);
    }

    /// Like [`Self::cheat`], until the first deed. Asked the same again, it tells the truth.
    pub fn cheat_once(&mut self, guardian: u8, attack: Attack, share: f64) {
        self.switches[usize::from(guardian)].only_once(attack);
        self.cheat(guardian, attack, share);
    }

    /// Has every member make `rounds` payments. Returns the longest wait for any answer.
    pub async fn pay(&mut self, rounds: usize) -> Duration {
        let waits = join_all(self.members.iter_mut().map(|member| member.pay(rounds))).await;
        self.machines.iter().for_each(|machine| assert_eq!(machine.exit(), None));
        waits.into_iter().max().unwrap()
    }

    /// Like [`Self::pay`], and no answer may take longer than is promised.
    pub async fn pay_promptly(&mut self, rounds: usize) {
        let longest = self.pay(rounds).await;
        assert!(longest < WAIT_MAX, "a member waited {longest:?}");
    }

    /// Cuts `guardian` off from its peers, but not from clients, while `count` newcomers deposit one
    /// after another. Returns how long after the healing the last of them had its notes.
    ///
    /// Their transfers are pinned beforehand, so that each is one request and one round of ordering.
    pub async fn deposit_without(&self, guardian: u8, count: u32) -> Duration {
        let mut newcomers: Vec<_> = (0..count).map(|_| self.members[0].newcomer()).collect();
        let paid_in = join_all(newcomers.iter_mut().map(Member::pay_in)).await;
        self.client.attest_deposit(paid_in.last().unwrap().0).await.unwrap();
        let claims =
            (0..).zip(newcomers).zip(paid_in).map(async |((number, mut member), paid_in)| {
                self.sleep(DEPOSIT_GAP * number).await;
                member.claim(paid_in).await;
            });
        let peers = self.federation.guardian_ids().map(|peer| peer.0);
        let cuts = peers.flat_map(|peer| [(guardian, peer), (peer, guardian)]);
        self.network.set_cuts(cuts.collect());
        let heal = async {
            self.sleep(DEPOSIT_GAP * count).await;
            self.network.set_cuts(BTreeSet::new());
            self.runtime.current()
        };
        let (_, healed_at) = join(join_all(claims), heal).await;
        self.runtime.current().duration_since(healed_at).unwrap()
    }

    /// Has `count` newcomers deposit, one in each [`DEPOSIT_GAP`].
    pub async fn deposit(&self, count: u32) {
        let deposit = async |number| {
            self.sleep(DEPOSIT_GAP * number).await;
            self.members[0].newcomer().deposit().await;
        };
        join_all((0..count).map(deposit)).await;
    }

    /// Has every member pay promptly once, and try `guardian` first.
    pub async fn pay_via(&mut self, guardian: u8) {
        self.members.iter_mut().for_each(|member| member.next_guardian = guardian);
        self.pay_promptly(1).await;
    }

    /// Has the first member's notes reissued through `guardian`'s lane, by another who holds them.
    pub async fn spend_via(&self, guardian: u8) {
        let mut holder = self.members[0].newcomer();
        holder.next_guardian = guardian;
        holder.spend(&self.members[0].notes).await.unwrap();
    }

    /// Has members pay promptly until `guardian` has had occasion for each of the `expected` deeds.
    pub async fn pay_until_it_did(&mut self, guardian: u8, attack: Attack, expected: &[&str]) {
        for _ in 0..60 {
            let deeds = self.deeds(guardian, attack);
            if expected.iter().all(|deed| deeds.contains_key(*deed)) {
                break;
            }
            self.pay_promptly(1).await;
        }
        self.assert_did(guardian, attack, expected);
    }

    pub fn assert_did(&self, guardian: u8, attack: Attack, expected: &[&str]) {
        let deeds = self.deeds(guardian, attack);
        assert!(expected.iter().all(|deed| deeds.contains_key(*deed)), "{attack} did {deeds:?}");
    }

    pub fn deeds(&self, guardian: u8, attack: Attack) -> BTreeMap<String, u64> {
        self.switches[usize::from(guardian)].deeds().remove(&attack).unwrap_or_default()
    }

    /// Within a second, each honest guardian holds proof against `liars` and nobody else, and no
    /// honest one has been muted. Returns the offences.
    pub async fn assert_convicted(&mut self, liars: &[u8]) -> BTreeSet<&'static str> {
        self.sleep(Duration::from_secs(1)).await;
        let (liars, mut offences) =
            (Vec::from_iter(liars.iter().copied().map(GuardianId)), BTreeSet::new());
        for judge in self.honest() {
            let monitor = self.setups[usize::from(judge)].controls.monitor();
            assert_eq!(monitor.status().convicted, liars, "at guardian {judge}");
            for conviction in monitor.convictions() {
                let file: Misconduct = decode(&encode(&conviction.misconduct)).unwrap();
                assert_eq!(
                    file.culprit(&self.federation, &mut self.runtime),
                    Some(conviction.guardian)
                );
                offences.insert(file.offence());
            }
        }
        assert!(self.client.convictions().iter().all(|it| liars.contains(&it.guardian)));
        let metrics = self.runtime.encode();
        for mutes in metrics.lines().filter(|line| line.contains("peer_ignored_total{")) {
            let is_of = |cheat: &u8| mutes.contains(&format!("guardian=\"{cheat}\""));
            assert!(mutes.ends_with(" 0") || self.cheats.iter().any(is_of), "{mutes}");
        }
        offences
    }

    /// Ends every attack and stops f honest guardians, so that the mint needs the former cheats.
    pub async fn assert_honest_again(&mut self) {
        self.switches.iter().for_each(|switches| switches.obey(Default::default()));
        self.sleep(Duration::from_secs(2)).await;
        for guardian in self.honest().into_iter().take(self.federation.f()) {
            self.stop(guardian);
        }
        self.pay(2).await;
    }

    /// The guardians that are running and have never cheated.
    pub fn honest(&self) -> Vec<u8> {
        let guardians = self.federation.guardian_ids().map(|guardian| guardian.0);
        guardians
            .filter(|it| !self.cheats.contains(it) && self.machines[usize::from(*it)].is_on())
            .collect()
    }

    /// Waits until all guardians have applied the same. A receipt shows that of only t.
    pub async fn wait_until_level(&self) {
        let mark = |guardian: GuardianId| self.status(guardian.0).mark;
        while self.federation.guardian_ids().any(|it| mark(it) != mark(GuardianId(0))) {
            self.sleep(Duration::from_millis(10)).await;
        }
    }

    pub fn status(&self, guardian: u8) -> Status {
        self.setups[usize::from(guardian)].controls.monitor().status()
    }

    pub fn departure(&self, guardian: u8) -> Arc<Departure> {
        self.setups[usize::from(guardian)].controls.departure.clone()
    }

    pub fn tighten_disk(&self, guardian: u8) {
        self.setups[usize::from(guardian)].controls.disk.set_tight(true);
    }

    pub fn proof_bytes(&self, guardian: u8) -> u64 {
        let convictions = self.setups[usize::from(guardian)].controls.monitor().convictions();
        convictions.iter().map(|it| encode(&it.misconduct).len() as u64).sum()
    }

    pub fn leader(&self) -> u8 {
        self.status(self.honest()[0]).leader.unwrap().0
    }

    /// The greatest value, at any honest guardian, of the metric whose name ends like this.
    pub fn metric_max(&self, name: &str) -> u64 {
        let machines: Vec<_> = self.honest().iter().map(|it| format!("machine=\"{it}\"")).collect();
        let value = |line: &str| {
            let (series, value) = line.rsplit_once(' ')?;
            let (metric, labels) = series.split_once('{')?;
            let is_wanted = metric.ends_with(name) && machines.iter().any(|it| labels.contains(it));
            is_wanted.then(|| value.parse().unwrap())
        };
        self.runtime.encode().lines().filter_map(value).max().unwrap()
    }

    /// How many requests have met this `fate`, at all guardians together.
    pub fn requests(&self, fate: &str) -> u64 {
        self.sum_with(&[format!("fate=\"{fate}\"")])
    }

    /// The same at one guardian.
    pub fn requests_at(&self, guardian: u8, fate: &str) -> u64 {
        self.sum_with(&[format!("fate=\"{fate}\""), format!("machine=\"{guardian}\"")])
    }

    fn sum_with(&self, labels: &[String]) -> u64 {
        let metrics = self.runtime.encode();
        let lines = metrics.lines().filter(|line| labels.iter().all(|it| line.contains(it)));
        lines.map(|line| line.rsplit_once(' ').unwrap().1.parse::<u64>().unwrap()).sum()
    }

    /// One more machine, with an address of its own.
    pub async fn stranger(&mut self) -> Context {
        let mut machine = Machine::new(&self.runtime, &self.network, self.machines.len() as u8);
        let context = machine.idle().await;
        self.machines.push(machine);
        context
    }

    /// Has new members, who hold no notes, use a new client that has seen no receipt.
    pub async fn replace_client(&mut self) {
        self.machines[self.federation.n()].stop(Stop::Kill);
        let home = self.stranger().await;
        let config = Config { asks_ready: true, ..Config::new(self.federation.clone()) };
        self.client = Quorum::start(home.child("client"), config);
        let reserve = self.reserve().clone();
        self.members = vec![Member::new(home.child("member"), self.client.clone(), reserve, 0)];
    }

    /// Takes the run files, and has the reserve show no rows from now on. Backups then pass the gate.
    pub fn lose_witnesses(&self) {
        self.setups.iter().for_each(|setup| setup.run_file.clear().unwrap());
        self.setups[0].reserve.hides_rows.store(true, std::sync::atomic::Ordering::Relaxed);
    }

    pub fn reserve(&self) -> &LocalReserve {
        &self.setups[0].reserve.local
    }

    /// Makes every packet from `guardian` take `delay`.
    pub fn delay(&self, guardian: u8, delay: Duration) {
        self.network.set_weather(guardian, weather(delay));
    }

    pub fn cut_link(&self, one: u8, other: u8) {
        self.network.set_cuts([(one, other), (other, one)].into());
    }

    pub fn start(&mut self, guardian: u8) {
        let index = usize::from(guardian);
        self.setups[index].controls = Controls::new(&self.federation);
        let (setup, switches) = (self.setups[index].clone(), self.switches[index].clone());
        let private = behind_proxy(guardian).parse().unwrap();
        self.machines[index].start(move |context| async move {
            let Err(error) = attackers::run(context, setup, switches, private).await;
            error.to_string()
        });
    }

    pub fn stop(&mut self, guardian: u8) {
        self.machines[usize::from(guardian)].stop(Stop::Kill);
    }

    /// Stops `guardian`, and hands its machine and its keys to the test.
    pub async fn take_over(&mut self, guardian: u8) -> (Context, Setup<SwitchedReserve>) {
        self.cheats.insert(guardian);
        self.stop(guardian);
        let index = usize::from(guardian);
        (self.machines[index].idle().await, self.setups[index].clone())
    }

    /// Gives a guardian that is stopped the data folder of one that has never run.
    pub async fn initialize(&mut self, guardian: u8, federation: &Federation) {
        let machine = &mut self.machines[usize::from(guardian)];
        machine.disk.restore(&Image::default());
        initialize_folder(machine.idle().await, &Default::default(), federation, None)
            .await
            .unwrap();
        self.stop(guardian);
    }

    /// Restarts `guardian` with an empty disk, and waits until it answers again.
    pub async fn wipe(&mut self, guardian: u8) {
        self.stop(guardian);
        self.machines[usize::from(guardian)].disk.restore(&Image::default());
        self.start(guardian);
        self.wait_until_live().await;
    }

    /// Like [`Self::wipe`], but at first it can reach only `peer`. So that link is up for the whole
    /// transfer, and what `peer` says is heard first.
    pub async fn wipe_beside(&mut self, guardian: u8, peer: u8) {
        self.stop(guardian);
        self.machines[usize::from(guardian)].disk.restore(&Image::default());
        let others = self.federation.guardian_ids().map(|it| it.0).filter(|it| *it != peer);
        self.network.set_cuts(others.flat_map(|it| [(guardian, it), (it, guardian)]).collect());
        self.start(guardian);
        let heal = async {
            self.sleep(Duration::from_secs(3)).await;
            self.network.set_cuts(BTreeSet::new());
        };
        join(self.wait_until_live(), heal).await;
    }

    /// Whether `judge` has muted `guardian`, and named it.
    pub fn has_muted(&self, judge: u8, guardian: u8) -> bool {
        let labels = [format!("machine=\"{judge}\""), format!("guardian=\"{guardian}\"")];
        let metrics = self.runtime.encode();
        let mut mutes = metrics.lines().filter(|line| line.contains("peer_mutes_total{"));
        mutes.any(|line| labels.iter().all(|it| line.contains(it)) && !line.ends_with(" 0"))
    }

    /// Restarts `guardian` from the founding with wrong books, as bad memory might leave them.
    pub async fn start_diverged(&mut self, guardian: u8) {
        let (federation, keyset) = (self.federation.clone(), self.federation.active_keyset().id());
        let books = Books::opening(federation.id(), Position(0), keyset, Amount(1));
        let identities: Vec<_> = self.setups.iter().map(|it| it.keys.identity.clone()).collect();
        let opening = Checkpoint { books, ..Checkpoint::genesis(&federation) };
        let opening = opening.certify(&federation, &identities);

        self.stop(guardian);
        let machine = &mut self.machines[usize::from(guardian)];
        machine.disk.restore(&Image::default());
        initialize_folder(machine.idle().await, &Default::default(), &federation, Some(&opening))
            .await
            .unwrap();
        self.stop(guardian);
        self.start(guardian);
    }

    pub fn offences(&self, judge: u8) -> Vec<&'static str> {
        let convictions = self.setups[usize::from(judge)].controls.monitor().convictions();
        convictions.iter().map(|it| it.misconduct.offence()).collect()
    }

    pub async fn sleep(&self, duration: Duration) {
        self.runtime.sleep(duration).await;
    }

    pub async fn wait_until_live(&self) {
        let deadline = self.runtime.current() + Duration::from_secs(30);
        while let Some(late) =
            self.honest().into_iter().find(|it| self.status(*it).phase != Phase::Live)
        {
            assert!(self.runtime.current() < deadline, "guardian {late}: {:?}", self.status(late));
            self.sleep(Duration::from_millis(50)).await;
        }
        self.client.wait_connected(self.honest().len()).await.unwrap();
    }

    async fn found(
        runtime: deterministic::Context,
        n: u8,
        epochs: EpochRules,
        opening: Option<Opening>,
    ) -> Self {
        let dealt = Dealt::new(n.into(), &mut ChaCha8Rng::seed_from_u64(0), |charter| {
            charter.epochs = epochs;
            for (number, guardian) in charter.guardians.iter_mut().enumerate() {
                guardian.peer_address = format!("10.0.{number}.1:1");
                guardian.client_address = format!("10.0.{number}.1:2");
            }
        });
        let Dealt { federation, guardians, reserve: reserve_key, mint_keys } = dealt.unwrap();
        let reserve = LocalReserve::new(reserve_key.clone(), &federation);
        let federation = Arc::new(federation);

        let identities: Vec<_> = guardians.iter().map(|keys| keys.identity.clone()).collect();
        let opening = opening.map(|make| make(&federation).certify(&federation, &identities));

        let network = Network::new(runtime.child("network"));
        let mut machines: Vec<_> = (0..=n).map(|id| Machine::new(&runtime, &network, id)).collect();
        for machine in &mut machines[..n.into()] {
            network.set_weather(machine.id, weather(Duration::from_millis(40)));
            initialize_folder(
                machine.idle().await,
                &Default::default(),
                &federation,
                opening.as_ref(),
            )
            .await
            .unwrap();
            machine.stop(Stop::Kill);
        }
        let roster = &federation.charter().guardians;
        let workers = watch::Sender::default();
        let switched = SwitchedReserve::new(reserve.clone());
        let setups = guardians.into_iter().zip(roster).map(|(keys, me)| Setup {
            federation: federation.clone(),
            keys: Arc::new(keys),
            folder: Default::default(),
            run_file: Default::default(),
            reserve: switched.clone(),
            listen_peers: me.peer_address.parse().unwrap(),
            listen_clients: me.client_address.parse().unwrap(),
            peers: None,
            cores: NonZeroUsize::new(2).unwrap(),
            workers: workers.subscribe(),
            timing: Timing::default(),
            sessions_max: 1024,
            gateways: Vec::new(),
            free_time_per_second: FREE_TIME_PER_SECOND,
            memory: harbormint_guardian::Memory::AMPLE,
            donate_bytes_per_s: NonZeroU64::new(1 << 20).unwrap(),
            controls: Controls::new(&federation),
        });
        let setups = Vec::from_iter(setups);
        // Only the operators can vouch for a made-up past.
        for setup in setups.iter().filter(|_| opening.is_some()) {
            assert!(setup.run_file.confirm().unwrap());
        }

        let home = machines[usize::from(n)].idle().await;
        let config = Config { asks_ready: true, ..Config::new(federation.clone()) };
        let client = Quorum::start(home.child("client"), config);
        let member =
            |first| Member::new(home.child("member"), client.clone(), reserve.clone(), first);
        let members = (0..n).step_by(2).map(member).collect();
        let (switches, cheats) = ((0..n).map(|_| Switches::default()).collect(), BTreeSet::new());
        Self {
            federation,
            client,
            mint_keys,
            reserve_key,
            machines,
            runtime,
            network,
            setups,
            workers,
            switches,
            cheats,
            members,
        }
    }
}

/// Where `guardian` itself listens for clients, and so sees their own addresses.
pub fn behind_proxy(guardian: u8) -> String {
    format!("10.0.{guardian}.1:3")
}

fn weather(delay: Duration) -> Weather {
    Weather { delay, jitter: Duration::from_millis(3), loss: 0.0 }
}
