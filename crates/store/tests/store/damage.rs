//! Files that rot on a real disk.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use commonware_runtime::{Clock, Runner as _, Spawner, Supervisor, deterministic};
use commonware_utils::{NZU64, probability};
use futures::FutureExt;
use futures::future::{Either, select};
use harbormint_disk::{Quarantine, Size};
use harbormint_runtime as runtime;
use harbormint_store::limits::OPEN_FILES_MAX;
use harbormint_store::{Error, Files, Manifest, PARTITION, SegmentRef};

use crate::pipe::Pair;
use crate::{assert_holds, build, key, open, value};

/// The runtime's own header, before the file's bytes.
const HEADER_BYTES: u64 = 4096;

fn runner(disk: &Path) -> runtime::Runner {
    runtime::Runner::new(runtime::Config::new().with_storage_directory(disk))
}

fn path(disk: &Path, partition: &str, file: &SegmentRef) -> PathBuf {
    disk.join(partition).join(hex::encode(file.hash))
}

fn flip_bit(path: &Path, offset: u64) {
    let file = OpenOptions::new().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 4], offset).unwrap();
}

fn quarantined(disk: &Path) -> Vec<Vec<u8>> {
    let copies = fs::read_dir(disk.join("damaged-segments")).into_iter().flatten();
    copies.map(|copy| fs::read(copy.unwrap().path()).unwrap()).collect()
}

#[test]
fn opening_lists_exactly_the_files_that_are_missing_or_damaged() {
    let disk = tempfile::tempdir().unwrap();
    let mut refs = runner(disk.path()).start(|context| async move {
        let files = Files::open(context).await.unwrap();
        futures::future::join_all((0..9).map(|i| build(&files, i * 2000..(i + 1) * 2000))).await
    });
    let path = |i: usize| path(disk.path(), PARTITION, &refs[i]);
    let resize =
        |i, len| OpenOptions::new().write(true).open(path(i)).unwrap().set_len(len).unwrap();
    fs::remove_file(path(1)).unwrap();
    flip_bit(&path(2), 0);
    flip_bit(&path(3), HEADER_BYTES + 1);
    flip_bit(&path(4), HEADER_BYTES + refs[4].len - 1);
    resize(5, HEADER_BYTES + 16384);
    resize(6, HEADER_BYTES + refs[6].len + 1);
    fs::copy(path(0), path(7)).unwrap();
    flip_bit(&path(8), HEADER_BYTES + 16383);

    let manifest = Manifest { segments: refs[..8].to_vec(), tail: Some(refs[8]) };
    let result = runner(disk.path()).start(|context| async move {
        let files = Files::open(context.child("files")).await.unwrap();
        open(&context, &files, &manifest).await.map(drop)
    });
    let Err(Error::Damaged(mut damaged)) = result else { panic!("{result:?}") };
    damaged.sort();
    refs[1..].sort();
    assert_eq!(damaged, refs[1..]);
}

#[test]
fn a_damaged_page_is_never_answered_from_and_its_repair_spares_hard_links() {
    let disk = tempfile::tempdir().unwrap();
    let disk = disk.path();
    runner(disk).start(|context| async move {
        let pair = Pair::start(&context).await;
        let file = build(&pair.donated, 0..30_000).await;
        build(&pair.files, 0..30_000).await;
        let manifest = Manifest { segments: vec![file], tail: None };
        let store = open(&context, &pair.files, &manifest).await.unwrap();

        let (own, link) = (path(disk, PARTITION, &file), disk.join("link"));
        flip_bit(&own, HEADER_BYTES + 9);
        fs::hard_link(&own, &link).unwrap();
        let rotten = fs::read(&link).unwrap();

        let lowest = (0..30_000).map(key).min().unwrap();
        let highest = (0..30_000).max_by_key(|&n| key(n)).unwrap();
        assert!(
            matches!(store.lookup(&[lowest]).await, Err(Error::Damaged(list)) if list == [file])
        );
        assert_eq!(store.lookup(&[key(highest)]).await.unwrap(), [Some(value(highest).into())]);
        assert_eq!(*pair.files.damaged().borrow(), [file]);

        pair.fetcher.fetch(&[file]).await.unwrap();
        assert_eq!(*pair.chunks_given.lock(), 1);
        assert!(pair.files.damaged().borrow().is_empty());
        assert!(store.lookup(&[lowest]).await.unwrap()[0].is_some());
        assert_holds(&store, 30_000).await;
        assert!(fs::read(&link).unwrap() == rotten);
    });
}

