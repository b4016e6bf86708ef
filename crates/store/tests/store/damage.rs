//! Files that rot on a real disk.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use commonware_runtime::{Clock, Runner as _, Spawner, Supervisor, deterministic, tokio};
use commonware_utils::{NZU64, probability};
use harbormint_store::{Error, Files, Manifest, PARTITION, SegmentRef};

use crate::pipe::Pair;
use crate::{assert_holds, build, key, open, value};

/// The runtime's own header, before the file's bytes.
const HEADER_BYTES: u64 = 4096;

fn runner(disk: &Path) -> tokio::Runner {
    tokio::Runner::new(tokio::Config::new().with_storage_directory(disk))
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
    deterministic::Runner::default().start(|context| async move {
        let files = Files::open(context.child("files")).await.unwrap();
        let file = build(&files, 0..30_000).await;
        let scrub = files.clone().scrub(NZU64!(1_000_000));
        context.child("scrub").spawn(|_| scrub);
        context.sleep(Duration::from_secs(30)).await;
        assert!(files.damaged().borrow().is_empty());

        context.storage_fault_config().write().read_rate = Some(probability!(1.0));
        context.sleep(Duration::from_secs(30)).await;
        assert_eq!(*files.damaged().borrow(), [file]);
    });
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
