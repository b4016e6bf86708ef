//! Every limit that two parties must agree on.

pub use harbormint_crypto::{GUARDIANS_MAX, GUARDIANS_MIN};

/// Notes come in the denominations 2^0 to 2^39.
pub const DENOMINATIONS: usize = 40;

/// Changes of address that a federation file remembers.
pub const MOVES_MAX: usize = 64;

/// The most that one payment moves.
pub const PAYMENT_AMOUNT_MAX: crate::Amount = crate::Amount(1 << 45);

/// The id in a payment request.
pub const ORDER_ID_BYTES_MAX: usize = 64;

/// Its memo, and its URL.
pub const PAYMENT_TEXT_BYTES_MAX: usize = 256;

/// Its expiry: the end of the year 9999.
pub const PAYMENT_EXPIRY_MAX_S: u64 = 253_402_300_799;

/// Changes in one amendment.
pub const AMENDMENT_CHANGES_MAX: usize = 16;

/// One text in an amendment, such as a URL or an invite code.
pub const LINE_BYTES_MAX: usize = 4096;

/// The version of a staged program.
pub const PROGRAM_VERSION_BYTES_MAX: usize = 100;

/// An encoded ballot or link.
pub const AMENDMENT_BYTES_MAX: usize = 256 << 10;

/// The shortest time for which a keyset is announced. A guardian that got false shares needs it to complain.
pub const NOTICE_S_MIN: u32 = 3;

/// The dealings and public keys that rotations may add to every checkpoint, for ever.
pub const ROTATIONS_BYTES_MAX: usize = 24 << 20;

/// How much of that the t dealings take that share one keyset among `n` guardians.
pub fn dealings_bytes(n: usize) -> usize {
    let t = harbormint_crypto::Committee::of(n).quorum();
    DENOMINATIONS * t * (96 * t + 32 * n)
}

/// How much the link takes that has the keyset's public keys.
pub fn keyset_bytes(n: usize) -> usize {
    DENOMINATIONS * 96 * (n + 1)
}

/// Notes that one request may spend.
pub const INPUTS_MAX: usize = 256;

/// Notes that one request may ask for.
pub const OUTPUTS_MAX: usize = 256;

/// The highest fee that a charter may ask for one note.
pub const NOTE_FEE_MAX: u64 = 1 << 32;

/// Serials or tags that one read may ask about.
pub const READ_ITEMS_MAX: usize = 256;

/// Restore notices in a full page of their list.
pub const PAGE_NOTICES: usize = 256;

/// An encoded request. The largest valid one is about 75 KiB.
pub const REQUEST_BYTES_MAX: usize = 96 << 10;

/// One frame between a client and a guardian, either way. It holds the largest proof: twelve full
/// readings of records, by a liar and the f+1 who outvote it in the largest federation.
pub const FRAME_BYTES_MAX: usize = 1280 << 10;

/// Queries in one frame.
pub const FRAME_QUERIES_MAX: usize = 1024;

/// Hashes in a Merkle path.
pub const PATH_LEN_MAX: usize = 12;

/// Statements under one signature: as many as the longest path can reach.
pub const BULLETIN_STATEMENTS_MAX: usize = 1 << PATH_LEN_MAX;

/// Payouts that may await the reserve's acknowledgement. Each lane has an equal part of this room.
/// It bounds the books in a checkpoint, at 82 bytes each.
///
/// Redemptions are turned away at 10,000. The last eighth is kept for clients that have few waiting.
pub const UNPAID_MAX: usize = 10_000 * 8 / 7;

/// A guardian keeps a watch for at least this long. A client that waits longer renews it.
pub const WATCH_LIFE_MS: u64 = 20_000;

/// The most that a charter may ask for before a segment is sealed.
pub const SEGMENT_ENTRIES_MAX: u64 = 1 << 21;

/// The longest epoch that a charter may ask for. It comes on top of those entries, and all must fit
/// in one file of the store.
pub const EPOCH_BATCH_BYTES_MAX: u64 = 768 << 20;

/// Notes in one token.
pub const TOKEN_NOTES_MAX: usize = 4096;

/// A shop refuses a token or a cheque with more notes.
pub const DELIVERED_NOTES_MAX: usize = 128;

/// An invite, token or address as text. The largest token has about 583,000 characters.
pub const TEXT_CHARS_MAX: usize = 1 << 20;

/// Text in which a code is looked for. It has room for the largest token, wrapped and in a letter.
pub const PASTED_BYTES_MAX: usize = 1 << 20;
