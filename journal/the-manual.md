# A manual that a newcomer can read

**The problem.** `docs/` had 87,000 words. Each fix had added its sentence, and each round of shortening had dropped the situation and kept the conclusion. A separate review could not parse sentences such as
"So the rows can always be stale, and they open no copy of a folder". The operator's page had 12,000 words, with the steps for an outage in between the tuning for 30,000 requests a second.

## The options

| option | verdict |
|---|---|
| Shorten each sentence | That had made the pages unreadable. |
| Keep the pages, and add a glossary | Tried before. The reader must still decode every line. |
| **Split by reader, and drop topics** | Chosen. An operator at work, an operator in an outage, a user of the wallet and an implementer each get a page. Proofs and tuning rules went to the journal's entries on their subjects. |

| words, by `wc -w` | before | after | aim |
|---|---:|---:|---:|
| operating, and recovering | 12,038 | 1,700 and 2,700, with 2,900 of tables | 1,500 and 1,800 |
| security | 10,006 | 2,000, with 2,100 of limits | 1,800 |
| architecture and consensus | 5,584 | 2,200 | 2,500 |
| wallet, protocol, payments, audit, formats, glossary | 26,558 | 19,700 | 12,000 |
| changelog | 7,683 | 2,400 | |

The reference missed its aim by far. The protocol and the payments were nearly all layouts and rules already, which a second implementer needs.

## How it was checked

- A script listed each name, domain and number of the old pages that the new ones lacked, and each was put back or dropped on purpose. Each quoted message was found in the source, and each metric on a running server or in the source.
- The pseudocode for a stock of notes was typed into Python, and gave the outputs of all 24 deposits in the wallets' vectors.
- On a mint of seven, these were carried out as written: a lost disk, a lost quorum, both waits after a reboot, copied folders, a damaged log, a signed restart with four disks lost and with backups only,
  an adoption with a shortfall, lost history with five untouched folders, and a replacement. A staged upgrade, a conviction, an overdraft and the steps under systemd were not.
- `xtask/links.py` checks each link, and each heading that a message or comment cites. It found one that was already wrong.

## What got worse

There are four more pages. The old pages stated the timing of many mechanisms, which a reader must now find in the journal or in a crate's `limits.rs`.
