//! Every limit of the wallet.

use harbormint_protocol::Amount;
pub use harbormint_protocol::limits::DELIVERED_NOTES_MAX;

/// One deposit, payment or redemption. Its notes always fit one request, with room for change.
pub const AMOUNT_MAX: Amount = harbormint_protocol::limits::PAYMENT_AMOUNT_MAX;

/// The most that is read of a shop's answer.
pub const SHOP_ANSWER_BYTES_MAX: usize = 16 << 10;

/// The most payees that a backup lists, so that a restore can read it whole, also as UTF-16.
pub const BACKUP_PAYEES_MAX: usize = 3_000;

/// Notes of each small denomination in a stock, and so about the number of payments that it makes
/// without a network.
pub const STOCK_NOTES: usize = 3;

/// Those payments may each be for one part in so many of what bought the stock.
pub const STOCK_PRICE_PARTS: u64 = 6;

/// A request asks for a stock if the wallet's small notes would not last for so many payments.
pub const REORDER_PAYMENTS: u64 = 2;

/// A sum is split into small notes for prices of up to one part in so many of it.
pub const SPLIT_FACTOR: u64 = 8;

/// Notes beyond the stock are merged in lots of this many, which hide how many there are.
pub const LOT_NOTES: usize = 4;

/// Spare notes that a request which makes change merges on the way.
pub const SWEPT_NOTES_MAX: usize = 32;

/// So many spare notes are worth a request of their own, which merges up to twice as many.
pub const SPARE_NOTES_MAX: usize = 64;

/// A wallet that is online merges first if a token would have more notes than this beyond the
/// fewest. Each adds about 140 characters.
pub const TOKEN_EXTRA_NOTES_MAX: usize = 20;

/// Twelve words of which more are not in the list are taken for a sentence, and not for a backup.
pub const MISSPELT_WORDS_MAX: usize = 2;

/// Tags in a row that must have no record before a restore stops looking.
pub const ABSENT_TAGS_MIN: u64 = 100;

/// Slots in a row that must be empty before a restore stops looking.
pub const ABSENT_SLOTS_MIN: u64 = 256;

/// Slots that a payee uses past the last that was paid. It cannot tell whether that payer has filled it.
pub const OPEN_SLOTS_MAX: u64 = 64;

/// Tags that a slot has, since copies of a payee and its unpaid requests share slots.
pub const SLOT_TAGS: u64 = 8;

/// Counters for which a payee has one block of slots.
pub const BLOCK_COUNTERS: u64 = 256;

/// Series of counters. A restore asks for the first tag of each, and a device draws one of them.
pub const SERIES_COUNT: u64 = 1024;

/// Questions that are under way together, when there are many to ask.
pub const QUESTIONS_AT_ONCE_MAX: usize = 32;

/// With one more, a read is still within the 4 KiB that a gateway's rate limit counts as one call.
pub(crate) const SEARCH_PAGE_ITEMS: usize = 125;

/// A search writes its answers down after so many calls.
pub(crate) const SEARCH_UNSAVED_CALLS_MAX: usize = 64;

/// At a mint with a fee, a stock may cost one part in so many of a request, and so may padding.
pub const STOCK_FEE_PARTS: u64 = 100;

/// How far the counter of a request that others can make fail may run past the last in the ledger.
///
/// A restore stops after [`ABSENT_TAGS_MIN`]. Spent tokens, which anyone can hand to a wallet, must not
/// be able to make a longer gap.
pub const COUNTER_GAP_MAX: u64 = 64;

/// The same for every other request. No payer can use up the counters in between.
pub const OWN_COUNTER_GAP_MAX: u64 = 96;

/// Payments that share their writes to the disk, when there are many to make.
pub const GROUP_PAYMENTS: usize = 30;

/// The same for requests for change, of which one has as many notes as 25 payments.
pub const GROUP_EXCHANGES: usize = 16;

/// Such groups that are under way in one series. Each of their requests has a counter within that gap.
pub const GROUPS_AT_ONCE_MAX: usize = 3;

/// Series that a device may use beside its main one. Each makes a restore ask for 100 more tags.
pub const SIDE_SERIES_MAX: usize = 3;

/// So many notes are merged by requests that are under way together.
pub const PILE_NOTES_MIN: usize = 1_024;

/// Fewer Ed25519 keys than this are not worth handing to another thread.
pub const THREAD_KEYS_MIN: usize = 4;

