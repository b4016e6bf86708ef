//! Reading a page of Borsh from a server, such as an amendment.

use borsh::BorshDeserialize;
use bytes::Bytes;
use harbormint_protocol::{decode, limits::AMENDMENT_BYTES_MAX};
use harbormint_transport::read_body;
use reqwest::{Client, StatusCode};

/// Why no whole response came.
pub type Failure = Box<dyn std::error::Error + Send + Sync>;

/// A server that has such pages.
pub(crate) trait Pages: Sync {
    /// `None` if it has no such page.
    fn read(&self, path: &str) -> impl Future<Output = Result<Option<Bytes>, Failure>> + Send;
}

/// The server at this URL.
pub(crate) struct Server<'a>(pub Client, pub &'a str);

pub(crate) const TOO_LARGE: &str = "its amendment is too large";

/// `None` if the server has no such page.
pub(crate) async fn get<T: BorshDeserialize>(
    server: &impl Pages,
    page: String,
) -> Result<Option<T>, Failure> {
    Ok(server.read(&format!("/{page}")).await?.map(|bytes| decode(&bytes)).transpose()?)
}

impl Pages for Server<'_> {
    async fn read(&self, path: &str) -> Result<Option<Bytes>, Failure> {
        let response = self.0.get(format!("{}{path}", self.1.trim_end_matches('/'))).send().await?;
        if response.status() == StatusCode::NOT_FOUND {
            return Ok(None);
        }
        let bytes = read_body(&mut response.error_for_status()?, AMENDMENT_BYTES_MAX).await?;
        Ok(Some(bytes.ok_or(TOO_LARGE)?.into()))
    }
}
