//! The last minutes by the second, the last day by the minute, and when the disk will be full.

use std::{
    collections::VecDeque,
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::{Headroom, Sample};
use crate::limits::{FORECAST_MINUTES_MIN, MINUTES_MAX, SAMPLES_MAX};

#[derive(Default)]
pub(super) struct History {
    pub seconds: VecDeque<Sample>,
    pub minutes: VecDeque<Minute>,
    /// How many guardians were ready in each second since the last minute.
    ready: Vec<usize>,
    /// Keeps the minutes through a restart. It is on a tmpfs, so an idle guardian writes to no disk.
    file: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Minute {
    /// The Unix time of its end.
    at_s: u64,
    #[serde(flatten)]
    traffic: Sample,
    /// The fewest guardians that were.
    ready: usize,
    disk_free_bytes: Option<u64>,
    memory_used_percent: Option<u64>,
}

const MINUTE_S: usize = 60;
const DAY_S: f64 = 86_400.0;

impl History {
    /// A file that is missing or cannot be used costs only the chart.
    pub fn kept_in(file: Option<PathBuf>) -> Self {
        let minutes = file.as_ref().and_then(|it| serde_json::from_slice(&fs::read(it).ok()?).ok());
        Self { minutes: minutes.unwrap_or_default(), file, ..Self::default() }
    }

    pub fn add(&mut self, at_s: u64, sample: Sample, ready: usize, headroom: Headroom) {
        if self.seconds.len() == SAMPLES_MAX {
            self.seconds.pop_front();
        }
        self.seconds.push_back(sample);
        self.ready.push(ready);
        if self.ready.len() < MINUTE_S {
            return;
        }
        let values = |of: fn(&Sample) -> Option<u64>| {
            self.seconds.iter().rev().take(MINUTE_S).filter_map(of)
        };
        let mean = |of| {
            let count = values(of).count() as u64;
            (count > 0).then(|| values(of).sum::<u64>().div_ceil(count))
        };
        let traffic = Sample {
            decided_per_s: mean(|it| Some(it.decided_per_s)).unwrap_or(0),
            turned_away_per_s: mean(|it| Some(it.turned_away_per_s)).unwrap_or(0),
            order_mean_ms: mean(|it| it.order_mean_ms),
            order_longest_ms: values(|it| it.order_longest_ms).max(),
        };
        let ready = self.ready.drain(..).min().unwrap_or(0);
        let Headroom { disk_free_bytes, memory_used_percent, .. } = headroom;
        let day = at_s.saturating_sub(((MINUTES_MAX - 1) * MINUTE_S) as u64)..at_s;
        self.minutes.retain(|minute| day.contains(&minute.at_s));
        self.minutes.push_back(Minute {
            at_s,
            traffic,
            ready,
            disk_free_bytes,
            memory_used_percent,
        });
        if let Some(Err(error)) = self.file.as_deref().map(|file| self.save(file)) {
            tracing::debug!(%error, "cannot keep the dashboard's history");
        }
    }

    /// At the rate of the last day, if the disk is filling. Files come and go with each epoch, so
    /// this compares the means of two halves, and no single readings.
    pub fn disk_days_left(&self) -> Option<u64> {
        let readings = self.minutes.iter().filter_map(|it| Some([it.at_s, it.disk_free_bytes?]));
        let readings =
            Some(Vec::from_iter(readings)).filter(|it| it.len() >= FORECAST_MINUTES_MIN)?;
        let (early, late) = readings.split_at(readings.len() / 2);
        let mean = |half: &[[u64; 2]], i: usize| {
            half.iter().map(|it| it[i] as f64).sum::<f64>() / half.len() as f64
        };
        let bytes_per_s = (mean(early, 1) - mean(late, 1)) / (mean(late, 0) - mean(early, 0));
        let [_, free] = *readings.last()?;
        (bytes_per_s >= 1.0).then(|| (free as f64 / bytes_per_s / DAY_S) as u64)
    }

    fn save(&self, file: &Path) -> io::Result<()> {
        let mut draft = NamedTempFile::new_in(file.with_file_name(""))?;
        draft.write_all(&serde_json::to_vec(&self.minutes)?)?;
        draft.persist(file)?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn play(history: &mut History, seconds: u64, free: impl Fn(u64) -> u64) {
        for s in 0..seconds {
            let order_mean_ms = (s % 60 == 7).then_some(300);
            let sample = Sample {
                decided_per_s: s % 2 * 10,
                turned_away_per_s: 0,
                order_mean_ms,
                order_longest_ms: Some(s % 60),
            };
            let headroom = Headroom { disk_free_bytes: Some(free(s)), ..Headroom::default() };
            history.add(1 << 30 | s, sample, if s == 30 { 4 } else { 7 }, headroom);
        }
    }

    #[test]
    fn a_minute_keeps_the_means_and_the_worst_moments_through_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let open = || History::kept_in(Some(folder.path().join("day")));
        play(&mut open(), 130, |_| 1);
        let minutes = open().minutes;
        assert_eq!(minutes.iter().map(|it| it.ready).collect::<Vec<_>>(), [4, 7]);
        let Sample { decided_per_s, order_mean_ms, order_longest_ms, .. } = minutes[1].traffic;
        assert_eq!((decided_per_s, order_mean_ms, order_longest_ms), (5, Some(300), Some(59)));
    }

    #[test]
    fn the_forecast_follows_the_trend_and_not_the_files_that_come_and_go() {
        let forecast = |seconds, free: fn(u64) -> u64| {
            let mut history = History::default();
            play(&mut history, seconds, free);
            assert!(history.minutes.len() <= MINUTES_MAX);
            history.disk_days_left()
        };
        let filling = |s| 1_080_000_000 - 1_000 * s - s % 600 * 50_000;
        assert_eq!(forecast(2 * 86_400, filling), Some(10));
        assert_eq!([forecast(600, filling), forecast(86_400, |_| 5)], [None, None]);
    }
}
