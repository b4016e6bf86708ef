//! Why a call is refused, by number. `docs/shop-reference.md` has the table.

use axum::{
    Json,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use harbormint_protocol::Amount;
use serde_json::json;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    BadCall(String),
    #[error(
        "this needs the header `Authorization: Bearer KEY`, with a key from `harbormint shop key add`"
    )]
    NoKey,
    #[error(
        "a till's key can only make, read and cancel orders, print codes, and see the sales of today and yesterday"
    )]
    TillKey,
    #[error("there is no such {0}")]
    NotFound(&'static str),
    #[error("this {0} was used before, for something else")]
    Reused(&'static str),
    #[error("the order is {0}")]
    OrderIs(&'static str),
    #[error("only {0} of the order is left to refund")]
    RefundTooLarge(Amount),
    #[error(transparent)]
    Wallet(#[from] harbormint_wallet::Error),
    #[error("the shop's books cannot be used: {0}")]
    Storage(#[from] rusqlite::Error),
    #[error("the shop is stopping")]
    Stopping,
    #[error("the shop must ask the mint first, and has no answer yet. Try again later")]
    NotYetKnown,
}

impl Error {
    pub fn code(&self) -> u16 {
        self.numbers().1
    }

    fn numbers(&self) -> (StatusCode, u16) {
        match self {
            Self::BadCall(_) => (StatusCode::BAD_REQUEST, 750),
            Self::NoKey => (StatusCode::UNAUTHORIZED, 751),
            Self::TillKey => (StatusCode::FORBIDDEN, 751),
            Self::NotFound(_) => (StatusCode::NOT_FOUND, 752),
            Self::Reused(_) => (StatusCode::CONFLICT, 753),
            Self::OrderIs(_) => (StatusCode::CONFLICT, 754),
            Self::RefundTooLarge(_) => (StatusCode::CONFLICT, 755),
            Self::Storage(_)
            | Self::Stopping
            | Self::Wallet(harbormint_wallet::Error::Storage(_)) => {
                (StatusCode::SERVICE_UNAVAILABLE, 756)
            }
            Self::NotYetKnown => (StatusCode::SERVICE_UNAVAILABLE, 757),
            Self::Wallet(error) => (StatusCode::BAD_REQUEST, error.code()),
        }
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let (status, code) = self.numbers();
        let error = json!({ "code": code, "message": self.to_string() });
        (status, Json(json!({ "error": error }))).into_response()
    }
}
