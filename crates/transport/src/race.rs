//! Dialling a name that has several addresses, some of which may be dead.

use std::net::SocketAddr;

use commonware_macros::select;
use commonware_runtime::{Clock, Error, Network, SinkOf, StreamOf};
use futures::{StreamExt, stream::FuturesUnordered};

use crate::limits::{ADDRESS_HEAD_START, ADDRESSES_RACED_MAX};

/// Calls each a little after the one before, as in RFC 8305, and takes the first that answers.
pub(crate) async fn race<E: Clock + Network>(
    context: &E,
    sockets: impl IntoIterator<Item = SocketAddr>,
) -> Result<(SinkOf<E>, StreamOf<E>), Error> {
    let mut sockets = sockets.into_iter().take(ADDRESSES_RACED_MAX);
    let mut calls = FuturesUnordered::new();
    let mut failure = Error::ConnectionFailed;
    loop {
        calls.extend(sockets.next().map(|socket| context.dial(socket)));
        select! {
            ended = calls.next() => match ended {
                Some(Ok(connection)) => return Ok(connection),
                Some(Err(error)) => failure = error,
                None => return Err(failure),
            },
            () = context.sleep(ADDRESS_HEAD_START) => {},
        }
    }
}
