//! What a connection costs its server, in time on one core. See [`fair`](crate::admission::fair).

use std::time::Duration;

/// A key exchange with its signatures, for a session or for TLS.
pub const HANDSHAKE: Duration = Duration::from_micros(300);

/// Taking or sending one frame or one HTTP call, with its system calls and perhaps a signature.
pub const MESSAGE: Duration = Duration::from_micros(40);

/// What a wallet's payment takes after its handshake: about five calls, with their reads and answers.
pub const VISIT: Duration = Duration::from_micros(1_200);

/// Handing on one piece of an HTTP body, which may be a single byte.
pub const CHUNK: Duration = Duration::from_micros(2);

/// Copying, encrypting, decoding and hashing so many bytes, and their place on the wire.
pub fn bytes(count: usize) -> Duration {
    Duration::from_nanos(10 * count as u64)
}
