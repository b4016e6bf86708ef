//! Keeps a guardian from filling its disk, which would end the process.
//!
//! Near a margin of free space it keeps nothing for peers that are behind, and below it turns new
//! requests away. All ledgers grow alike, so among equal disks that ends the growth, and reads and
//! collects go on. But a guardian must also store what its peers admit. If that takes most of the
//! margin, it leaves the federation's work until there is room.

use std::{
    convert::Infallible,
    io::{self, Write},
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use commonware_macros::select;
use commonware_runtime::Clock;
use harbormint_disk::SECTOR_BYTES;
use rustix::io::Errno;

use super::dashboard::Headroom;
use crate::limits::{DISK_MARGIN_BYTES, ROOM_PER_INODE_BYTES};
use harbormint_guardian::{Controls, Error, limits::SAMPLE_INTERVAL};

/// How the free space stands to the margin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Space {
    /// Under a quarter of it. The guardian writes no more.
    Spent,
    /// Under half of it. A guardian that has stopped writing does not begin again, and none adds to the reserve's mirror.
    Scarce,
    /// Under the margin.
    Short,
    /// Under twice the margin.
    Tight,
    Ample,
}

impl Space {
    /// A disk whose free space is not known counts as ample.
    pub fn of(headroom: Headroom, margin_mb: Option<u64>) -> Self {
        let Some((free, all)) = headroom.disk_free_bytes.zip(headroom.disk_bytes) else {
            return Self::Ample;
        };
        let margin =
            margin_mb.map_or(DISK_MARGIN_BYTES.min(all / 10), |mb| mb.saturating_mul(1_000_000));
        let levels = [
            ((margin / 4).max(1), Self::Spent),
            (margin / 2, Self::Scarce),
            (margin, Self::Short),
            (margin.saturating_mul(2), Self::Tight),
        ];
        levels.into_iter().find(|(below, _)| free < *below).map_or(Self::Ample, |(_, level)| level)
    }
}

/// What the system says when a disk, or its user's quota, is full.
const NO_ROOM: [Errno; 2] = [Errno::NOSPC, Errno::DQUOT];

/// Measures the room on the disk that holds a data folder.
pub(super) struct Gauge {
    data: PathBuf,
    /// Whether each look makes a trial write, as it does until one finds room.
    is_in_doubt: AtomicBool,
}

impl Gauge {
    pub fn new(data: PathBuf) -> Self {
        Self { data, is_in_doubt: false.into() }
    }

    /// Free bytes are of no use without free inodes.
    pub fn measure(&self) -> Headroom {
        let mut headroom = Headroom::measure(Some(&self.data));
        // Some file systems have no fixed number.
        if let Some(disk) = rustix::fs::statvfs(&self.data).ok().filter(|it| it.f_files > 0) {
            let usable = disk.f_favail.saturating_mul(ROOM_PER_INODE_BYTES);
            headroom.disk_free_bytes = headroom.disk_free_bytes.map(|it| it.min(usable));
        }
        if self.is_in_doubt.load(Relaxed) {
            let error = self.try_writing().err().as_ref().and_then(Errno::from_io_error);
            match error.is_some_and(|it| NO_ROOM.contains(&it)) {
                true => headroom.disk_free_bytes = Some(0),
                false => self.is_in_doubt.store(false, Relaxed),
            }
        }
        headroom
    }

    /// A thin volume, a network file system or a quota shows room that it refuses, perhaps only at
    /// fsync. So the disk's own figure counts again only once it has taken a write.
    pub fn measure_by_trial(&self) -> Headroom {
        self.is_in_doubt.store(true, Relaxed);
        self.measure()
    }

    /// Whether the last trial write has found no room.
    pub fn is_refusing(&self) -> bool {
        self.is_in_doubt.load(Relaxed)
    }

    fn try_writing(&self) -> io::Result<()> {
        let mut file = tempfile::tempfile_in(&self.data)?;
        file.write_all(&[1; SECTOR_BYTES])?;
        file.sync_all()
    }
}

