//! Blocking HTTP calls to the local processes. Unlike `reqwest::blocking`, they also work inside a
//! Tokio runtime, as in an asynchronous test.

use std::{
    sync::{LazyLock, mpsc},
    thread,
};

use anyhow::{Result, ensure};
use harbormint_transport::http::tls::client_for;
use reqwest::{Client, RequestBuilder};
use tokio::runtime::{Builder, Runtime};

/// It keeps no connection, so each call meets the process that listens now.
pub static CLIENT: LazyLock<Client> = LazyLock::new(|| {
    client_for([]).pool_max_idle_per_host(0).build().expect("it needs no certificates")
});

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread().worker_threads(1).enable_all().build().expect("a thread can start")
});

/// The status and the body of the answer to `request`, whose client may keep its connection.
pub fn send(request: RequestBuilder) -> Result<(u16, Vec<u8>)> {
    let (sender, result) = mpsc::channel();
    RUNTIME.spawn(async move { sender.send(call(request).await) });
    result.recv()?
}

/// The body of a successful answer to `request`.
///
/// It connects from a new thread, and so from the caller's network namespace.
pub fn body(request: RequestBuilder) -> Result<Vec<u8>> {
    let ask = || Builder::new_current_thread().enable_all().build()?.block_on(call(request));
    let (status, body) = thread::spawn(ask).join().expect("a call does not panic")?;
    ensure!(status < 400, "the answer has status {status}");
    Ok(body)
}

/// The body of a successful answer to `GET url`.
pub fn get(url: &str) -> Result<Vec<u8>> {
    body(CLIENT.get(url))
}

async fn call(request: RequestBuilder) -> Result<(u16, Vec<u8>)> {
    let answer = request.send().await?;
    Ok((answer.status().as_u16(), answer.bytes().await?.into()))
}
