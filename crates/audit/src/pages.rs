//! Reads the ledger from guardians of whom f may lie, a page at a time.

use std::pin::pin;

use futures::{Stream, StreamExt};
use harbormint_checkpoint::Totals;
use tokio::time::sleep;

use crate::{
    guardians::Answer,
    limits::{ROUND_INTERVAL, ROUNDS_MAX},
};

/// The highest `measure` that more than f of the `answers` reach, so that an honest guardian does.
pub fn reached<T: Ord>(answers: &[Answer], f: usize, measure: impl Fn(&Totals) -> T) -> T {
    let mut measures: Vec<_> = answers.iter().map(|answer| measure(&answer.totals)).collect();
    measures.sort_unstable();
    measures.swap_remove(measures.len() - 1 - f)
}

/// The first page that more than f guardians have signed, so that no liar can alter or delay it.
pub async fn agreed<T: PartialEq>(pages: impl Stream<Item = T>, f: usize) -> Option<T> {
    let (mut pages, mut heard) = (pin!(pages), Vec::new());
    while let Some(page) = pages.next().await {
        if heard.iter().filter(|it| **it == page).count() == f {
            return Some(page);
        }
        heard.push(page);
    }
    None
}

/// Gives honest guardians that lag some time to reach a page.
pub async fn retry<T>(mut ask: impl AsyncFnMut() -> Option<T>) -> Option<T> {
    for _ in 0..ROUNDS_MAX {
        if let Some(page) = ask().await {
            return Some(page);
        }
        sleep(ROUND_INTERVAL).await;
    }
    None
}
