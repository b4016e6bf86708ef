//! The calls of a payment, for a caller that has no wallet's files, such as a benchmark.

use std::time::Duration;

use harbormint_client::Mint;
use harbormint_protocol::Tag;
use harbormint_reserve::{Accounts, Reserve};

use super::Network;
use crate::{Error, limits::FIRST_QUESTIONS_TIMEOUT_MS};

impl<M: Mint, R: Accounts + Reserve> Network<M, R> {
    /// Asks what a wallet asks before it pays or is paid, if it has nothing pending and no restore to learn of.
    ///
    /// Those are the questions of [`Wallet::catch_up`](crate::Wallet::catch_up), with the amendments
    /// beside them. [`Self::submit_checked`] is then the only other call.
    ///
    /// Returns the number of restore notices, and whether `next_tag` is taken.
    pub async fn ask_before_paying(&self, next_tag: Tag) -> Result<(u64, bool), Error> {
        let timeout = self.timeout.min(Duration::from_millis(FIRST_QUESTIONS_TIMEOUT_MS));
        let network = Self { timeout, ..self.for_questions() };
        let ((), notices, record) = tokio::join!(
            network.follow_first_gateway(timeout),
            network.notices(0, false, |_, _| false),
            network.has_record(next_tag),
        );
        Ok((notices?.1, record?))
    }
}
