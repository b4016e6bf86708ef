//! The file of prepared jobs. Millions of them do not fit in memory, so they are streamed.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, BufWriter, Write},
    iter::{self, Flatten},
    path::Path,
    sync::mpsc,
    thread,
};

use borsh::BorshDeserialize;
use harbormint_protocol::encode;
use rayon::prelude::*;

use super::{Job, Workshop};
use crate::bench::{
    limits::{JOBS_PREPARED_AT_ONCE, JOBS_READ_AHEAD, JOBS_READ_AT_ONCE},
    progress::Progress,
};

/// What [`read`] returns.
pub type Jobs = Flatten<mpsc::IntoIter<Vec<io::Result<Job>>>>;

/// Prepares every job of `workshop` on all cores. The file appears only when it is whole.
pub fn write(path: &Path, workshop: &Workshop) -> io::Result<()> {
    let progress = Progress::new("preparing requests", workshop.plan.arrivals().count() as u64);
    let unfinished = path.with_extension("unfinished");
    let mut file = BufWriter::with_capacity(1 << 20, File::create(&unfinished)?);
    let mut arrivals = (0..).zip(workshop.plan.arrivals());
    loop {
        let due: Vec<_> = arrivals.by_ref().take(JOBS_PREPARED_AT_ONCE).collect();
        if due.is_empty() {
            break;
        }
        let jobs: Vec<_> =
            due.par_iter().map(|&(n, at_s)| encode(&workshop.job(n, at_s))).collect();
        jobs.iter().try_for_each(|job| file.write_all(job))?;
        progress.advance(jobs.len() as u64);
    }
    // Otherwise the kernel would write it out during the run, ahead of the guardians' journals.
    file.into_inner()?.sync_all()?;
    fs::rename(unfinished, path)
}

/// The jobs in order. A thread reads ahead, so that a busy disk does not make them late.
pub fn read(path: &Path) -> io::Result<Jobs> {
    let mut file = BufReader::with_capacity(1 << 20, File::open(path)?);
    let (sender, jobs) = mpsc::sync_channel(JOBS_READ_AHEAD / JOBS_READ_AT_ONCE);
    thread::Builder::new().name("tape".into()).spawn(move || {
        let mut next = || {
            let has_ended = file.fill_buf().is_ok_and(<[u8]>::is_empty);
            (!has_ended).then(|| Job::deserialize_reader(&mut file))
        };
        loop {
            let some: Vec<_> = iter::from_fn(&mut next).take(JOBS_READ_AT_ONCE).collect();
            let is_last = some.is_empty() || some.iter().any(Result::is_err);
            if sender.send(some).is_err() || is_last {
                break;
            }
        }
    })?;
    Ok(jobs.into_iter().flatten())
}
