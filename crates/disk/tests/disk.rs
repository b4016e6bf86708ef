//! The folder's rules, on a simulated disk that loses power and on a real one that rots.

#![cfg(test)]

use std::fs;

use commonware_runtime::{
    Blob, Runner as _, Storage, WriteOptions,
    deterministic::{Config, Context, FaultConfig, PartialWriteMode, Runner, WriteConfig},
};
use commonware_utils::probability;
use harbormint_disk::{Error, Folder, Partition, Quarantine, Register, Size, whole};
use harbormint_runtime as runtime;

const LOG: Partition = Partition::LOG;
const VOTES: Partition = Partition::VOTES;
const COPIES: Partition = Partition { name: "damaged-ordering-log", ..LOG };
const A: &[u8] = &[0xa; 8];
const B: &[u8] = &[0xb; 8];

async fn put(disk: &impl Storage, name: &[u8], bytes: &[u8]) {
    put_in(disk, LOG, name, bytes).await;
}

async fn put_in(disk: &impl Storage, partition: Partition<'_>, name: &[u8], bytes: &[u8]) {
    let (blob, _) = partition.open(disk, name).await.unwrap();
    blob.write_at(0, bytes.to_vec(), WriteOptions::SYNC).await.unwrap();
}

async fn contents(disk: &impl Storage, partition: Partition<'_>) -> Vec<Vec<u8>> {
    let mut all = Vec::new();
    for name in partition.names(disk).await.unwrap() {
        let (blob, len) = partition.open(disk, &name).await.unwrap();
        all.push(partition.read(&name, &blob, 0, len as usize).await.unwrap().to_vec());
    }
    all
}

/// Runs `work` on a disk on which any call may fail, cuts the power, and runs `after`. Returns
/// whether `work` was cut short.
fn cut_short(
    seed: u64,
    before: impl AsyncFnOnce(&Context),
    work: impl AsyncFnOnce(&Context) -> Result<(), Error>,
    after: impl AsyncFnOnce(&Context, bool),
) -> bool {
    let rate = probability!(0.1);
    let mode = PartialWriteMode::Subset;
    let write = WriteConfig { failure_rate: rate, retention_rate: probability!(0.5), mode };
    let faults = FaultConfig {
        open_rate: Some(rate),
        read_rate: Some(rate),
        write_rate: Some(write),
        sync_rate: Some(rate),
        remove_rate: Some(rate),
        ..Default::default()
    };
    let (is_done, disk) =
        Runner::new(Config::new().with_seed(seed)).start_and_recover(async |disk| {
            before(&disk).await;
            *disk.storage_fault_config().write() = faults;
            work(&disk).await.is_ok()
        });
    Runner::from(disk).start(async |disk| {
        *disk.storage_fault_config().write() = FaultConfig::default();
        after(&disk, is_done).await;
    });
    !is_done
}

#[test]
fn a_move_that_is_cut_short_loses_nothing_and_is_finished_without_a_second_copy() {
    let (quarantine, files) = (Quarantine::default(), [vec![1; 3000], vec![2; 5000]]);
    let run = |seed: &u64| {
        let fill = async |disk: &Context| {
            put(disk, A, &files[0]).await;
            put(disk, B, &files[1]).await;
        };
        let take = async |disk: &Context| quarantine.take_all(disk, LOG).await;
        cut_short(*seed, fill, take, async |disk, _| {
            assert!(contents(disk, LOG).await == files || contents(disk, COPIES).await == files);
            take(disk).await.unwrap();
            assert!(contents(disk, LOG).await.is_empty() && contents(disk, COPIES).await == files);
        })
    };
    assert!((100..200).contains(&(0..200).filter(run).count()));
}

#[test]
fn a_whole_file_that_is_cut_short_is_absent_and_not_damaged() {
    let (quarantine, bytes) = (Quarantine::default(), vec![7; 3000]);
    let run = |seed: &u64| {
        let write = async |disk: &Context| whole::write(disk, LOG, A, &bytes).await;
        cut_short(
            *seed,
            async |_| (),
            write,
            async |disk, is_done| {
                let found = whole::read_all(disk, &quarantine, LOG).await.unwrap();
                assert!(found.iter().all(|(_, it)| *it == bytes) && found.len() >= is_done.into());
                assert_eq!(quarantine.entries(disk).await.unwrap(), []);
            },
        )
    };
    assert!((50..200).contains(&(0..200).filter(run).count()));
}

