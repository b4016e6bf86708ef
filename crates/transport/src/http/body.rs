//! Reads the answer of an HTTP server that is not trusted to end it.

use reqwest::Response;

/// The whole body, or `None` as soon as it is longer than `bytes_max`.
pub async fn read_body(
    response: &mut Response,
    bytes_max: usize,
) -> reqwest::Result<Option<Vec<u8>>> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > bytes_max {
            return Ok(None);
        }
        body.extend_from_slice(&chunk);
    }
    Ok(Some(body))
}
