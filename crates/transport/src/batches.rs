//! Turns a queue into batches: large ones under load, and no waiting when idle.

use std::time::{Duration, SystemTime};

use commonware_macros::select;
use commonware_runtime::Clock;
use futures::Stream;
use tokio::sync::mpsc;

/// Takes from `queue` until the items weigh `target()`, or `gap()` has passed since the last batch.
pub fn batches<T>(
    clock: &impl Clock,
    queue: mpsc::Receiver<T>,
    gap: impl Fn() -> Duration + Copy,
    target: impl Fn() -> usize + Copy,
    weigh: impl Fn(&T) -> usize + Copy,
) -> impl Stream<Item = Vec<T>> {
    futures::stream::unfold((queue, SystemTime::UNIX_EPOCH), move |(mut queue, last)| async move {
        let first = queue.recv().await?;
        let wait = (last + gap()).duration_since(clock.current()).unwrap_or_default();
        let mut due = std::pin::pin!(clock.sleep(wait));
        let (mut weight, mut batch) = (weigh(&first), vec![first]);
        while weight < target() {
            let item = match queue.try_recv() {
                Ok(item) => Some(item),
                Err(_) if wait.is_zero() => None,
                Err(_) => select! {
                    item = queue.recv() => item,
                    () = &mut due => None,
                },
            };
            let Some(item) = item else { break };
            weight += weigh(&item);
            batch.push(item);
        }
        Some((batch, (queue, clock.current())))
    })
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner, deterministic};
    use futures::StreamExt;

    use super::*;

    #[test]
    fn the_first_item_and_a_full_batch_do_not_wait_and_the_rest_do() {
        deterministic::Runner::default().start(|context| async move {
            let (gap, (sender, queue)) = (Duration::from_secs(1), mpsc::channel(8));
            let mut batches = std::pin::pin!(batches(&context, queue, || gap, || 3, |_| 1));
            context.sleep(gap).await;
            let start = context.current();

            sender.try_send(0).unwrap();
            assert_eq!(batches.next().await.unwrap(), [0]);
            (1..=5).for_each(|item| sender.try_send(item).unwrap());
            assert_eq!(batches.next().await.unwrap(), [1, 2, 3]);
            assert!(context.current() < start + gap);
            assert_eq!(batches.next().await.unwrap(), [4, 5]);
            assert!(context.current() >= start + gap);
        });
    }
}
