//! Accepts connections, and has each wait at the [door](super::door).
//!
//! One that is turned away gets no task and no handshake, so it costs little but two system calls.

use std::{
    convert::Infallible,
    io::{Read, Write},
    net::SocketAddr,
    sync::Arc,
};

use axum::{body::to_bytes, response::Response};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore},
    task::{coop::unconstrained, yield_now},
    time::sleep,
};
use tracing::warn;

use super::{
    Proxies,
    door::{Door, Place},
};
use crate::limits::{ACCEPT_RETRY_DELAY, ACCEPTED_IN_ONE_GO, HEAD_BYTES_MAX};

pub(super) struct Newcomer {
    pub stream: TcpStream,
    pub peer: SocketAddr,
    /// To be kept until the stream is closed.
    pub socket: OwnedSemaphorePermit,
}

/// Gives `attend` each connection that is let in. No more than so many `sockets` are open at a time.
///
/// One from `proxies` needs no place, since only its calls tell whose they are. Those wait in its stead.
pub(super) async fn receive(
    listener: TcpListener,
    sockets: usize,
    door: &Door,
    proxies: &Proxies,
    last_words: Option<&[u8]>,
    attend: impl Fn(Newcomer, Option<Place>),
) -> Infallible {
    let (sockets, mut line) = (Arc::new(Semaphore::new(sockets)), FuturesUnordered::new());
    loop {
        // Tokio's own share of a turn would leave a crowd in the system's queue, unseen.
        unconstrained(async {
            for _ in 0..ACCEPTED_IN_ONE_GO {
                tokio::select! {
                    biased;
                    Some((newcomer, place)) = line.next() => match place {
                        Some(place) => attend(newcomer, Some(place)),
                        None => turn_away(newcomer.stream, last_words),
                    },
                    newcomer = next(&listener, &sockets) => {
                        if door.takes_calls() && proxies.contains(newcomer.peer.ip()) {
                            attend(newcomer, None);
                            continue;
                        }
                        let turn = door.enter(Some(newcomer.peer.ip().into()));
                        line.push(turn.map(|place| (newcomer, place)));
                    }
                }
            }
        })
        .await;
        yield_now().await;
    }
}

async fn next(listener: &TcpListener, sockets: &Arc<Semaphore>) -> Newcomer {
    let socket = sockets.clone().acquire_owned().await.expect("it is never closed");
    loop {
        match listener.accept().await {
            Ok((stream, peer)) => return Newcomer { stream, peer, socket },
            Err(error) => warn!(%error, "cannot accept a connection"),
        }
        sleep(ACCEPT_RETRY_DELAY).await;
    }
}

/// `response` as HTTP/1.1 has it, for a connection that then ends.
pub(super) async fn last_words(response: Response) -> Vec<u8> {
    let (head, body) = response.into_parts();
    let body = to_bytes(body, usize::MAX).await.unwrap_or_default();
    let mut bytes = format!("HTTP/1.1 {}\r\nconnection: close\r\n", head.status).into_bytes();
    for (name, value) in &head.headers {
        bytes.extend([name.as_str().as_bytes(), b": ", value.as_bytes(), b"\r\n"].concat());
    }
    _ = write!(bytes, "content-length: {}\r\n\r\n", body.len());
    [&bytes, &*body].concat()
}

/// Ends a connection that is not let in, without waiting for anything.
///
/// A call in plain HTTP/1.1 is answered. Others are only closed, since words would take a handshake.
pub(super) fn turn_away(stream: TcpStream, last_words: Option<&[u8]>) {
    let Some(last_words) = last_words else { return };
    let (Ok(mut stream), mut call) = (stream.into_std(), [0; HEAD_BYTES_MAX]) else { return };
    // Closing a socket with unread bytes resets it, and the answer may then be lost.
    let length = stream.read(&mut call).unwrap_or(0);
    if length == 0 || call[0].is_ascii_uppercase() && !call.starts_with(b"PRI") {
        _ = stream.write(last_words);
    }
}
