//! Leaves the copies of a page of restore notices out of a bulletin, and puts them back.
//!
//! Every wallet reads the newest page under a nonce of its own, so a gateway's bulletins would be
//! mostly copies of it. The signature is on the whole statements, which is how members get them.

use std::collections::BTreeMap;

use crate::{Bulletin, Listing, RestoreNotice, Statement, limits::FRAME_BYTES_MAX};

impl Bulletin {
    /// The bytes that [`Self::abridge`] would leave out of a bulletin with these `statements`.
    pub fn repeated_bytes(statements: &mut [Statement]) -> usize {
        let mut bytes = 0;
        for_each_repeat(statements, |_, copy| bytes += size_of_val(&copy[..]));
        bytes
    }

    /// Empties each listing that has the page and the count of an earlier one.
    pub fn abridge(&mut self) {
        for_each_repeat(&mut self.statements, |_, copy| copy.clear());
    }

    /// Undoes [`Self::abridge`], and returns how many bytes that has added. `None` if they fit no frame.
    pub fn unabridge(&mut self) -> Option<usize> {
        let mut bytes = 0;
        for_each_repeat(&mut self.statements, |first, copy| {
            if copy.is_empty() && bytes <= FRAME_BYTES_MAX {
                bytes += size_of_val(first);
                copy.extend_from_slice(first);
            }
        });
        (bytes <= FRAME_BYTES_MAX).then_some(bytes)
    }
}

/// Calls `each` with the notices of the first listing of some page and count, and of a later one.
fn for_each_repeat(
    statements: &mut [Statement],
    mut each: impl FnMut(&[RestoreNotice], &mut Vec<RestoreNotice>),
) {
    let mut firsts = BTreeMap::<_, &[RestoreNotice]>::new();
    for statement in statements {
        if let Statement::Listed(Listing { page, count, reading }) = statement {
            match firsts.get(&(page.0, *count)) {
                Some(first) => each(first, &mut reading.items),
                None => _ = firsts.insert((page.0, *count), &reading.items),
            }
        }
    }
}