/// The same for operations to decode.
pub const THREAD_OPERATIONS_MIN: usize = 256;

/// A shop's tokens that share a page, and so a pointer.
pub(crate) const PAGE_REQUESTS_MAX: u16 = 1_024;

/// The same for a process's first page. A restore asks about every tag in a page, and a quiet shop uses few.
pub(crate) const SHORT_PAGE_REQUESTS: u16 = 16;

/// Unused tags that show whether a copy has gone on. That one may have skipped some, or been refused under them.
pub(crate) const TAGS_AHEAD: u64 = 8;

/// Tags of a key that are read at once in a search for its marks.
pub(crate) const MARKS_PER_READ: u32 = 8;

/// A payment's key, and its memo.
pub const LABEL_BYTES_MAX: usize = 256;

/// At the end of their gap, requests that others can make fail share a counter that is a multiple of this.
pub const SHARED_COUNTER_STEP: u64 = 32;

/// With fewer fresh counters left, the wallet asks whether a token is spent before it uses one on it.
pub const FRESH_COUNTERS_MIN: usize = 48;

/// How long a route may give no sign of life before the next is tried as well.
pub const ROUTE_TIMEOUT_MS: u64 = 2_000;

/// The same for requests that the wallet sends by the dozen, and that so wait for each other.
pub const BULK_TIMEOUT_MS: u64 = 10_000;

/// The same for a gateway that shows signs of life, and for gateways that say "try later" before the
/// guardians are dialled. A gateway that swallows requests costs this much.
pub const LIVE_GATEWAY_TIMEOUT_MS: u64 = 12_000;

/// What that gateway must leave for each of the others, in a short question.
pub(crate) const SHORTEST_TURN_MS: u64 = 250;

/// How long each question may hold up a command that is about something else.
pub const FIRST_QUESTIONS_TIMEOUT_MS: u64 = 5_000;

/// For so long an answer to those shows that the mint is open.
pub(crate) const ANSWER_FRESH_MS: u64 = 2_000;

/// A gateway that has been silent for so long is probed. A mint that is well answers sooner.
pub const PROBE_AFTER_MS: u64 = 550;

/// The next gateway is probed at least this much later, and gets the question too if it answers first.
pub const PROBE_HEAD_START_MS: u64 = 150;

/// If that answer takes longer than this,
pub(crate) const PROBE_QUICK_MS: u64 = 400;
/// the silent gateway is given so many times the excess on top.
pub(crate) const PROBE_SLOWNESS_FACTOR: u32 = 3;

/// How long a route that has failed is left alone, at least.
pub const RETRY_DELAY_MS: u64 = 500;

/// The longest pause after the first call that breaks off.
pub(crate) const BROKEN_PAUSE_MS: u64 = 250;

/// Those two double with each failure, up to this. So all who wait are back this soon after a crowd has gone.
pub const BACKOFF_MS_MAX: u64 = 8_000;

/// Such a pause is cut short so that a last try has this long.
pub(crate) const LAST_TRY_MS: u64 = 1_000;

/// The first pause after "try later" is at most [`ROUTE_TIMEOUT_MS`], and each next one at most this many
/// times that. The second is then under 5 s, and a mint that stays busy is asked five times in 30 s.
pub const BUSY_PAUSE_GROWTH: f64 = 2.4;
/// The longest such pause.
pub const BUSY_PAUSE_MS_MAX: u64 = 20_000;

/// How long a wallet that is done waits for late shares, in case one of them proves a lie.
pub const FAREWELL_MS: u64 = 1_000;

/// A federation file. One with 31 guardians has about 260 KiB for each keyset.
pub const FEDERATION_BYTES_MAX: usize = 4 << 20;

/// The amendments in one mint update. Its text leaves room for a token beside it.
pub(crate) const UPDATE_BYTES_MAX: usize = 512 << 10;

/// How long a guardian may take to show its amendments.
pub(crate) const AMENDMENTS_TIMEOUT_MS: u64 = 10_000;

/// A restore's request with more notes may be the first of several, so it does not show all that was taken.
pub(crate) const GUESSED_NOTES_MAX: usize = 127;

/// The sets of its tokens that an overtaken wallet adds up, to find those that a restore may have taken.
pub(crate) const CHOICES_MAX: usize = 100_000;

/// Those with the right sum that it tests. Each takes 65,536 hashes.
pub(crate) const GUESSES_MAX: usize = 16;
