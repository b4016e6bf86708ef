//! What a call costs the book, in time on one core. See [`fair`](harbormint_transport::fair).
//!
//! A call beyond the limits is rejected unchecked. It pays only as the largest sound one does, since
//! others would have to wait while the budget made up for a higher price.

use std::time::Duration;

use harbormint_protocol::{Bulletin, limits::GUARDIANS_MAX};
use harbormint_reserve::{
    Subject,
    limits::{DELIVERY_BULLETINS_MAX, DELIVERY_PAYOUTS_MAX, INQUIRY_TRANSFERS_MAX},
};

/// Finding one row, and signing the answer.
pub const LOOK_UP: Duration = Duration::from_micros(50);

/// Making a transfer, apart from checking its signature.
pub const TRANSFER: Duration = Duration::from_micros(150);

/// Checking a signature.
pub const SIGNATURE: Duration = Duration::from_micros(50);

/// Checking a receipt with so many attestations, and paying on it.
pub fn receipt(attestations: usize) -> Duration {
    TRANSFER + SIGNATURE * attestations.min(GUARDIANS_MAX) as u32
}

/// Opening a guardian's bulletins, and looking up each redemption in them.
pub fn delivery(bulletins: &[Bulletin]) -> Duration {
    let statements: usize = bulletins.iter().map(|bulletin| bulletin.statements.len()).sum();
    LOOK_UP
        + SIGNATURE * bulletins.len().min(DELIVERY_BULLETINS_MAX) as u32
        + Duration::from_micros(3) * statements.min(DELIVERY_PAYOUTS_MAX) as u32
}

/// Reading, encoding and sending so many movements, each with so many signatures.
///
/// It is high enough that pages alone cannot overdraw the budget for HTTP, which pays afterwards.
pub fn page(movements: usize, signatures: usize) -> Duration {
    LOOK_UP + Duration::from_micros(24) * (movements * signatures) as u32
}

/// Reading so many hints, and the balance of each.
pub fn hints(count: usize) -> Duration {
    LOOK_UP + Duration::from_micros(6) * count as u32
}

/// Opening a record of the mirror, and finding it.
pub fn record(bytes: usize) -> Duration {
    LOOK_UP + Duration::from_nanos(4) * bytes as u32
}

/// Finding the reserve cursor, and a row for each item of `subject`.
pub fn excerpt(subject: &Subject) -> Duration {
    let items = match subject {
        Subject::Extension { hashes } => *hashes as usize,
        Subject::Deposit(_) => 1,
        // Each takes its movement too.
        Subject::Deposits(ids) => 5 * ids.len().min(INQUIRY_TRANSFERS_MAX),
        Subject::Paid(paid) => paid.requests.len(),
        Subject::Redemptions(ids) => ids.len(),
    };
    LOOK_UP + SIGNATURE + Duration::from_micros(3) * items.min(DELIVERY_PAYOUTS_MAX) as u32
}
