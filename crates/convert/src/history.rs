//! The history that the old folders agree on.
//!
//! A block in these logs has no certificate, so it counts only if f+1 folders hold it. A receipt took
//! t guardians that had its block on disk, so none is lost while at most f folders are missing or false.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use harbormint_ledger::BooksV0;
use harbormint_ordering::{Frontier, blocks_of_version_0};
use harbormint_protocol::{Federation, LedgerKey, Request, RequestId, Verified, decode};

use crate::folder::{Block, Checkpoint, Folder};

pub struct History {
    /// The newest certified checkpoint.
    pub start: Checkpoint,
    /// What was ordered after it.
    pub entries: Vec<Entry>,
    /// The last block.
    pub end: Frontier,
}

pub enum Entry {
    Request(Arc<Verified>),
    Paid(RequestId),
}

#[derive(BorshDeserialize)]
enum Logged {
    Request(Arc<Request>),
    Paid { id: RequestId, _signature: [u8; 64] },
}

impl History {
    pub fn agreed(
        federation: &Federation,
        folders: &BTreeSet<Folder>,
        accept_loss: bool,
    ) -> Result<Self> {
        let harbormint_checkpoint::Checkpoint { epoch, frontier, manifest, .. } =
            harbormint_checkpoint::Checkpoint::genesis(federation);
        let genesis =
            Checkpoint { epoch, frontier, books: BooksV0::new(federation.id()), manifest };
        let mut certified = Vec::new();
        for folder in folders {
            certified.extend(folder.checkpoints(federation)?);
        }
        let start = certified.into_iter().max_by_key(|it| it.epoch).unwrap_or(genesis);

        let logs = blocks_of_version_0(folders.iter().map(Folder::log).collect::<Result<_>>()?);
        let (mut entries, mut end) = (Vec::new(), start.frontier.clone());
        let absent = (!accept_loss).then(|| federation.n().saturating_sub(folders.len()));
        for (frontier, payloads) in agreed_blocks(logs, end.height(), federation.f() + 1, absent)? {
            for payload in payloads.iter().filter(|payload| !payload.is_empty()) {
                let batch = read_batch(federation, payload);
                entries.extend(
                    batch.with_context(|| format!("block {} is invalid", frontier.height()))?,
                );
            }
            end = frontier;
        }
        Ok(Self { start, entries, end })
    }
}

impl Entry {
    /// Those that version 0 looked up for it.
    pub fn keys(&self) -> Vec<LedgerKey> {
        match self {
            Self::Request(request) => [request.input_keys(), &[request.tag_key()]].concat(),
            Self::Paid(_) => Vec::new(),
        }
    }
}

/// The blocks after the height `start` that at least `holders_min` logs have. Fails at a gap, or if the
/// `absent` logs could add one. That is `None` if the loss of all from there on is accepted.
fn agreed_blocks(
    logs: Vec<Vec<Block>>,
    start: u64,
    holders_min: usize,
    absent: Option<usize>,
) -> Result<Vec<Block>> {
    let mut by_height = BTreeMap::<_, Vec<_>>::new();
    for log in logs {
        // A log counts once for each height, however often it repeats a block.
        for (height, block) in BTreeMap::from_iter(log.into_iter().map(|it| (it.0.height(), it))) {
            by_height.entry(height).or_default().push(block);
        }
    }
    let mut agreed = Vec::new();
    for (height, copies) in by_height.split_off(&(start + 1)) {
        let holders = |block: &Block| copies.iter().filter(|it| *it == block).count();
        let mut held = copies.iter().filter(|block| holders(block) >= holders_min);
        let Some(block) = held.next() else {
            let most = copies.iter().map(holders).max().unwrap_or(0);
            ensure!(
                absent.is_none_or(|absent| most + absent < holders_min),
                "only {most} of these folders hold block {height}, which may have receipts: add the \
                 other guardians' folders, or else `--accept-loss` of it and all later ones"
            );
            continue;
        };
        ensure!(held.all(|it| it == block), "the folders hold two histories, at block {height}");
        let expected = start + agreed.len() as u64 + 1;
        if height != expected {
            ensure!(
                absent.is_none(),
                "too few folders hold block {expected}, although later ones are final: add more, \
                 or else `--accept-loss` of it and all later ones"
            );
            break;
        }
        agreed.push(block.clone());
    }
    Ok(agreed)
}

fn read_batch(federation: &Federation, payload: &[u8]) -> Result<Vec<Entry>> {
    let read = |logged| match logged {
        Logged::Request(it) => Ok(Entry::Request(Verified::by_attesters(federation, it)?.into())),
        Logged::Paid { id, .. } => Ok(Entry::Paid(id)),
    };
    decode::<Vec<Logged>>(payload)?.into_iter().map(read).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of four logs, each is written as heights and payloads: "1a 2b".
    fn agree(logs: &[&'static str], start: u64) -> Result<String, String> {
        agree_if(logs, start, Some(4 - logs.len()))
    }

    fn agree_if(
        logs: &[&'static str],
        start: u64,
        absent: Option<usize>,
    ) -> Result<String, String> {
        let block = |text: &'static str| {
            (Frontier::origin([0; 32], text[..1].parse().unwrap(), 4), vec![text[1..].into()])
        };
        let logs = logs.iter().map(|log| log.split_whitespace().map(block).collect()).collect();
        let blocks = agreed_blocks(logs, start, 2, absent).map_err(|error| error.to_string())?;
        Ok(blocks.iter().map(|(_, payloads)| char::from(payloads[0][0])).collect())
    }

    #[test]
    fn a_block_counts_once_enough_logs_hold_it() {
        assert_eq!(agree(&["1a 2b 3c", "1a 2b 3c 4d", "1a", ""], 0).unwrap(), "abc");
        assert_eq!(agree(&["1a 2b 3c", "2b 3c", ""], 1).unwrap(), "bc");
    }

    #[test]
    fn one_false_log_adds_and_changes_nothing() {
        assert_eq!(agree(&["1x 2b 3y 3y", "1a 2b 3c", "1a 2b", ""], 0).unwrap(), "ab");
    }

    #[test]
    fn a_block_that_an_absent_log_could_confirm_is_not_dropped() {
        assert!(agree(&["1a 2b", "1a", "1a"], 0).unwrap_err().contains("--accept-loss"));
    }

    #[test]
    fn an_accepted_loss_ends_the_history_at_a_gap() {
        assert_eq!(agree_if(&["1a 2b 3c", "1a 3c", ""], 0, None).unwrap(), "a");
    }

    #[test]
    fn a_gap_or_a_fork_is_refused() {
        assert!(
            agree(&["1a 2b 3c", "1a 3c", "", ""], 0).unwrap_err().contains("block 2, although")
        );
        assert!(agree(&["1a", "1a", "1b", "1b"], 0).unwrap_err().contains("two histories"));
    }
}
