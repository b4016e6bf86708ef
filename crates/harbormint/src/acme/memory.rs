//! What one try at a certificate leaves for the next, also if the process is started again between them.

use std::{
    fs,
    path::PathBuf,
    sync::{Mutex, MutexGuard, PoisonError},
    time::{Duration, SystemTime},
};

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::files;

/// Let's Encrypt's longest limits are by the week.
pub const RETRY_AFTER_MAX: Duration = Duration::from_hours(7 * 24);

pub struct Memory {
    path: PathBuf,
    saved: Mutex<Saved>,
}

#[derive(Default, Serialize, Deserialize)]
struct Saved {
    /// The authority's directory, and the domain. The rest holds only for these.
    subject: (String, String),
    /// The URL of an order for which the authority may have issued a certificate. It issues few.
    order: Option<String>,
    /// Until when it has asked not to be called.
    retry_at: Option<SystemTime>,
}

impl Memory {
    /// A file that is lost or damaged costs one call too many, or one order.
    pub fn open(path: PathBuf, directory: &str, domain: &str) -> Self {
        let subject = (directory.into(), domain.into());
        let saved = fs::read(&path).ok().and_then(|it| serde_json::from_slice::<Saved>(&it).ok());
        let saved = saved.filter(|it| it.subject == subject);
        Self { path, saved: saved.unwrap_or(Saved { subject, ..Saved::default() }).into() }
    }

    pub fn order(&self) -> Option<String> {
        self.lock().order.clone()
    }

    /// With `None`, the next try places a new order.
    pub fn set_order(&self, url: Option<String>) {
        self.change(|it| it.order = url);
    }

    /// What is left of the pause that the authority has asked for. A longer one than it can ask
    /// for was noted by a clock that was ahead.
    pub fn pause(&self) -> Duration {
        let left =
            self.lock().retry_at.and_then(|it| it.duration_since(Timestamp::now().into()).ok());
        left.filter(|it| *it <= RETRY_AFTER_MAX).unwrap_or_default()
    }

    pub fn set_pause(&self, pause: Duration) {
        self.change(|it| it.retry_at = Some(SystemTime::from(Timestamp::now()) + pause));
    }

    fn change(&self, change: impl FnOnce(&mut Saved)) {
        let mut saved = self.lock();
        change(&mut saved);
        let text = serde_json::to_vec(&*saved).map_err(Into::into);
        if let Err(error) = text.and_then(|it| files::replace_for_folder(&self.path, &it, 0o600)) {
            tracing::warn!("{error:#}");
        }
    }

    fn lock(&self) -> MutexGuard<'_, Saved> {
        self.saved.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
