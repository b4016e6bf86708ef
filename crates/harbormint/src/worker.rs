//! `harbormint worker`.

use std::{
    collections::BTreeMap, num::NonZeroUsize, path::PathBuf, sync::Arc, thread, time::Duration,
};

use anyhow::{Context, Result};
use clap::Args;
use commonware_runtime::Supervisor;
use harbormint_client::amendments::follow_mint;
use harbormint_crypto::{bls, ed25519::SigningKey};
use harbormint_guardian_server::secrets;
use harbormint_protocol::Federation;
use harbormint_transport::address;
use harbormint_worker::Remote;
use tokio::time::sleep;

use crate::{files, operator::PATIENCE};

/// Between a worker's questions for new amendments.
const AMENDMENTS_INTERVAL: Duration = Duration::from_secs(5);

/// Lend this machine's cores to a guardian. It gets that guardian's key shares.
#[derive(Args)]
pub struct Command {
    /// The federation file.
    #[arg(long, env = "HARBORMINT_FEDERATION", value_name = "FILE")]
    federation: PathBuf,

    /// The guardian to work for, by its name or its number in that file.
    #[arg(long, env = "HARBORMINT_GUARDIAN", value_name = "NAME")]
    guardian: String,

    /// This worker's key. It is made if it is missing, and the guardian must list its public half.
    #[arg(long, env = "HARBORMINT_WORKER_KEY", value_name = "FILE")]
    key: PathBuf,

    /// Where the guardian listens for clients [default: as in the federation file, or as amended].
    #[arg(long, env = "HARBORMINT_GUARDIAN_ADDRESS", value_name = "HOST:PORT")]
    address: Option<String>,

    /// How many cores to use [default: all].
    #[arg(long, env = "HARBORMINT_THREADS")]
    threads: Option<NonZeroUsize>,
}

impl Command {
    pub fn run(self) -> Result<()> {
        let federation: Federation = files::read_json(&self.federation)?;
        // The guardian may be a newcomer, even under a founder's name.
        let following = follow_mint(&federation, None, PATIENCE);
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(following);
        let roster = federation.guardians();
        let named = roster.iter().find(|it| it.name == self.guardian.trim());
        let numbers = federation.join_numbers();
        let guardian = named.or_else(|| {
            let number = self.guardian.trim().parse::<usize>().ok()?;
            roster.get(numbers.iter().position(|it| *it == number)?)
        });
        let guardian = guardian.with_context(|| {
            let names = BTreeMap::from_iter(numbers.iter().zip(roster.iter().map(|it| &it.name)));
            format!("there is no guardian {:?}. By their numbers they are {names:?}", self.guardian)
        })?;
        let address = self.address.clone().unwrap_or_else(|| guardian.client_address.clone());
        address::check(&address)?;
        if !self.key.exists() {
            let key = SigningKey::random(&mut rand::rng());
            files::create_secret(&self.key, &secrets::identity_file(&key))?;
        }
        let key = secrets::read_identity(&self.key, None)?;
        tracing::info!(guardian = guardian.name, curve = bls::backend_name(), "starting");
        tracing::info!("the guardian's list of workers must have this line: {}", key.public());

        harbormint_transport::http::announce_start();

        let all_cores = || thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        let mut worker = Remote {
            federation: federation.id(),
            guardian: guardian.identity,
            address: address.clone(),
            other_address: None,
            key: Arc::new(key),
            cores: self.threads.unwrap_or_else(all_cores),
        };
        match harbormint_runtime::without_disk(1, async |context| {
            loop {
                let moved = tokio::select! {
                    never = worker.clone().run(context.child("worker")) => return never,
                    moved = next_address(&federation, &worker), if self.address.is_none() => moved,
                };
                tracing::info!(address = moved, "the guardian has moved");
                worker.other_address = Some(address.clone()).filter(|listed| *listed != moved);
                worker.address = moved;
            }
        })? {}
    }
}

/// Waits until amendments have the guardian elsewhere than `worker` dials it.
async fn next_address(federation: &Federation, worker: &Remote) -> String {
    loop {
        follow_mint(federation, None, PATIENCE).await;
        let listed = federation.roster().into_iter().find(|it| it.identity == worker.guardian);
        if let Some(moved) = listed.filter(|it| it.client_address != worker.address) {
            return moved.client_address;
        }
        sleep(AMENDMENTS_INTERVAL).await;
    }
}
