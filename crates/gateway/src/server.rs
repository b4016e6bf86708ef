//! Starting a gateway.

use std::{fs, io, num::NonZeroUsize, path::PathBuf, sync::Arc, thread};

use axum::Router;
use harbormint_client::{Quorum, Runtime};
use harbormint_protocol::Federation;
use harbormint_runtime as runtime;
use harbormint_transport::{
    descriptors_max,
    http::{self, Entrance},
};

use crate::{
    Config, RateLimit, amendments, key_file,
    limits::{
        CONNECTIONS_MAX, FREE_TIME_PER_THREAD, HELD_BYTES_PER_THREAD, HOLD_FOR_GUARDIANS,
        SPARE_DESCRIPTORS,
    },
    payer::Budgets,
    rate::Limiter,
    receipt_file, routes,
    screen::Screen,
};

/// What the program that runs a gateway serves beside it.
pub struct Extras {
    /// On the gateway's port, at paths that it does not have.
    pub pages: Router,
    /// More lines for `/metrics`.
    pub metrics: Box<dyn Fn() -> String + Send + Sync>,
}

impl Default for Extras {
    fn default() -> Self {
        Self { pages: Router::new(), metrics: Box::new(String::new) }
    }
}

/// Runs a gateway for ever, unless it cannot start. It is safe to kill at any moment.
pub fn serve(config: Config) -> io::Result<()> {
    serve_with(config, Extras::default())
}

/// [`serve`], with more pages and metrics.
pub fn serve_with(config: Config, extras: Extras) -> io::Result<()> {
    let federation = Arc::new(read_federation(&config)?);
    let (rate, receipt_file) = (config.rate(), config.receipt_file());
    let mut client = harbormint_client::Config::new(federation.clone());
    if let Some(file) = &config.key_file {
        let key = key_file::read_or_make(file)?;
        tracing::info!(key = %key.public(), "operators can list this gateway with --gateway-keys");
        client.identity = Some(key.into());
    }
    client.workers = config.threads.map_or_else(thread::available_parallelism, Ok)?;
    client.addresses.extend(config.guardians.into_iter().map(|it| (it.guardian, it.address)));

    runtime::without_disk(network_threads(client.workers), |context| async move {
        run(context, config.http.open(config.listen)?, client, rate, receipt_file, extras).await
    })?
}

/// [`serve`], for a caller that has the real runtime and a socket already.
pub async fn serve_on(
    context: impl Runtime,
    entrance: Entrance,
    client: harbormint_client::Config,
    rate: Option<RateLimit>,
) -> io::Result<()> {
    run(context, entrance, client, rate, None, Extras::default()).await
}

async fn run(
    context: impl Runtime,
    entrance: Entrance,
    mut client: harbormint_client::Config,
    rate: Option<RateLimit>,
    mut receipt_file: Option<PathBuf>,
    extras: Extras,
) -> io::Result<()> {
    if let Some(file) = &receipt_file {
        let (checked, read) =
            tokio::join!(receipt_file::check(file), receipt_file::read(file, &client.federation));
        checked?;
        match read {
            Ok(shown) => client.shown = shown.map(Box::new),
            Err(error) => {
                let file = file.display();
                tracing::warn!(%file, %error, "cannot read the receipt file: this run saves none");
                receipt_file = None;
            }
        }
    }
    amendments::check_numbers(&client).await?;
    tokio::spawn(amendments::keep_up(client.federation.clone()));
    tokio::spawn(harbormint_client::amendments::follow_resizing(client.clone()));
    client.hold = HOLD_FOR_GUARDIANS;
    client.asks_ready = true;
    let (address, tls) = (entrance.listener.local_addr()?, entrance.tls.is_some());
    tracing::info!(%address, tls, "gateway listening");
    let screen_cores = client.workers.div_ceil(NonZeroUsize::new(2).expect("it is not zero"));
    let screen = Screen::start(context.child("screen"), client.federation.clone(), screen_cores);
    let budgets = Budgets::start(context.child("budgets"), screen_cores);
    let threads = network_threads(client.workers);
    let (bytes, time_per_second) =
        (HELD_BYTES_PER_THREAD * threads, FREE_TIME_PER_THREAD * threads as u32);
    let quorum = Quorum::start(context.child("quorum"), client);
    tokio::spawn(receipt_file::keep(receipt_file, quorum.clone()));
    let capacity = http::Capacity { connections: connections_max(), bytes, time_per_second };
    let (limiter, tls) = (rate.map(Limiter::new), entrance.tls.clone());
    let mut site = routes::site(context, quorum, screen, limiter, tls, extras.metrics)?;
    // In this order our 404, which any page may read, stays unless the extras have their own.
    site.router = extras.pages.merge(site.router);
    match http::serve(entrance, site, capacity, move |address, http| {
        Arc::new(budgets.payer(address, http))
    })
    .await {}
}

fn read_federation(config: &Config) -> io::Result<Federation> {
    let read = || Ok(serde_json::from_slice(&fs::read(&config.federation)?)?);
    read().map_err(|error: io::Error| {
        let file = config.federation.display();
        io::Error::new(error.kind(), format!("cannot read the federation file {file}: {error}"))
    })
}

/// Sockets and bookkeeping take most of its time, and all of it in refusing calls. But idle threads are woken to look
/// for work, so more of them make each call dearer.
fn network_threads(workers: NonZeroUsize) -> usize {
    (workers.get() * 5 / 8).clamp(2, 16)
}

fn connections_max() -> usize {
    let allowed = descriptors_max().saturating_sub(SPARE_DESCRIPTORS).max(1);
    if allowed < CONNECTIONS_MAX {
        tracing::warn!(
            allowed,
            "the limit on open files leaves room for fewer connections than usual"
        );
    }
    allowed.min(CONNECTIONS_MAX)
}