#[test]
fn a_watcher_of_damage_wakes_when_the_list_changes_and_only_then() {
    let disk = tempfile::tempdir().unwrap();
    let disk = disk.path();
    runner(disk).start(|context| async move {
        let files = Files::open(context.child("files")).await.unwrap();
        let mut watcher = files.damaged();
        let mut news = || {
            let list = watcher.borrow_and_update();
            list.has_changed().then(|| list.clone())
        };
        let file = build(&files, 0..10).await;
        let manifest = Manifest { segments: vec![file], tail: None };
        let store = open(&context, &files, &manifest).await.unwrap();
        assert_eq!(news(), None);

        flip_bit(&path(disk, PARTITION, &file), HEADER_BYTES + 9);
        for expected in [Some(vec![file]), None] {
            assert!(store.lookup(&[key(0)]).await.is_err());
            assert_eq!(news(), expected);
        }
        build(&files, 0..10).await;
        assert_eq!(news(), Some(Vec::new()));
    });
}

/// So it is when the disk has rotted under a good copy in the page cache.
#[test]
fn a_damaged_file_that_reads_well_again_is_still_written_anew() {
    let disk = tempfile::tempdir().unwrap();
    let disk = disk.path();
    runner(disk).start(|context| async move {
        let pair = Pair::start(&context).await;
        let file = build(&pair.files, 0..100).await;
        let manifest = Manifest { segments: vec![file], tail: None };
        let store = open(&context, &pair.files, &manifest).await.unwrap();

        let own = path(disk, PARTITION, &file);
        let inode = || fs::metadata(&own).unwrap().ino();
        let before = inode();
        flip_bit(&own, HEADER_BYTES + 9);
        assert!(store.lookup(&[key(0)]).await.is_err());
        flip_bit(&own, HEADER_BYTES + 9);

        pair.fetcher.fetch(&[file]).await.unwrap();
        assert_ne!(inode(), before);
        assert_holds(&store, 100).await;
    });
}

#[test]
fn a_donor_finds_its_own_damage_and_does_not_pass_it_on() {
    let disk = tempfile::tempdir().unwrap();
    let disk = disk.path();
    runner(disk).start(|context| async move {
        let pair = Pair::start(&context).await;
        let file = build(&pair.donated, 0..100).await;
        flip_bit(&path(disk, "donated", &file), HEADER_BYTES + 9);
        let fetch = pair.fetcher.fetch(&[file]);
        context.child("fetch").spawn(|_| fetch);
        pair.donated.damaged().wait_for(|list| *list == [file]).await.unwrap();
        assert_eq!(*pair.chunks_given.lock(), 0);
    });
}

#[test]
fn the_scrub_finds_what_nobody_reads() {
    let disk = tempfile::tempdir().unwrap();
    let disk = disk.path();
    runner(disk).start(|context| async move {
        let files = Files::open(context.child("files")).await.unwrap();
        let (sound, rotten) = (build(&files, 0..100).await, build(&files, 0..30_000).await);
        flip_bit(&path(disk, PARTITION, &rotten), HEADER_BYTES + rotten.len - 1);
        let scrub = files.clone().scrub(NZU64!(100_000_000));
        context.child("scrub").spawn(|_| scrub);
        let mut damaged = files.damaged();
        let found = damaged.wait_for(|list| !list.is_empty());
        let found = ::tokio::time::timeout(Duration::from_secs(120), found).await;
        assert_eq!(*found.unwrap().unwrap(), [rotten]);
        assert!(files.holds(&sound.hash) && !files.holds(&rotten.hash));
    });
}

