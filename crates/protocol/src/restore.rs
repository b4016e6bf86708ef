//! Restore notices: how a wallet learns that another device has taken its notes, without asking
//! anything that would tell it from other wallets.
//!
//! The request that takes the notes carries a MAC under the wallet's seed. The ledger lists one
//! notice for each such request. All wallets read the same pages of that list, and test them at home.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::byte_array;

use crate::{Tag, hash, limits::PAGE_NOTICES};

/// That some wallet's notes were taken by a restore. Only that wallet's seed can tell whose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RestoreNotice {
    /// What the MAC is of.
    pub id: NoticeId,
    /// As the request gave it. Guardians cannot check it.
    pub mac: NoticeMac,
}

byte_array! {
    /// Hashed from the request's tag. A tag serves one request, and only its owner can use it, so
    /// nobody can file a wallet's notice early or again to make the wallet ask about its notes.
    pub struct NoticeId([u8; 16]);
}

byte_array! {
    /// A MAC of a [`NoticeId`] under a wallet's seed.
    pub struct NoticeMac([u8; 8]);
}

/// Names [`PAGE_NOTICES`] places in the list, counting from 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NoticePage(pub u32);

impl Tag {
    /// The id of the notice that a request with this tag files.
    pub fn notice_id(&self) -> NoticeId {
        NoticeId(hash("harbormint/1/restore-notice", self).prefix())
    }
}

impl NoticePage {
    /// Its places in the list.
    pub fn range(self) -> Range<u64> {
        let start = u64::from(self.0) * PAGE_NOTICES as u64;
        start..start + PAGE_NOTICES as u64
    }
}
