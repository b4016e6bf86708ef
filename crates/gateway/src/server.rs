//! Starting a gateway.

use std::{fs, io, net::SocketAddr, num::NonZeroUsize, sync::Arc, thread};

use harbormint_client::{Quorum, Runtime, Tap};
use harbormint_protocol::Federation;
use harbormint_transport::runtime;
use tokio::net::{TcpListener, TcpSocket};

use crate::{Config, connections, limits::LISTEN_BACKLOG, routes};

/// Runs a gateway for ever, unless it cannot start. It is safe to kill at any moment.
pub fn serve(config: Config) -> io::Result<()> {
    serve_with_tap(config, None)
}

/// [`serve`], showing `tap` all that passes between the gateway and the guardians.
pub fn serve_with_tap(config: Config, tap: Option<Tap>) -> io::Result<()> {
    let federation = Arc::new(read_federation(&config)?);
    let mut client = harbormint_client::Config::new(federation.clone());
    client.tap = tap;
    client.workers = config.threads.map_or_else(thread::available_parallelism, Ok)?;
    for known in config.guardians {
        if federation.guardian(known.guardian).is_none() {
            return Err(io::Error::other(format!("there is no guardian {}", known.guardian)));
        }
        client.addresses.insert(known.guardian, known.address);
    }

    runtime::without_disk(network_threads(client.workers), |context| async move {
        let listener = listen(config.listen).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on {}: {error}", config.listen))
        })?;
        serve_on(context, listener, client).await
    })?
}

/// [`serve`], for a caller that has commonware's Tokio runtime and a socket already.
pub async fn serve_on(
    context: impl Runtime,
    listener: TcpListener,
    client: harbormint_client::Config,
) -> io::Result<()> {
    tracing::info!(address = %listener.local_addr()?, "gateway listening");
    let quorum = Quorum::start(context.child("quorum"), client);
    connections::accept(listener, routes::router(context, quorum)?).await
}

fn read_federation(config: &Config) -> io::Result<Federation> {
    let read = || Ok(serde_json::from_slice(&fs::read(&config.federation)?)?);
    read().map_err(|error: io::Error| {
        let file = config.federation.display();
        io::Error::new(error.kind(), format!("cannot read the federation file {file}: {error}"))
    })
}

/// Sockets take a small part of the time that shares do.
fn network_threads(workers: NonZeroUsize) -> usize {
    workers.get().div_ceil(4).max(2)
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}