#[test]
fn a_whole_file_outlives_a_failed_read_and_a_second_write() {
    Runner::default().start(async |disk| {
        let quarantine = Quarantine::default();
        whole::write(&disk, LOG, A, b"first").await.unwrap();
        disk.storage_fault_config().write().read_rate = Some(probability!(1.0));
        let read = whole::read_all(&disk, &quarantine, LOG).await;
        assert!(matches!(read, Err(Error::Unreadable { .. })));

        disk.storage_fault_config().write().read_rate = None;
        whole::write(&disk, LOG, A, b"second").await.unwrap();
        assert_eq!(whole::read_all(&disk, &quarantine, LOG).await.unwrap()[0].1, b"first"[..]);
    });
}

const STATE: Partition = Partition::STATE;
const REGISTER_COPIES: [&[u8]; 2] = [b"value.0", b"value.1"];

async fn register(disk: &impl Storage) -> Result<Register<Vec<u8>>, Error> {
    Register::open(disk, &Quarantine::default(), STATE, "value").await
}

async fn value(disk: &impl Storage) -> Result<Option<Vec<u8>>, Error> {
    Ok(register(disk).await?.get()?.cloned())
}

#[test]
fn a_register_that_is_cut_short_has_the_old_value_or_the_new_and_then_keeps_it_in_both_copies() {
    let run = |seed: &u64| {
        let old = [None, Some(vec![1; 20]), Some(vec![1; 3000])][*seed as usize % 3].clone();
        let new = vec![2; 1000];
        let set = async |disk: &Context, value| register(disk).await?.set(disk, value).await;
        let before = async |disk: &Context| {
            if let Some(old) = old.clone() {
                set(disk, old).await.unwrap();
            }
        };
        let after = async |disk: &Context, is_done: bool| {
            let found = value(disk).await.unwrap();
            assert!(found.as_ref() == Some(&new) || !is_done && found == old);
            if found.is_some() {
                put_in(disk, STATE, REGISTER_COPIES[*seed as usize % 2], b"rot").await;
            }
            assert_eq!(value(disk).await, Ok(found));
        };
        cut_short(*seed, before, async |disk| set(disk, new.clone()).await, after)
    };
    assert!((150..600).contains(&(0..600).filter(run).count()));
}

#[test]
fn a_register_is_repaired_from_either_copy_and_reports_the_loss_of_both_until_it_is_set() {
    Runner::default().start(async |disk| {
        assert_eq!(value(&disk).await, Ok(None));
        assert!(contents(&disk, STATE).await.is_empty());
        register(&disk).await.unwrap().set(&disk, vec![7]).await.unwrap();
        for name in REGISTER_COPIES {
            put_in(&disk, STATE, name, b"rot").await;
            assert_eq!(value(&disk).await, Ok(Some(vec![7])));
        }
        assert_eq!(Quarantine::default().entries(&disk).await.unwrap().len(), 2);
        for name in REGISTER_COPIES {
            STATE.remove(&disk, name).await.unwrap();
            assert_eq!(value(&disk).await, Ok(Some(vec![7])));
        }

        for name in REGISTER_COPIES {
            put_in(&disk, STATE, name, b"rot").await;
        }
        for _ in 0..2 {
            assert!(matches!(value(&disk).await, Err(Error::Damaged { .. })));
        }
        register(&disk).await.unwrap().set(&disk, vec![8]).await.unwrap();
        assert_eq!(value(&disk).await, Ok(Some(vec![8])));
    });
}

#[test]
fn of_two_sound_copies_the_safer_wins_and_otherwise_the_newer() {
    let is_one: fn(&u8) -> bool = |value| *value == 1;
    let rules = [(is_one, 1), (|_| false, 2)];
    for (name, (is_safer, expected)) in REGISTER_COPIES.iter().flat_map(|it| rules.map(|r| (it, r)))
    {
        Runner::default().start(async |disk| {
            let quarantine = Quarantine::default();
            let open = || Register::open_preferring(&disk, &quarantine, STATE, "value", is_safer);
            open().await.unwrap().set(&disk, 1).await.unwrap();
            let older = contents(&disk, STATE).await.remove(0);
            open().await.unwrap().set(&disk, 2).await.unwrap();
            put_in(&disk, STATE, name, &older).await;
            assert_eq!(open().await.unwrap().get(), Ok(Some(&expected)));
            let copies = contents(&disk, STATE).await;
            assert_eq!(copies[0], copies[1]);
        });
    }
}