/// Whether a write that found no room can end a guardian in this way.
pub(super) fn could_lack_room(error: &Error) -> bool {
    use harbormint_ordering::Error as Ordering;
    use harbormint_store::Error as Store;
    matches!(
        error,
        Error::Disk(_)
            | Error::Stopped
            | Error::Store(Store::File(_) | Store::Runtime(_))
            | Error::Ordering(
                Ordering::Disk(_) | Ordering::File(_) | Ordering::Engine | Ordering::Stopped
            )
    )
}

/// Whether the system has named that as the cause. Most errors keep only its words.
pub(super) fn says_no_room(error: &Error) -> bool {
    let says = |cause: &Errno| error.to_string().contains(&io::Error::from(*cause).to_string());
    could_lack_room(error) && NO_ROOM.iter().any(says)
}

/// Starts `guardian` once there is room, and ends it with [`Error::NoSpace`] when there is none.
pub(super) async fn guard(
    clock: impl Clock,
    registry: impl commonware_runtime::Metrics,
    controls: Controls,
    space: impl Fn() -> Space,
    guardian: impl Future<Output = Result<Infallible, Error>>,
) -> Result<Infallible, Error> {
    // One that was killed with any more would have run on, and only running deletes its leftovers.
    if space() == Space::Spent {
        let room = async {
            while space() <= Space::Scarce {
                clock.sleep(SAMPLE_INTERVAL).await;
            }
        };
        controls.show_disk_full(&registry, room).await;
    }
    let watch = async {
        while space() > Space::Spent {
            controls.disk.set_tight(space() <= Space::Tight);
            let is_short = space() <= Space::Short;
            match (controls.disk.set_short(is_short), is_short) {
                (false, true) => tracing::error!("the disk is nearly full: turning requests away"),
                (true, false) => tracing::info!("the disk has room again"),
                _ => {}
            }
            clock.sleep(SAMPLE_INTERVAL).await;
        }
    };
    select! {
        () = watch => Err(Error::NoSpace),
        failure = guardian => failure,
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future::pending};

    use commonware_runtime::{Runner, Supervisor, deterministic};
    use futures::join;
    use harbormint_guardian::Phase;

    use super::*;
    use crate::fixtures::DEALT;

    #[test]
    fn a_guardian_that_was_killed_starts_with_as_little_room_as_it_ran_with() {
        deterministic::Runner::timed(10 * SAMPLE_INTERVAL).start(|context| async move {
            let controls = Controls::new(&DEALT.federation);
            let guarded =
                guard(context.child("guard"), context, controls, || Space::Scarce, async {
                    Err(Error::Handover)
                });
            assert!(matches!(guarded.await, Err(Error::Handover)));
        });
    }

    #[test]
    fn a_guardian_waits_for_room_and_then_is_busy_before_it_stops_writing() {
        deterministic::Runner::default().start(|context| async move {
            let controls = Controls::new(&DEALT.federation);
            let (free_mb, has_started) = (Cell::new(0), Cell::new(false));
            let space = || {
                let (disk_free_bytes, disk_bytes) =
                    (Some(free_mb.get() * 1_000_000), Some(1 << 40));
                Space::of(Headroom { disk_free_bytes, disk_bytes, ..Headroom::default() }, None)
            };
            let (clock, registry) = (context.child("guard"), context.child("harbormint"));
            let guarded = guard(clock, registry, controls.clone(), space, async {
                has_started.set(true);
                pending().await
            });
            let story = async {
                for (mb, runs, is_busy) in [
                    (499, false, false),
                    (500, true, true),
                    (1_000, true, false),
                    (250, true, true),
                ] {
                    free_mb.set(mb);
                    context.sleep(2 * SAMPLE_INTERVAL).await;
                    assert_eq!(has_started.get(), runs);
                    assert_eq!(controls.monitor().status().phase == Phase::DiskFull, !runs);
                    assert_eq!(controls.disk.is_short(), is_busy);
                }
                free_mb.set(249);
            };
            let ended = async { (guarded.await, free_mb.get()) };
            assert!(matches!(join!(ended, story).0, (Err(Error::NoSpace), 249)));
        });
    }
}
