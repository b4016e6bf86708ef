//! The log, on standard error. Nobody waits for a reader of it that has stalled.

use std::{
    io::{self, Write},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{self, SyncSender},
    },
    thread,
    time::Duration,
};

/// Lines that may wait for the reader. Further ones are lost.
const LINES_MAX: usize = 4096;

/// A line is normally written before its caller goes on, so that a kill loses none.
const PATIENCE: Duration = Duration::from_millis(100);

/// Takes one whole line in each write, and never fails.
#[derive(Clone)]
pub struct Log {
    /// Each line comes with a sender, which is dropped once the line is written.
    lines: SyncSender<(Vec<u8>, mpsc::Sender<()>)>,
    /// From when a caller has lost patience, until all lines are written.
    is_stalled: Arc<AtomicBool>,
}

impl Log {
    pub fn to(mut output: impl Write + Send + 'static) -> Self {
        let (lines, waiting) = mpsc::sync_channel(LINES_MAX);
        let log = Self { lines, is_stalled: Arc::default() };
        let is_stalled = log.is_stalled.clone();
        thread::spawn(move || {
            for first in &waiting {
                for (line, _written) in [first].into_iter().chain(waiting.try_iter()) {
                    _ = output.write_all(&line);
                }
                is_stalled.store(false, Relaxed);
            }
        });
        log
    }
}

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (written, wait) = mpsc::channel();
        if self.lines.try_send((line.into(), written)).is_ok()
            && !self.is_stalled.load(Relaxed)
            && wait.recv_timeout(PATIENCE) == Err(mpsc::RecvTimeoutError::Timeout)
        {
            self.is_stalled.store(true, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn a_reader_that_stalls_holds_up_nobody_and_later_gets_the_first_lines() {
        let (mut reader, writer) = io::pipe().unwrap();
        let (mut log, line) = (Log::to(writer), [b'x'; 1000]);
        (0..3 * LINES_MAX).for_each(|_| log.write_all(&line).unwrap());
        drop(log);
        let lines = reader.read_to_end(&mut Vec::new()).unwrap() / line.len();
        assert!((LINES_MAX..3 * LINES_MAX).contains(&lines), "{lines}");
    }
}
