//! One HTTP/2 connection that carries many calls, and is dialled again when it is lost.
//!
//! A general client passes each call through a pool, a channel and a task of its own, which costs
//! more than the call. Whoever multiplexes has many calls to make.

use std::error::Error;

use axum::http::{Request, Uri, uri::Authority};
use bytes::Bytes;
use h2::client::{Builder, SendRequest};
use tokio::{
    net::TcpStream,
    sync::Mutex,
    time::{Instant, timeout},
};

use crate::{
    Response,
    limits::{CONNECT_TIMEOUT, POOL_TIMEOUT, RESPONSE_BYTES_MAX, STREAMS_AT_FIRST, WINDOW_BYTES},
};

pub type Failure = Box<dyn Error + Send + Sync>;

#[derive(Debug)]
pub struct Line {
    authority: Authority,
    /// With when it was last used.
    connection: Mutex<Option<(SendRequest<Bytes>, Instant)>>,
}

impl Line {
    /// `url` is `http://host:port`, with no path.
    pub fn new(url: &str) -> Result<Self, Failure> {
        let authority = url.strip_prefix("http://").ok_or("the URL must begin with http://")?;
        Ok(Self { authority: authority.parse()?, connection: Mutex::default() })
    }

    pub fn uri(&self, path: &'static str) -> Uri {
        let uri = Uri::builder().scheme("http").authority(self.authority.clone());
        uri.path_and_query(path).build().expect("our paths are valid")
    }

    pub async fn call(&self, head: Request<()>, body: Bytes) -> Result<Response, Failure> {
        let (response, mut sending) = self.ready().await?.send_request(head, body.is_empty())?;
        if !body.is_empty() {
            // A gateway may have answered from the head alone. Any real failure shows below.
            _ = sending.send_data(body, true);
        }
        let (head, mut chunks) = response.await?.into_parts();
        let mut body = Vec::new();
        while let Some(chunk) = chunks.data().await.transpose()? {
            if body.len() + chunk.len() > RESPONSE_BYTES_MAX {
                return Err("its response is too large".into());
            }
            body.extend_from_slice(&chunk);
            chunks.flow_control().release_capacity(chunk.len())?;
        }
        Ok(Response { status: head.status.as_u16(), body: body.into() })
    }

    async fn ready(&self) -> Result<SendRequest<Bytes>, Failure> {
        let (mut connection, now) = (self.connection.lock().await, Instant::now());
        if let Some((sender, used_at)) = &mut *connection
            && now < std::mem::replace(used_at, now) + POOL_TIMEOUT
            && let Ok(sender) = sender.clone().ready().await
        {
            return Ok(sender);
        }
        *connection = None;
        let sender = Box::pin(timeout(CONNECT_TIMEOUT, self.dial())).await??;
        *connection = Some((sender.clone(), now));
        Ok(sender)
    }

    async fn dial(&self) -> Result<SendRequest<Bytes>, Failure> {
        let port = self.authority.port_u16().unwrap_or(80);
        let stream = TcpStream::connect(format!("{}:{port}", self.authority.host())).await?;
        stream.set_nodelay(true)?;
        let (sender, connection) = Builder::new()
            .enable_push(false)
            .initial_max_send_streams(STREAMS_AT_FIRST)
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .handshake(stream)
            .await?;
        // It ends with the last sender and the last call. Those see how it failed.
        tokio::spawn(connection);
        Ok(sender)
    }
}
