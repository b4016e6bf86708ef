//! The file of prepared jobs. Millions of them do not fit in memory, so they are streamed.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, BufWriter, Write},
    path::Path,
    sync::mpsc,
    thread,
};

use borsh::BorshDeserialize;
use harbormint_protocol::encode;
use rayon::prelude::*;

use super::{Job, Workshop};
use crate::bench::{
    limits::{JOBS_PREPARED_AT_ONCE, JOBS_READ_AHEAD},
    progress::Progress,
};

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
pub fn read(path: &Path) -> io::Result<mpsc::Receiver<io::Result<Job>>> {
    let mut file = BufReader::with_capacity(1 << 20, File::open(path)?);
    let (sender, jobs) = mpsc::sync_channel(JOBS_READ_AHEAD);
    thread::Builder::new().name("tape".into()).spawn(move || {
        while !file.fill_buf().is_ok_and(<[u8]>::is_empty) {
            let job = Job::deserialize_reader(&mut file);
            let failed = job.is_err();
            if sender.send(job).is_err() || failed {
                break;
            }
        }
    })?;
    Ok(jobs)
}
