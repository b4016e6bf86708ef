//! What a read has cost each guardian, as far as the answers show.

use std::time::Duration;

use harbormint_client::Readings;
use harbormint_protocol::{
    Listing, Statement,
    limits::PAGE_NOTICES,
    price::{self, NOTICE_PAGES_KEPT},
};
use harbormint_transport::price::bytes;

use crate::limits::FRAME_TIME_WEIGHT;

/// By the median answer, which the cheats among t guardians can neither raise nor lower.
pub fn cost(readings: &Readings) -> Duration {
    let mut costs = Vec::from_iter(readings.0.iter().map(|it| cost_of(&it.statement)));
    costs.sort_unstable();
    costs.get(costs.len() / 2).copied().unwrap_or_default()
}

/// A filter in memory shows that a serial or a tag is absent, so only what is there takes a page.
fn cost_of(answer: &Statement) -> Duration {
    let (pages, shared_bytes) = match answer {
        Statement::Checked(it) => (it.items.iter().filter(|(_, spent)| *spent).count(), 0),
        Statement::Found(it) => (it.items.iter().filter(|(_, it)| it.is_some()).count(), 0),
        Statement::Listed(Listing { page, count, reading }) => {
            match (count / PAGE_NOTICES as u64).saturating_sub(page.0.into()) as usize {
                // The newest page travels once for all who ask.
                0 => (0, size_of_val(&reading.items[..])),
                age if age < NOTICE_PAGES_KEPT => (0, 0),
                _ => return Duration::MAX,
            }
        }
        _ => return Duration::MAX,
    };
    let own_bytes = borsh::object_length(answer).expect("it was decoded") - shared_bytes;
    // The question is about as long as the shortest answer.
    let frames = price::QUERY + bytes(2 * own_bytes) + price::repeated(shared_bytes);
    FRAME_TIME_WEIGHT * frames + price::PAGE * pages as u32
}
