//! The guardians' workers. They die, hang and slow down all through a run, since none is ever needed.

use std::{num::NonZeroUsize, sync::Arc, time::Duration};

use commonware_runtime::{Supervisor, deterministic};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_guardian::WorkerList;
use harbormint_protocol::{Federation, GuardianId};
use harbormint_worker::Remote;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::watch;
use tracing::info;

use super::runtime::{Machine, MachineId, Network, Stop, Weather};

/// The chance that something happens to a worker in one tick.
const MISHAP_CHANCE: f64 = 0.01;

pub(super) struct Workers {
    all: Vec<(Machine, Remote)>,
    network: Arc<Network>,
    rng: Option<ChaCha8Rng>,
}

impl Workers {
    /// Starts a worker for each guardian in `owners`, on the machines from `first` on.
    pub fn start(
        runtime: &deterministic::Context,
        network: &Arc<Network>,
        federation: &Federation,
        owners: &[GuardianId],
        first: MachineId,
    ) -> Self {
        let worker = |(id, owner): (MachineId, &GuardianId)| {
            let guardian = &federation.charter().guardians[owner.index()];
            let remote = Remote {
                other_address: None,
                federation: federation.id(),
                guardian: guardian.identity,
                address: guardian.client_address.clone(),
                key: Arc::new(SigningKey::from_seed([id; 32])),
                cores: NonZeroUsize::MIN,
            };
            let mut machine = Machine::new(runtime, network, id);
            start(&mut machine, &remote);
            (machine, remote)
        };
        let all: Vec<_> = (first..).zip(owners).map(worker).collect();
        let rng = (!all.is_empty()).then(|| ChaCha8Rng::from_rng(&mut runtime.child("workers")));
        Self { all, network: network.clone(), rng }
    }

    /// The list of the guardian with this identity. Only founders have workers.
    pub fn list(
        &self,
        founder: Option<&harbormint_protocol::Guardian>,
    ) -> watch::Receiver<WorkerList> {
        let identity = founder.map(|it| it.identity);
        let own = self.all.iter().filter(|(_, remote)| Some(remote.guardian) == identity);
        let list = own.map(|(machine, it)| (it.key.public(), machine.id.to_string().into()));
        watch::channel(list.collect()).1
    }

    /// Perhaps does something to each worker. One that has stopped by itself fails the run.
    pub fn tick(&mut self) -> Result<(), String> {
        let Some(rng) = &mut self.rng else { return Ok(()) };
        for (machine, remote) in &mut self.all {
            if let Some(why) = machine.exit() {
                return Err(format!("worker {} stopped: {why}", machine.id));
            }
            if !rng.random_bool(MISHAP_CHANCE) {
                continue;
            }
            let mishap = ["Kill", "Freeze", "Slow", "Mend", "Mend"][rng.random_range(0..5)];
            info!(machine = machine.id, "worker: {mishap}");
            let delay = Duration::from_millis(if mishap == "Slow" { 400 } else { 0 });
            self.network.set_weather(machine.id, Weather { delay, ..Weather::default() });
            match mishap {
                "Kill" => _ = machine.stop(if rng.random() { Stop::Kill } else { Stop::PowerCut }),
                _ if machine.is_on() => machine.freeze(mishap == "Freeze"),
                _ => start(machine, remote),
            }
        }
        Ok(())
    }
}

fn start(machine: &mut Machine, remote: &Remote) {
    let remote = remote.clone();
    machine.start(async move |context| match remote.run(context).await {});
}
