//! Makes the sections of the next views ahead of time, so that no vote waits for their stamps.

use std::collections::BTreeMap;

use commonware_runtime::{Error, Handle};
use commonware_utils::sync::Mutex;
use harbormint_disk::Partition;

use super::mirror::{Mirrored, mirrored};
use crate::{Runtime, limits::JOURNAL_SECTIONS_AHEAD, votes::term_of};

const PARTITION: Partition = Partition::VOTES;

/// A section, its length, and whether its file was empty.
type Opened<B> = Result<(Mirrored<B>, u64, bool), Error>;

pub(crate) struct Stock<E: Runtime> {
    context: E,
    state: Mutex<State<E::Blob>>,
}

struct State<B: Send + 'static> {
    /// No section of a later view is open, here or in the library.
    last_view: u64,
    /// The view of the last leap within a term.
    leap_view: Option<u64>,
    ahead: BTreeMap<u64, Handle<Opened<B>>>,
}

impl<E: Runtime> Stock<E> {
    pub fn new(context: E) -> Self {
        Self {
            context,
            state: Mutex::new(State { last_view: 0, leap_view: None, ahead: BTreeMap::new() }),
        }
    }

    /// The section of `view`, and its length.
    pub async fn open(&self, view: u64) -> Result<(Mirrored<E::Blob>, u64), Error> {
        let (made, is_leap) = {
            let state = &mut *self.state.lock();
            let is_leap = view > state.last_view + 1 && term_of(view) == term_of(view - 1);
            state.last_view = state.last_view.max(view);
            state.leap_view = is_leap.then_some(view).or(state.leap_view);
            (state.ahead.remove(&view), state.leap_view.is_some_and(|leap| view <= leap + 1))
        };
        let (section, length, is_new) = match made {
            Some(made) => made.await??,
            None => open(&self.context, view).await?,
        };
        // A start opens all that there are, and must not add to them each time. An engine that leaps
        // is too slow already, and would leap over these too. It times out in the view after a leap.
        if is_new && !is_leap {
            self.make_up_to(view + JOURNAL_SECTIONS_AHEAD);
        }
        Ok((section, length))
    }

    /// Deletes the section of `view`, and what was made for earlier views that the engine has skipped.
    pub async fn remove(&self, view: u64) -> Result<(), Error> {
        let skipped = Vec::from_iter(self.state.lock().ahead.extract_if(..view, |_, _| true));
        for (view, made) in skipped {
            drop(made.await??);
            self.context.remove(PARTITION.name, Some(&view.to_be_bytes())).await?;
        }
        self.context.remove(PARTITION.name, Some(&view.to_be_bytes())).await
    }

    fn make_up_to(&self, last_view: u64) {
        let state = &mut *self.state.lock();
        for view in state.last_view + 1..=last_view {
            let made = self.context.child("stock").spawn(move |disk| async move {
                let opened = open(&disk, view).await?;
                opened.0.stamp(1).await?;
                Ok(opened)
            });
            state.ahead.insert(view, made);
            state.last_view = view;
        }
    }
}

async fn open<E: Runtime>(disk: &E, view: u64) -> Opened<E::Blob> {
    let name = view.to_be_bytes();
    let (file, len, _) = disk.open_versioned(PARTITION.name, &name, PARTITION.versions()).await?;
    let (section, length) = mirrored(file, len);
    Ok((section, length, len == 0))
}
