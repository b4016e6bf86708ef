//! Hands jobs to workers as they have room, and their outcomes to those who wait.

use std::{collections::BTreeMap, future::pending, num::NonZeroUsize, sync::Arc, time::SystemTime};

use commonware_macros::select;
use commonware_runtime::{Clock, Spawner};
use rand_core::CryptoRng;
use tokio::sync::{mpsc, watch};

use crate::{
    Class, Cost, Keys,
    job::{Job, Report},
    queue::{Order, Queue},
    threads,
};

pub(crate) enum Event {
    Order(Order),
    Keys(Keys),
    Done(Report),
}

/// What the guardian may know of its workers' load.
#[derive(Default)]
pub(crate) struct Load {
    /// When the oldest order that waits came.
    pub oldest: Option<SystemTime>,
    pub oldest_signing: Option<SystemTime>,
    pub cores: usize,
}

struct Dispatcher {
    keys: Arc<Keys>,
    queue: Queue,
    jobs: mpsc::UnboundedSender<Job>,
    cores: usize,
    /// The orders of each job that is under way.
    running: BTreeMap<u64, Vec<Order>>,
    next_number: u64,
    charge: Box<dyn Fn(Class, Cost) + Send>,
}

pub(crate) fn start(
    context: impl Spawner + Clock + CryptoRng,
    keys: Keys,
    cores: NonZeroUsize,
    charge: impl Fn(Class, Cost) + Send + 'static,
) -> (mpsc::UnboundedSender<Event>, watch::Receiver<Load>) {
    let (sender, mut events) = mpsc::unbounded_channel();
    let reports = sender.clone();
    let jobs = threads::start(&context, cores, move |it| drop(reports.send(Event::Done(it))));
    let mut dispatcher = Dispatcher {
        keys: Arc::new(keys),
        queue: Queue::default(),
        jobs,
        cores: cores.get(),
        running: BTreeMap::new(),
        next_number: 0,
        charge: Box::new(charge),
    };
    let (show, load) = watch::channel(dispatcher.load());
    context.child("dispatch").spawn(|clock| async move {
        loop {
            let due = dispatcher.dispatch(clock.current());
            show.send_replace(dispatcher.load());
            let timer = async {
                match due {
                    Some(due) => clock.sleep_until(due).await,
                    None => pending().await,
                }
            };
            let mut batch = Vec::new();
            select! {
                _ = events.recv_many(&mut batch, usize::MAX) => {},
                () = timer => {},
            }
            let now = clock.current();
            batch.into_iter().for_each(|event| dispatcher.hear(event, now));
        }
    });
    (sender, load)
}

impl Dispatcher {
    fn hear(&mut self, event: Event, now: SystemTime) {
        match event {
            Event::Order(order) => self.queue.push(order, now),
            Event::Keys(keys) => self.keys = Arc::new(keys),
            Event::Done(report) => self.answer(report),
        }
    }

    /// Starts the jobs that are due and find room. Returns when to try again if nothing happens.
    fn dispatch(&mut self, now: SystemTime) -> Option<SystemTime> {
        while self.running.len() < self.cores {
            let Some(orders) = self.queue.next(now) else { return self.queue.due() };
            let tasks = orders.iter().flat_map(|order| &order.tasks).cloned().collect();
            let _ =
                self.jobs.send(Job { number: self.next_number, keys: self.keys.clone(), tasks });
            self.running.insert(self.next_number, orders);
            self.next_number += 1;
        }
        None
    }

    fn answer(&mut self, Report { number, outcomes, cost }: Report) {
        let Some(orders) = self.running.remove(&number) else { return };
        let total: usize = orders.iter().map(|order| order.weight).sum();
        let mut outcomes = outcomes.into_iter();
        for Order { class, tasks, weight, answer, .. } in orders {
            let part = weight as f64 / total as f64;
            let (verify, sign) = (cost.verify.mul_f64(part), cost.sign.mul_f64(part));
            (self.charge)(class, Cost { verify, sign });
            let _ = answer.send(outcomes.by_ref().take(tasks.len()).collect());
        }
    }

    fn load(&mut self) -> Load {
        let (oldest, oldest_signing) = (self.queue.oldest(), self.queue.oldest_signing());
        Load { oldest, oldest_signing, cores: self.cores }
    }
}
