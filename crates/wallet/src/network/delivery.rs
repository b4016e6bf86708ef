//! Posting a token to a shop, which is not trusted. `docs/payments.md` has its answers.

use std::time::Duration;

use harbormint_crypto::ed25519::Signature;
use harbormint_protocol::{Digest, PaymentRequest};
use harbormint_transport::{http::proxy::Proxy, read_body};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{Error, Miss, Party, Routes, limits::SHOP_ANSWER_BYTES_MAX};

/// Why a shop signs no receipt for a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ShopRefusal {
    #[error("the shop does not know this request, or cannot read the token")]
    Invalid,
    #[error("the shop takes another mint's money")]
    OtherMint,
    #[error("the request has expired, is cancelled or is paid already")]
    Late,
    #[error("the shop says that the token is worth too little")]
    TooLittle,
    #[error("the shop says that the token is worth too much")]
    TooMuch,
    #[error("the shop says that some of the token is spent")]
    Spent,
    #[error("the cheque is for keys that the mint no longer uses: pay again")]
    Stale,
    #[error(
        "the token is spent, and the shop has lost its record of whether that paid this request"
    )]
    Unknown,
}

#[derive(Deserialize)]
struct Answer {
    status: serde_json::Value,
    /// It is read only with `paid`.
    #[serde(default)]
    signature: serde_json::Value,
}

/// The shop's signature for `token`, or its refusal. It asks until there is one, for at most `patience`.
pub(crate) async fn post(
    request: &PaymentRequest,
    (token, token_id): (&str, Digest),
    proxy: &Proxy,
    patience: Duration,
) -> Result<Result<Signature, ShopRefusal>, Error> {
    let body = &json!({ "request": request.to_string(), "token": token });
    let shop = Routes::new(Party::Shop, Vec::from_iter(request.terms().deliver_to.as_deref()));
    let ask = |url: &&str| {
        let call = proxy.client_for(url).build().map(|http| http.post(*url).json(body).send());
        async move {
            let mut response = call?.await?;
            if response.status() != 200 {
                return Err(Miss::new(&format!("HTTP status {}", response.status().as_u16())));
            }
            let bytes = read_body(&mut response, SHOP_ANSWER_BYTES_MAX).await?;
            let bytes = bytes.ok_or_else(|| Miss::new("its answer is too large"))?;
            let senseless = |_| Miss::new("its answer makes no sense");
            let json = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
            let Answer { status, signature } = serde_json::from_slice(json).map_err(senseless)?;
            match status.as_str() {
                Some("pending") => Err(Miss::new("it is still taking the token")),
                Some("paid") => serde_json::from_value(signature)
                    .ok()
                    .filter(|it| request.is_acknowledged(token_id, it))
                    .map(Ok)
                    .ok_or_else(|| Miss::new("its receipt is not signed by the payee")),
                _ => serde_json::from_value(status).map(Err).map_err(senseless),
            }
        }
    };
    shop.ask(patience, ask).await
}