#[test]
fn a_full_quarantine_takes_nothing_and_gives_up_only_what_is_replaced() {
    for bound in [Size { files: 4, bytes: 1 << 20 }, Size { files: 100, bytes: 100 }] {
        Runner::default().start(async |disk| {
            let quarantine = Quarantine::default().with_bound(bound);
            for len in [10, 20, 30, 40] {
                put_in(&disk, VOTES, &[len; 8], &vec![0; len.into()]).await;
                quarantine.take(&disk, VOTES, &[len; 8]).await.unwrap();
            }
            put_in(&disk, VOTES, A, b"last").await;
            let held = Size { files: 4, bytes: 100 };
            let full = Error::QuarantineFull { file: VOTES.path(A), held };
            assert_eq!(quarantine.take(&disk, VOTES, A).await, Err(full));
            assert_eq!(contents(&disk, VOTES).await, [b"last"]);

            let entries = quarantine.entries(&disk).await.unwrap();
            quarantine.make_room(&disk, entries[..3].to_vec()).await.unwrap();
            let left = quarantine.entries(&disk).await.unwrap();
            assert_eq!(left, [entries[0].clone(), entries[3].clone()]);
            quarantine.take(&disk, VOTES, A).await.unwrap();
        });
    }
}

#[test]
fn logs_and_other_files_do_not_take_each_others_room() {
    let bounds = [Size { files: 1, bytes: 1 << 20 }, Size { files: 100, bytes: 50 }];
    for (bound, order) in bounds.into_iter().flat_map(|it| [(it, [LOG, VOTES]), (it, [VOTES, LOG])])
    {
        Runner::default().start(async |disk| {
            let quarantine = Quarantine::default().with_bound(bound);
            for partition in order {
                put_in(&disk, partition, A, &[0; 50]).await;
                quarantine.take(&disk, partition, A).await.unwrap();
                put_in(&disk, partition, B, b"last").await;
                let held = Size { files: 1, bytes: 50 };
                let full = Error::QuarantineFull { file: partition.path(B), held };
                assert_eq!(quarantine.take(&disk, partition, B).await, Err(full));
                assert_eq!(contents(&disk, partition).await, [b"last"]);
            }
        });
    }
}

#[test]
fn a_growing_log_is_kept_whole_and_once_and_another_does_not_replace_it() {
    for bound in [Size { files: 2, bytes: 1 << 20 }, Size { files: 100, bytes: 15 }] {
        Runner::default().start(async |disk| {
            let quarantine = Quarantine::default().with_bound(bound);
            for len in [10, 10, 20, 30] {
                keep_log(&disk, &quarantine, [&[1; 10], &vec![2; len]]).await.unwrap();
                assert_eq!(contents(&disk, COPIES).await, [vec![1; 10], vec![2; len]]);
            }
            let another = [&[3; 10][..], &[4; 40]];
            let full = keep_log(&disk, &quarantine, another).await;
            assert!(matches!(full, Err(Error::QuarantineFull { .. })));
            keep_log(&disk, &Quarantine::default(), another).await.unwrap();
            assert_eq!(contents(&disk, COPIES).await.len(), 4);
        });
    }
}

async fn keep_log(disk: &Context, quarantine: &Quarantine, log: [&[u8]; 2]) -> Result<(), Error> {
    put(disk, A, log[0]).await;
    put(disk, B, log[1]).await;
    let ((a, a_len), (b, b_len)) = (LOG.open(disk, A).await?, LOG.open(disk, B).await?);
    quarantine.keep_copies(disk, LOG, &[(A, &a, a_len), (B, &b, b_len)]).await
}

/// Every bit of the runtime's header and of ours, and one of the padding and of the contents.
#[test]
fn no_flipped_bit_passes_for_another_version_or_for_an_unfinished_write() {
    let root = tempfile::tempdir().unwrap();
    let (folder, path) = (Folder::at(root.path()), root.path().join(LOG.path(A)));
    let config = runtime::Config::new().with_storage_directory(root.path());
    runtime::Runner::new(config).start(async |disk| {
        whole::write(&disk, LOG, A, b"contents").await.unwrap();
        let sound = fs::read(&path).unwrap();
        for bit in (0..13 * 8).chain(4096 * 8..4098 * 8).chain([sound.len() * 8 - 1]) {
            let mut rotten = sound.clone();
            rotten[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, &rotten).unwrap();
            folder.check_versions(&disk).await.unwrap();
            assert_eq!(whole::read_all(&disk, &folder.quarantine(), LOG).await.unwrap(), []);

            let copy = fs::read_dir(root.path().join(COPIES.name)).unwrap().next().unwrap();
            assert!(fs::read(copy.unwrap().path()).unwrap() == rotten && !path.exists(), "{bit}");
            disk.remove(COPIES.name, None).await.unwrap();
        }
    });
}