#[test]
fn a_read_that_the_system_refuses_is_a_failure_and_no_damage() {
    deterministic::Runner::default().start(|context| async move {
        let files = Files::open(context.child("files")).await.unwrap();
        let file = build(&files, 0..30_000).await;
        let manifest = Manifest { segments: vec![file], tail: None };
        let store = open(&context, &files, &manifest).await.unwrap();
        let scrub = files.clone().scrub(NZU64!(1_000_000));
        context.child("scrub").spawn(|_| scrub);
        context.sleep(Duration::from_secs(30)).await;
        assert!(files.damaged().borrow().is_empty() && files.failure().now_or_never().is_none());

        context.storage_fault_config().write().read_rate = Some(probability!(1.0));
        context.sleep(Duration::from_secs(30)).await;
        assert!(matches!(files.failure().now_or_never(), Some(Error::File(_))));
        assert!(matches!(store.lookup(&[key(1)]).await, Err(Error::File(_))));
        assert!(matches!(open(&context, &files, &manifest).await, Err(Error::File(_))));
        assert!(files.damaged().borrow().is_empty());

        context.storage_fault_config().write().read_rate = None;
        assert_holds(&store, 30_000).await;
    });
}

#[test]
fn only_a_file_that_was_once_whole_is_moved_aside_for_its_repair() {
    for was_whole in [true, false] {
        let disk = tempfile::tempdir().unwrap();
        let disk = disk.path();
        let file = runner(disk).start(|context| async move {
            build(&Files::open(context).await.unwrap(), 0..100).await
        });
        let own = path(disk, PARTITION, &file);
        flip_bit(&own, HEADER_BYTES + 9);
        let rotten = fs::read(&own).unwrap();

        runner(disk).start(|context| async move {
            let pair = Pair::start(&context).await;
            build(&pair.donated, 0..100).await;
            if was_whole {
                pair.files.expect_whole(&Manifest { segments: vec![file], tail: None });
            }
            pair.fetcher.fetch(&[file]).await.unwrap();
        });
        assert!(quarantined(disk) == Vec::from_iter(was_whole.then_some(rotten)));
    }
}

#[test]
fn more_files_can_be_repaired_than_the_quarantine_holds() {
    let disk = tempfile::tempdir().unwrap();
    let disk = disk.path();
    runner(disk).start(|context| async move {
        let small = Quarantine::default().with_bound(Size { files: 4, bytes: u64::MAX });
        let files = Files::open_with(context.child("files"), small).await.unwrap();
        let pair = Pair::start_with(&context, files).await;
        for number in 0..8 {
            let file = build(&pair.donated, number..number + 1).await;
            build(&pair.files, number..number + 1).await;
            flip_bit(&path(disk, PARTITION, &file), HEADER_BYTES + 9);
            let manifest = Manifest { segments: Vec::new(), tail: Some(file) };
            assert!(!pair.files.has_tail(&manifest).await.unwrap());
            pair.fetcher.fetch(&[file]).await.unwrap();
        }
    });
}

/// A cheat gives the hashes of a file, and then none of its chunks.
#[test]
fn fetches_that_are_cut_short_do_not_fill_the_quarantine() {
    let disk = tempfile::tempdir().unwrap();
    let disk = disk.path();
    runner(disk).start(|context| async move {
        let pair = Pair::start(&context).await;
        let file = build(&pair.donated, 0..30_000).await;
        flip_bit(&path(disk, "donated", &file), HEADER_BYTES + 9);
        for _ in 0..3 {
            let mut fetch = pair.fetcher.fetch(&[file]);
            let mut progress = fetch.progress();
            let some = pin!(progress.wait_for(|progress| progress.done_bytes > 0));
            assert!(matches!(select(&mut fetch, some).await, Either::Right(_)));
        }
        assert!(path(disk, PARTITION, &file).exists() && quarantined(disk).is_empty());
    });
}

