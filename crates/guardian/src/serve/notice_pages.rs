//! The newest pages of restore notices, in memory. Every wallet reads them before it pays.
//!
//! The list only grows, so what was on a page stays there, and only the rest needs a look-up.

use std::collections::BTreeMap;

use commonware_utils::sync::Mutex;
use harbormint_protocol::{NoticePage, RestoreNotice, price::NOTICE_PAGES_KEPT};

/// Those that have been read, as long as each then was.
#[derive(Default)]
pub(crate) struct NoticePages(Mutex<BTreeMap<u32, Vec<RestoreNotice>>>);

impl NoticePages {
    /// The first notices on `page`. It may have more by now.
    pub fn get(&self, page: NoticePage) -> Vec<RestoreNotice> {
        self.0.lock().get(&page.0).cloned().unwrap_or_default()
    }

    /// Takes all that was on `page` at some time.
    pub fn keep(&self, page: NoticePage, notices: &[RestoreNotice]) {
        let mut pages = self.0.lock();
        // An empty page lies beyond the list, and would take the place of one that exists.
        if notices.len() > pages.get(&page.0).map_or(0, Vec::len) {
            pages.insert(page.0, notices.to_vec());
        }
        if pages.len() > NOTICE_PAGES_KEPT {
            pages.pop_first();
        }
    }
}

#[cfg(test)]
mod tests {
    use harbormint_protocol::{NoticeId, NoticeMac, limits::PAGE_NOTICES};

    use super::*;

    fn notices(count: usize) -> Vec<RestoreNotice> {
        let notice = |it| RestoreNotice { id: NoticeId([it as u8; 16]), mac: NoticeMac([0; 8]) };
        (0..count).map(notice).collect()
    }

    #[test]
    fn a_slow_reading_does_not_shorten_a_page() {
        let (pages, page) = (NoticePages::default(), NoticePage(1));
        pages.keep(page, &notices(5));
        pages.keep(page, &notices(3));
        assert_eq!([pages.get(page), pages.get(NoticePage(0))], [notices(5), notices(0)]);
    }

    #[test]
    fn reading_old_pages_or_those_beyond_the_list_drives_out_no_new_one() {
        let (pages, kept) = (NoticePages::default(), NOTICE_PAGES_KEPT as u32);
        for page in (0..3 * kept).rev() {
            pages.keep(NoticePage(page), &notices(if page < 2 * kept { PAGE_NOTICES } else { 0 }));
        }
        assert!(pages.0.lock().keys().copied().eq(kept..2 * kept));
    }
}
