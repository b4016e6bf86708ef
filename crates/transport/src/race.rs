//! Dialling a name that has several addresses, some of which may be dead.

use std::{net::SocketAddr, time::Duration};

use commonware_macros::select;
use commonware_runtime::{Clock, Error, Network, SinkOf, StreamOf};
use futures::{StreamExt, stream::FuturesUnordered};

use crate::limits::{ADDRESS_HEAD_START, ADDRESSES_RACED_MAX};

/// [`first_to_answer`] on a commonware network, for the first few of `sockets`.
pub(crate) async fn race<E: Clock + Network>(
    context: &E,
    sockets: impl IntoIterator<Item = SocketAddr>,
) -> Result<(SinkOf<E>, StreamOf<E>), Error> {
    let sockets = sockets.into_iter().take(ADDRESSES_RACED_MAX);
    let first = first_to_answer(sockets, |it| context.dial(it), |it| context.sleep(it)).await;
    first.unwrap_or(Err(Error::ConnectionFailed))
}

/// Calls each a little after the one before, as in RFC 8305. It gives `None` if there are none.
pub async fn first_to_answer<T, E, Call: Future<Output = Result<T, E>>, Sleep: Future>(
    mut sockets: impl Iterator<Item = SocketAddr>,
    dial: impl Fn(SocketAddr) -> Call,
    sleep: impl Fn(Duration) -> Sleep,
) -> Option<Result<T, E>> {
    let mut calls = FuturesUnordered::new();
    let mut failure = None;
    loop {
        calls.extend(sockets.next().map(&dial));
        select! {
            ended = calls.next() => match ended {
                Some(Ok(connection)) => return Some(Ok(connection)),
                Some(Err(error)) => failure = Some(Err(error)),
                None => return failure,
            },
            _ = sleep(ADDRESS_HEAD_START) => {},
        }
    }
}
