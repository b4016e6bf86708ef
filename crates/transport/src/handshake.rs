//! The one key exchange that every connection uses.

use std::time::Duration;

use commonware_cryptography::Cipher;
use commonware_cryptography::ed25519::PrivateKey;
use commonware_macros::select;
use commonware_stream::{SakeCups, cups, sake};
use harbormint_crypto::ed25519::SigningKey;

use crate::{Error, keys};

pub type Handshake<C> = SakeCups<PrivateKey, C>;

/// A handshake that proves `identity`, and accepts any time on the other side's clock.
///
/// The timestamps only let a listener refuse a replayed first message sooner. A replay cannot
/// finish the handshake either way, because both sides add a fresh key.
pub fn handshake<C: Cipher>(identity: &SigningKey) -> Handshake<C> {
    let any_skew = Duration::from_millis(u64::MAX);
    let sake = sake::Sake {
        signer: keys::signer(identity),
        synchrony_bound: any_skew,
        max_handshake_age: any_skew,
        version: sake::Version::V1,
    };
    cups::Cups::new(sake, cups::Version::V1)
}

/// The result of `work`, unless `deadline` comes first. If both are ready, the work wins.
pub async fn before<T, E: Into<Error>>(
    deadline: impl Future<Output = ()>,
    work: impl Future<Output = Result<T, E>>,
) -> Result<T, Error> {
    select! {
        result = work => result.map_err(Into::into),
        () = deadline => Err(Error::Timeout),
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use commonware_runtime::{Runner, Supervisor, deterministic, mocks};
    use commonware_stream::Upgrader;
    use harbormint_runtime as runtime;

    use super::*;

    #[test]
    fn a_clock_that_stands_at_1970_or_2200_shakes_hands_with_the_real_one() {
        runtime::Runner::new(runtime::Config::new()).start(|real| async move {
            for years in [0, 230] {
                let start = SystemTime::UNIX_EPOCH + Duration::from_hours(years * 365 * 24);
                let config = deterministic::Config::default().with_start_time(start);
                let real = real.child("guardian");
                deterministic::Runner::new(config).start(|wrong| async move {
                    let client = handshake::<crate::peer::cipher::Aes256Gcm>(
                        &SigningKey::from_seed([1; 32]),
                    );
                    let guardian = handshake::<crate::peer::cipher::Aes256Gcm>(
                        &SigningKey::from_seed([2; 32]),
                    );
                    let ((up, from_client), (down, from_guardian)) =
                        (mocks::Channel::init(), mocks::Channel::init());
                    let (dialled, accepted) = futures::join!(
                        client.dial(wrong, b"", 1, guardian.public_key(), from_guardian, up),
                        guardian.listen(real, b"", 1, |_| async { true }, from_client, down),
                    );
                    assert!(dialled.is_ok() && accepted.is_ok());
                });
            }
        });
    }
}
