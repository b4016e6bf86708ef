//! How long a server's pages are, so that they can be paid for before they are made.
//!
//! A call of ten bytes can draw a megabyte. If that were charged afterwards, a batch of such calls
//! would overdraw the budget, and everybody would wait until it was made up for.

use std::collections::BTreeMap;

use commonware_utils::sync::Mutex;

use crate::limits::{PAGE_BYTES_MIN, PAGES_MAX};

/// The longest answer so far, for each path that has had a long one.
#[derive(Default)]
pub(crate) struct Pages(Mutex<BTreeMap<String, usize>>);

impl Pages {
    pub fn length(&self, path: &str) -> usize {
        self.0.lock().get(path).copied().unwrap_or(0)
    }

    pub fn note(&self, path: &str, length: usize) {
        if length < PAGE_BYTES_MIN {
            return;
        }
        let mut pages = self.0.lock();
        if let Some(longest) = pages.get_mut(path) {
            *longest = length.max(*longest);
        } else if pages.len() < PAGES_MAX {
            pages.insert(path.to_owned(), length);
        }
    }
}
