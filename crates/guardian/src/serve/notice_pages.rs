//! The newest pages of restore notices, in memory. Every wallet reads them before it pays.
//!
//! The list only grows, so a page with the right number of notices is never out of date.

use std::collections::BTreeMap;

use commonware_utils::sync::Mutex;
use harbormint_protocol::{NoticePage, RestoreNotice, price::NOTICE_PAGES_KEPT};

/// Those that have been read, as long as each then was.
#[derive(Default)]
pub(crate) struct NoticePages(Mutex<BTreeMap<u32, Vec<RestoreNotice>>>);

impl NoticePages {
    /// What is on `page` when the list has `count` notices, if that is known.
    pub fn get(&self, page: NoticePage, count: u64) -> Option<Vec<RestoreNotice>> {
        let places = page.range();
        match places.end.min(count).saturating_sub(places.start) as usize {
            0 => Some(Vec::new()),
            len => Some(self.0.lock().get(&page.0)?.get(..len)?.to_vec()),
        }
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
    fn a_page_that_has_grown_since_it_was_kept_is_not_known() {
        let (pages, page) = (NoticePages::default(), NoticePage(1));
        pages.keep(page, &notices(5));
        pages.keep(page, &notices(3));
        let known = [0, 256, 259, 261, 262, 9_999].map(|count| pages.get(page, count));
        assert_eq!(
            known,
            [Some(0), Some(0), Some(3), Some(5), None, None].map(|it| it.map(notices))
        );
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