#[test]
fn files_that_no_manifest_accounts_for_can_be_moved_aside_instead_of_swept() {
    let disk = tempfile::tempdir().unwrap();
    let disk = disk.path();
    let [named, rewritten, stray] = runner(disk).start(|context| async move {
        let files = Files::open(context).await.unwrap();
        [build(&files, 0..10).await, build(&files, 0..20).await, build(&files, 0..30).await]
    });
    let bytes = fs::read(path(disk, PARTITION, &stray)).unwrap();
    runner(disk).start(|context| async move {
        let files = Files::open(context).await.unwrap();
        files.expect_whole(&Manifest { segments: vec![named], tail: None });
        build(&files, 0..20).await;
        files.set_aside_strays().await.unwrap();
    });
    let exists = [named, rewritten, stray].map(|file| path(disk, PARTITION, &file).exists());
    assert!(exists == [true, true, false] && quarantined(disk) == [bytes]);
}

#[test]
fn a_damaged_file_that_is_no_longer_needed_is_not_repaired_for_ever() {
    let disk = tempfile::tempdir().unwrap();
    let disk = disk.path();
    runner(disk).start(|context| async move {
        let pair = Pair::start(&context).await;
        let (old, new) = (build(&pair.files, 0..10).await, build(&pair.files, 0..20).await);
        let manifest = |file| Manifest { segments: vec![file], tail: None };
        let store = open(&context, &pair.files, &manifest(old)).await.unwrap();
        flip_bit(&path(disk, PARTITION, &old), HEADER_BYTES + 9);
        assert!(store.lookup(&[key(1)]).await.is_err());
        drop(store);

        // No peer has the file, so this never ends by itself.
        let repair = pair.fetcher.fetch(&pair.files.damaged().borrow().clone());
        pair.files.retain(&[manifest(new)]).await.unwrap();
        assert_eq!(*pair.files.damaged().borrow(), []);
        drop(repair);
        pair.files.retain(&[manifest(new)]).await.unwrap();
        assert!(!path(disk, PARTITION, &old).exists());
    });
}

#[test]
fn a_file_that_was_cut_short_keeps_its_whole_chunks() {
    let disk = tempfile::tempdir().unwrap();
    let file = runner(disk.path()).start(|context| async move {
        build(&Files::open(context).await.unwrap(), 0..30_000).await
    });
    let chunk = harbormint_store::limits::CHUNK_BYTES as u64;
    let own = OpenOptions::new().write(true).open(path(disk.path(), PARTITION, &file)).unwrap();
    own.set_len(HEADER_BYTES + 2 * chunk + 100).unwrap();

    runner(disk.path()).start(|context| async move {
        let pair = Pair::start(&context).await;
        build(&pair.donated, 0..30_000).await;
        pair.fetcher.fetch(&[file]).await.unwrap();
        assert_eq!(*pair.chunks_given.lock() as u64, file.len.div_ceil(chunk) - 2);
    });
}

#[test]
fn two_files_that_match_no_hash_give_each_other_their_sound_chunks() {
    let disk = tempfile::tempdir().unwrap();
    let disk = disk.path();
    let file = runner(disk).start(|context| async move {
        let pair = Pair::start(&context).await;
        build(&pair.donated, 0..30_000).await;
        build(&pair.files, 0..30_000).await
    });
    flip_bit(&path(disk, PARTITION, &file), HEADER_BYTES + 9);
    // This one has lost its chunk hashes as well.
    flip_bit(&path(disk, PARTITION, &file), HEADER_BYTES + file.len);
    flip_bit(&path(disk, "donated", &file), HEADER_BYTES + file.len - 1);
    runner(disk).start(|context| async move {
        let pair = Pair::start(&context).await;
        let fetch = ::tokio::time::timeout(Duration::from_secs(60), pair.fetcher.fetch(&[file]));
        fetch.await.unwrap().unwrap();
        assert_eq!(*pair.chunks_given.lock(), 1);
    });
}