#[test]
fn a_flipped_bit_in_a_header_is_repaired_unless_the_file_is_of_another_version() {
    let root = tempfile::tempdir().unwrap();
    let folder = Folder::at(root.path());
    let config = runtime::Config::new().with_storage_directory(root.path());
    runtime::Runner::new(config).start(async |disk| {
        for (name, version) in [(A, LOG.version), (B, LOG.version ^ 2)] {
            put_in(&disk, Partition { version, ..LOG }, name, b"contents").await;
            let path = root.path().join(LOG.path(name));
            let sound = fs::read(&path).unwrap();
            for bit in (0..13 * 8).chain([4096 * 8 - 1]) {
                let mut rotten = sound.clone();
                rotten[bit / 8] ^= 1 << (bit % 8);
                fs::write(&path, &rotten).unwrap();
                folder.prepare(&disk).await.unwrap();
                let expected = if version == LOG.version { &sound } else { &rotten };
                assert!(fs::read(&path).unwrap() == *expected, "{bit}");
            }
        }
        assert_eq!(folder.quarantine().entries(&disk).await.unwrap().len(), 13 * 8 + 1);
    });
}

#[test]
fn a_file_that_cannot_be_deleted_does_not_pass_for_gone() {
    let root = tempfile::tempdir().unwrap();
    let config = runtime::Config::new().with_storage_directory(root.path());
    runtime::Runner::new(config).start(async |disk| {
        // Not even root can unlink a folder.
        fs::create_dir_all(root.path().join(LOG.path(A))).unwrap();
        assert!(matches!(LOG.remove(&disk, A).await, Err(Error::Failed { .. })));
        assert_eq!(LOG.remove(&disk, B).await, Ok(()));
    });
}

#[test]
fn a_transcript_that_finds_no_room_leaves_no_draft() {
    let root = tempfile::tempdir().unwrap();
    let quarantine = Folder::at(root.path()).quarantine();
    let config = runtime::Config::new().with_storage_directory(root.path());
    runtime::Runner::new(config).start(async |disk| {
        let (aside, copy) = (root.path().join(COPIES.name), [A, &[0; 16]].concat());
        fs::create_dir(&aside).unwrap();
        fs::write(root.path().join(COPIES.path(&copy)), [7; 5000]).unwrap();
        let transcript = root.path().join(COPIES.path(&[&copy[..], b"~"].concat()));
        std::os::unix::fs::symlink("/dev/full", transcript.with_extension("new")).unwrap();
        for opened in [0, 1] {
            assert_eq!(quarantine.open_copies(&disk, LOG, A).await.unwrap().len(), opened);
            assert_eq!(fs::read_dir(&aside).unwrap().count(), 1);
        }
    });
}

#[test]
fn another_version_in_any_partition_is_refused() {
    for &partition in Partition::ALL {
        Runner::default().start(async |disk| {
            let (known, found) = (partition.version, partition.version + 1);
            Partition { version: found, ..partition }.open(&disk, b"a").await.unwrap();
            let refusal = Error::Version { file: partition.path(b"a"), found, known };
            assert_eq!(Folder::default().check_versions(&disk).await, Err(refusal));

            // And under a name that this version would give.
            partition.remove(&disk, b"a").await.unwrap();
            let names = [A, &[0; 32], b"3-double_vote", b"receipt", b"end", b"a.0", b"a"];
            let name = names.into_iter().find(|name| partition.can_hold(name)).unwrap();
            Partition { version: found, ..partition }.open(&disk, name).await.unwrap();
            let refusal = Error::Version { file: partition.path(name), found, known };
            assert_eq!(Folder::default().check_versions(&disk).await, Err(refusal.clone()));
            assert_eq!(Quarantine::default().take_all(&disk, partition).await, Err(refusal));
        });
    }
}

#[test]
fn a_stray_file_is_neither_listed_nor_moved_nor_counted_as_set_aside() {
    let root = tempfile::tempdir().unwrap();
    let folder = Folder::at(root.path());
    let config = runtime::Config::new().with_storage_directory(root.path());
    runtime::Runner::new(config).start(async |disk| {
        let (quarantine, mut strays) = (folder.quarantine(), Vec::new());
        for name in Partition::ALL.iter().map(|partition| partition.name) {
            for place in [name.to_owned(), format!("damaged-{name}")] {
                fs::create_dir(root.path().join(&place)).unwrap();
                for (name, len) in [("01", 0), ("2027", 3), (&"ff".repeat(20), 5000)] {
                    let path = root.path().join(&place).join(name);
                    fs::write(&path, vec![7; len]).unwrap();
                    strays.push((path, len));
                }
            }
        }
        folder.check_versions(&disk).await.unwrap();
        for &partition in Partition::ALL {
            assert_eq!(whole::read_all(&disk, &quarantine, partition).await.unwrap(), []);
            quarantine.take_all(&disk, partition).await.unwrap();
        }
        assert_eq!(quarantine.entries(&disk).await.unwrap(), []);
        assert!(strays.iter().all(|(path, len)| fs::read(path).unwrap() == vec![7; *len]));
    });
}
