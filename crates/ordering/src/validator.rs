//! The one question that ordering asks about a batch.

use bytes::Bytes;

/// Decides whether a batch may be ordered.
///
/// The verdict must follow from the arguments alone and be the same at every guardian, because a
/// refusal is evidence against the author. It may be slow: many calls are kept in flight.
pub trait Validator: Clone + Send + Sync + 'static {
    /// The work done on a valid batch. It comes back with the batch's block, to save doing it again.
    type Checked: Clone + Send + Sync + 'static;

    /// Returns `None` if no honest guardian would have put `payload` in its lane.
    ///
    /// A validator that cannot answer, say while shutting down, must stay pending instead.
    fn validate(
        &self,
        author: u8,
        payload: Bytes,
    ) -> impl Future<Output = Option<Self::Checked>> + Send + 'static;
}
