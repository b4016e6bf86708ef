//! The deadline on each call to the reserve.

use std::pin::pin;

use commonware_macros::select;
use commonware_runtime::Clock;
use futures::{StreamExt, stream::FuturesUnordered};
use harbormint_reserve::Error;

use crate::limits::{BOARD_INTERVAL, RESERVE_TIMEOUT};

/// The reserve's answer to `call`, if it comes in time.
pub(crate) async fn ask_reserve<T>(
    clock: &impl Clock,
    call: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    select! {
        answer = call => answer,
        () = clock.sleep(RESERVE_TIMEOUT) => Err(Error::Unknown("it is too slow".into())),
    }
}

/// [`ask_reserve`], with a further call each [`BOARD_INTERVAL`] while one hangs.
///
/// A machine that was off has sent no reset, so a call to it may hang long after it is back.
pub(crate) async fn keep_asking_reserve<T, F: Future<Output = Result<T, Error>>>(
    clock: &impl Clock,
    call: impl Fn() -> F,
) -> Result<T, Error> {
    let mut calls = FuturesUnordered::new();
    loop {
        calls.push(ask_reserve(clock, call()));
        let mut pause = pin!(clock.sleep(BOARD_INTERVAL));
        loop {
            let answer = select! {
                answer = calls.next() => answer,
                () = &mut pause => None,
            };
            match answer {
                Some(answer) if answer.is_ok() || calls.is_empty() => return answer,
                Some(_) => {}
                None => break,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{future::pending, time::Duration};

    use commonware_runtime::{Runner, deterministic};

    use super::*;

    #[test]
    fn a_reserve_that_was_silent_is_heard_within_an_interval_of_its_return() {
        for silence in [1, 2_500, 14_500, 40_500].map(Duration::from_millis) {
            deterministic::Runner::default().start(|context| async move {
                let back = context.current() + silence;
                let call = || {
                    let is_back = context.current() >= back;
                    async move { if is_back { Ok(()) } else { pending().await } }
                };
                assert!(keep_asking_reserve(&context, call).await.is_ok());
                assert!(context.current() <= back + BOARD_INTERVAL + Duration::from_millis(10));
            });
        }
    }
}
