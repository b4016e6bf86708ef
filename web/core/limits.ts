// Set by the protocol.
export const GUARDIANS_MIN = 4;
export const GUARDIANS_MAX = 31;
export const DENOMINATIONS = 40;
export const REQUEST_NOTES_MAX = 256;
export const READ_ITEMS_MAX = 256;
export const TOKEN_NOTES_MAX = 4096;
export const PAGE_NOTICES = 256;
export const PATH_DIGESTS_MAX = 12;
export const ID_BYTES_MAX = 64;
export const MEMO_BYTES_MAX = 256;
export const URL_BYTES_MAX = 256;
/** The last second of the year 9999. */
export const TIME_S_MAX = 253_402_300_799n;
export const DELIVERED_NOTES_MAX = 128;
export const DECIMALS_MAX = 9;
/** What a restart that accepts a loss adds to the position. */
export const ACCEPTED_LOSS_POSITIONS = 10n ** 12n;
export const CHANGES_MAX = 16;
export const NOTICE_S_MIN = 3;
export const LINE_BYTES_MAX = 4096;

// Shared by all wallets, so that any of them can restore what another wrote.
export const AMOUNT_MAX = 2n ** 45n;
export const COUNTER_GAP_MAX = 64;
export const OWN_COUNTER_GAP_MAX = 96;
export const SHARED_COUNTER_STEP = 32;
export const RESTORE_GAP_TAGS = 100;
export const ABSENT_SLOTS_MIN = 256;
export const OPEN_SLOTS_MAX = 64;
export const SLOT_TAGS = 8;
export const BLOCK_COUNTERS = 256;
/** The links in one mint update. Its text leaves room for a token beside it. */
export const UPDATE_BYTES_MAX = 2 ** 19;
export const PAGE_SALTS_MAX = 1024;
export const SERIES_COUNT = 1024;
export const SERIES_LENGTH = 2 ** 32;

// Shared by all wallets, so that guardians cannot tell them apart. See `docs/wallet.md`.
export const FRESH_COUNTERS_MIN = 48;
export const STOCK_PER_DENOMINATION = 3;
export const STOCK_FEE_PARTS = 100n;

/** A stock is meant to pay three prices, each of up to one part in so many of what bought it. */
export const STOCK_PRICE_PARTS = 6n;
export const REORDER_PAYMENTS = 2n;
export const SPLIT_FACTOR = 8n;
export const LOT_NOTES = 4;
export const SWEPT_NOTES_MAX = 32;
export const SPARE_NOTES_MAX = 64;
export const TOKEN_EXTRA_NOTES_MAX = 20;

// This wallet's own.
export const ANSWER_BYTES_MAX = 8 * 2 ** 20;
/** How long a gateway may give no sign of life before the next is tried as well. */
export const NEXT_GATEWAY_AFTER_MS = 2000;
/** The same for one that does. A gateway that swallows requests costs this much. */
export const LIVE_GATEWAY_MS = 12_000;
/** A gateway that has been silent for so long is probed. A mint that is well answers sooner. */
export const PROBE_AFTER_MS = 550;
/** The next gateway is probed at least this much later, and gets the call too if it answers first. */
export const PROBE_HEAD_START_MS = 150;
/** If that answer takes longer than this, the silent gateway is given so many times the excess on top. */
export const PROBE_QUICK_MS = 400;
export const PROBE_SLOWNESS_FACTOR = 3;
/** A pause is one to two times as long as these. It doubles with each failure. */
export const RETRY_MS_MIN = 250;
export const BACKOFF_MS_MAX = 4000;
/** How far a gateway's hint is believed. */
export const RETRY_MS_MAX = 5000;
export const TIMEOUT_MS = 30_000;
/** A call that is made again later gets this much less patience. */
export const SHORT_TIMEOUT_PARTS = 6;
/** How long a payment waits for a mint that is out of reach, before it is made as if offline. */
export const NOTICES_WAIT_MS = 5000;
/** How often `resume` reads them, unless its page is hidden. */
export const NOTICES_INTERVAL_MS = 15_000;
/** How often `resume` asks every gateway for amendments, and how long it waits for one that is down. */
export const SURVEY_INTERVAL_MS = 3_600_000;
export const SURVEY_TIMEOUT_MS = 3000;
/** How long a token's quote waits to hear that it is spent. */
export const TOKEN_CHECK_WAIT_MS = 2000;
/** How long `resume` asks about an operation that has ended: for a refused deposit's transfer, or a shop's proof. */
export const HOPE_MS = 30 * 24 * 3600 * 1000;
/** Room for the longest token, wrapped and quoted. */
export const PASTED_CHARACTERS_MAX = 2 ** 21;
export const STORAGE_OPEN_MS_MAX = 10_000;
/** How long a call waits for its turn at a store that another tab or process holds. */
export const STORAGE_TURN_MS_MAX = 10_000;
/** With one more, a read is still within the 4 KiB that a gateway's rate limit counts as one call. */
export const SEARCH_PAGE_ITEMS = 125;
/** A search writes its answers down after so many calls. */
export const SEARCH_UNSAVED_CALLS_MAX = 64;
/** The cash-out addresses whose payees the wallet remembers. */
export const CASH_OUTS_MAX = 100;
export const READS_AT_ONCE_MAX = 12;
export const COLLECTIONS_AT_ONCE_MAX = 32;
/** Of those that wait for the same party. */
export const OPERATIONS_AT_ONCE_MAX = 8;
/** This long before its request expires, a delivery stops waiting for a turn. A rush has held timers up for 20 s. */
export const EXPIRY_MARGIN_MS = 30_000;
export const CREW_WORKERS_MAX = 16;
/** How long a job waits for its worker's script, whose download may stall. */
export const CREW_START_MS = 3000;
/** More would only wait for the thread that keeps the purse. */
export const NODE_WORKERS_MAX = 8;
export const SOUND_KEYS_MAX = 4096;
/** Fewer are not worth a job of their own. */
export const PART_NOTES_MIN = 8;
export const PART_KEYS_MIN = 200;
/** Half of what a request may spend, so that its outputs fit whatever the inputs are worth. */
export const INPUT_NOTES_MAX = 128;
/** How many of the latest an overview shows. */
export const RECENT_OPERATIONS = 100;
/** A wallet that has made more stops waiting for the oldest. */
export const WAITING_REQUESTS_MAX = 1000;
export const HEAD_NOTES_PER_DENOMINATION = 8;
export const PILE_PAGE_NOTES = 64;
export const SCAN_OPERATIONS_MAX = 1000;
/** Of the requests whose sales may be open. */
export const LISTED_REQUESTS_MAX = 1000;
/** After so many new requests, those that are paid leave the list. */
export const UNSORTED_REQUESTS_MAX = 50;
/** Each guess at another device's inputs takes 65,536 hashes. */
export const RESTORE_GUESSES_MAX = 8;
export const CHANGE_ROUNDS_MAX = 64;

/** Changes of address that a federation file remembers. */
export const MOVES_MAX = 64;
/** As JSON. That is room for four keysets of the largest federation. */
export const FEDERATION_BYTES_MAX = 2 ** 20;
export const CHARTER_BYTES_MAX = 2 ** 16;