/// The kill came just after the file was moved aside, and no peer has its good chunks.
#[test]
fn a_repair_that_was_cut_short_takes_the_good_chunks_from_the_quarantine() {
    let disk = tempfile::tempdir().unwrap();
    let disk = disk.path();
    let file = runner(disk).start(|context| async move {
        let pair = Pair::start(&context).await;
        build(&pair.donated, 0..30_000).await;
        build(&pair.files, 0..30_000).await
    });
    flip_bit(&path(disk, PARTITION, &file), HEADER_BYTES + 9);
    runner(disk).start(|context| async move {
        let quarantine = Quarantine::default();
        quarantine.take(&context, harbormint_disk::Partition::SEGMENTS, &file.hash).await.unwrap();
        let pair = Pair::start(&context).await;
        pair.fetcher.fetch(&[file]).await.unwrap();
        assert_eq!(*pair.chunks_given.lock(), 1);
    });
}

#[test]
fn a_file_that_is_deleted_in_use_is_missed_and_written_again_with_no_peers_help() {
    let disk = tempfile::tempdir().unwrap();
    let disk = disk.path();
    runner(disk).start(|context| async move {
        let pair = Pair::start(&context).await;
        let file = build(&pair.files, 0..30_000).await;
        let own = path(disk, PARTITION, &file);
        let sound = fs::read(&own).unwrap();
        fs::remove_file(&own).unwrap();
        let scrub = pair.files.clone().scrub(NZU64!(100_000_000));
        context.child("scrub").spawn(|_| scrub);
        let mut damaged = pair.files.damaged();
        let found = damaged.wait_for(|list| *list == [file]);
        drop(::tokio::time::timeout(Duration::from_secs(60), found).await.unwrap());
        pair.fetcher.fetch(&[file]).await.unwrap();
        assert!(fs::read(&own).unwrap() == sound);
    });
}

#[test]
fn few_files_stay_open_and_one_that_goes_while_it_is_closed_is_fetched_again() {
    let disk = tempfile::tempdir().unwrap();
    let disk = disk.path();
    runner(disk).start(|context| async move {
        let pair = Pair::start(&context).await;
        let count = 3 * OPEN_FILES_MAX as u32;
        let mut segments = Vec::new();
        for number in 0..count {
            segments.push(build(&pair.files, number..number + 1).await);
        }
        let manifest = Manifest { segments: segments.clone(), tail: None };
        let store = open(&context, &pair.files, &manifest).await.unwrap();
        futures::future::join_all((0..16).map(|_| assert_holds(&store, count))).await;
        let descriptors = fs::read_dir("/proc/self/fd").unwrap().flatten();
        let paths = descriptors.flat_map(|descriptor| fs::read_link(descriptor.path()));
        let open = paths.filter(|path| path.starts_with(disk.join(PARTITION))).count();
        assert!(open <= 2 * OPEN_FILES_MAX, "{open} are open");

        // This closes the last two files.
        for number in 0..count - 2 {
            store.lookup(&[key(number)]).await.unwrap();
        }
        fs::remove_file(path(disk, PARTITION, &segments[count as usize - 1])).unwrap();
        let cut = OpenOptions::new().write(true).open(path(
            disk,
            PARTITION,
            &segments[count as usize - 2],
        ));
        cut.unwrap().set_len(HEADER_BYTES + 1).unwrap();
        for number in [count - 1, count - 2] {
            assert!(matches!(store.lookup(&[key(number)]).await, Err(Error::Damaged(_))));
            let file = build(&pair.donated, number..number + 1).await;
            pair.fetcher.fetch(&[file]).await.unwrap();
        }
        assert_holds(&store, count).await;
    });
}
