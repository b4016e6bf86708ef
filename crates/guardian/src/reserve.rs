//! The deadline on each call to the reserve.

use commonware_macros::select;
use commonware_runtime::Clock;
use harbormint_reserve::Error;

use crate::limits::RESERVE_TIMEOUT;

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
