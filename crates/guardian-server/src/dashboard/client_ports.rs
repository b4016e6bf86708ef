//! Whether guardians can be called where gateways and wallets call them.
//!
//! A guardian whose client port is closed still votes, so nothing else shows it. But it attests no
//! deposit and signs no note for anybody. Ports are tried only while somebody looks.

use std::collections::BTreeMap;

use commonware_utils::sync::Mutex;
use tokio::{
    net::TcpStream,
    time::{Instant, timeout},
};

use crate::limits::{CLIENT_PORT_TIMEOUT, VERSIONS_AGE_MAX};

/// When each address last took a connection. A failure is never remembered, so that a guardian
/// which has just started is not blamed.
#[derive(Default)]
pub(super) struct ClientPorts(Mutex<BTreeMap<String, Instant>>);

impl ClientPorts {
    pub async fn is_open(&self, address: &str) -> bool {
        if self.0.lock().get(address).is_some_and(|at| at.elapsed() < VERSIONS_AGE_MAX) {
            return true;
        }
        let call = timeout(CLIENT_PORT_TIMEOUT, TcpStream::connect(address)).await;
        let is_open = matches!(call, Ok(Ok(_)));
        if is_open {
            self.0.lock().insert(address.into(), Instant::now());
        }
        is_open
    }
}
