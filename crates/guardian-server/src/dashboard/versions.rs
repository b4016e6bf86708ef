//! Which program each guardian runs, by its own word.
//!
//! They are asked over HTTP, which also works between versions that refuse each other's connections.
//! And they are asked only while somebody looks, so that an idle mint stays silent.

use std::sync::Arc;

use commonware_utils::sync::Mutex;
use futures::future::join_all;
use harbormint_protocol::{Federation, GuardianId};
use harbormint_transport::{http::tls, read_body};
use tokio::time::{Instant, timeout};

use crate::limits::{VERSION_BYTES_MAX, VERSIONS_AGE_MAX, VERSIONS_WAIT_MAX};

/// Where a guardian says its version.
pub(crate) const VERSION_PATH: &str = "/version";

/// What is known of a program that lacks that page.
const EARLIER_RELEASE: &str = "0.4 or earlier";

pub(super) struct Versions {
    federation: Arc<Federation>,
    asked_at: Mutex<Option<Instant>>,
    /// What each guardian last said.
    known: Arc<Mutex<Vec<Option<String>>>>,
}

impl Versions {
    pub fn new(federation: Arc<Federation>) -> Self {
        let known = Arc::new(Mutex::new(vec![None; federation.n()]));
        Self { federation, asked_at: Mutex::default(), known }
    }

    /// In the roster's order. A slow answer is kept for the next look.
    pub async fn get(&self) -> Vec<Option<String>> {
        if self.begin_round() {
            let ask = |id: GuardianId| {
                let (federation, known) = (self.federation.clone(), self.known.clone());
                tokio::spawn(async move {
                    if let Some(version) = ask_version(&federation, id, VERSION_PATH).await {
                        known.lock()[id.index()] = Some(version);
                    }
                })
            };
            _ = timeout(VERSIONS_WAIT_MAX, join_all(self.federation.guardian_ids().map(ask))).await;
        }
        self.known.lock().clone()
    }

    fn begin_round(&self) -> bool {
        let mut asked_at = self.asked_at.lock();
        let is_due = asked_at.is_none_or(|at| at.elapsed() >= VERSIONS_AGE_MAX);
        if is_due {
            *asked_at = Some(Instant::now());
        }
        is_due
    }
}

/// What a guardian says that it runs, if it answers.
pub(crate) async fn ask_version(
    federation: &Federation,
    id: GuardianId,
    path: &str,
) -> Option<String> {
    federation.reach(id, |it| async { ask(it.url, path).await.ok_or(()) }).await.ok()
}

async fn ask(url: String, path: &str) -> Option<String> {
    let http = tls::client_for([&*url]).timeout(VERSIONS_AGE_MAX).build().ok()?;
    let page = format!("{}{path}", url.trim_end_matches('/'));
    let mut response = http.get(page).send().await.ok()?;
    match response.status().as_u16() {
        200 => {
            let text = read_body(&mut response, VERSION_BYTES_MAX).await.ok()??;
            Some(text.trim_ascii().escape_ascii().to_string())
        }
        404 => Some(EARLIER_RELEASE.into()),
        _ => None,
    }
}
