# What the command-line wallet does unasked

**Problem.** Separate reviews used the wallet as a new member would. It never paid twice. But it showed money that was gone, and told gateways and guardians things that nobody had asked it to.
Most of these had a warning or a flag in place of a fix.

## Noticing a restore

The wallet asked about its oldest note, the same 32 bytes in 4 of 4 calls. Now it reads [restore notices](../docs/wallet.md#overtaken). Of 300 payments about 10 held a note that the mint had been asked about, and now none does.
[`notices.rs`](../crates/wallet/tests/wallet/notices.rs) holds the traps:

- A late answer brings notes after the notice was read. So the wallet's place in the list waits while a request is in flight.
- Two devices on one tag make the same notice. So a notice is the wallet's own only with the receipt.
- A notice takes f+1 guardians, and "unspent" takes t, who may all be behind or cheat. So the check must be of a position by which the notice was listed.

A migrated wallet may have been overtaken with no notice. To ask about all its notes would link every member's next payments on the day of the upgrade. It asks once about its oldest, which it had shown already.

## A backup that is put back

It showed 5,000 where 4,000 were left, and printed a spent token. The anchor could tell a copy, but only the address asked it, and only a locked token renewed it. Now every operation renews it, for three more syncs.

| on noticing | |
|---|---|
| Ask which notes are spent | Free, but notes in a token that the backup has forgotten look unspent. It would pay two payees with them. |
| Refuse until the member restores | True, but it leaves a moved wallet dead for a reason that the wallet can mend. |
| **Restore** | Chosen. It costs a reissue, shows the guardians the wallet's past, and cancels forgotten tokens. A person is asked first. |

As first designed, moving the folder of an overtaken device would have emptied the new one. So a copy reads the notices first, and does not restore if they show that it has lost everything.

At first `balance` restored a copy too. A separate review showed that a job which only looks at backups would then cancel tokens and empty the live wallet. Now only `check` and commands that move money do.

## Payout accounts

A counter of its own would collide between devices, and need a search at the reserve with a gap limit. The inputs digest is unique, is the same in every copy, and is in the record that a restore reads anyway.

A deposit that no one account covers could be several deposits. They would each pay the mint's fee, could fail in part, and would be linked by their timing all the same. So the wallet gathers the money first.
`account` asks about every payout account, so it grows with the number of redemptions.

## Routes

Never to go past the gateways would let one block a member's money. Always to go showed all four guardians the member's address for a mere `balance`. So payments go and say so, and questions do not.
The price: with every gateway down, a payment first waits 5 s for the notices. Letting that question go direct would expose a member whose command then fails for lack of funds.

With the usual rules for proxies, `HTTPS_PROXY` alone would leave a reserve on `http://` uncovered, and `socks5://` would resolve names at home. So any one variable covers all calls, and the proxy resolves.
The guardians' protocol runs on sockets that know no proxy, so that route is then closed. We tested with a SOCKS5 server of our own, not with Tor.

## Asking a person

A test for a terminal is not enough, since a script that is started from one has it too, and would hang at a new question. A shell makes each typed command the leader of a process group, and a script's shell does not.
The words are shown by the same rule, since a script's output may go to a log.

## Smaller choices

- **Long tokens.** A token for 120, after 130 tips of 1, now has 4 notes and 643 characters. The merge asks for the amount's binary digits, so guardians can match it with the payee's request. It names no account.
- **No times of birth.** The time of modification survives `chmod`, but `cp -a` keeps it, and inodes are used again. `chmod -R` passes over a symbolic link, so the anchor is one there. `chown -R` still looks like a copy.
- **Words in a sentence.** One in 16 rows of 12 listed words passes the checksum, and "seed" and "phrase" are listed. Trying every window would restore an empty wallet from a typo. Only rows that the text sets apart are tried.
  Of 26 variants of a saved token and backup, 23 gave the same result. Two empty files and a backup with colour codes were refused.

## The code

The step of an operation was inferred, as in "searching if its amount is 0". It is now in its `Kind`. Four of 35 errors meant "do not repeat", and `?` could turn them into failures. They are now `Progress` and `Written`, and an `Err` has paid nobody.
Five layered schemas became one, and `store/migrate.rs` is the only file that knows an older format. Versions 1, 3 and 4 were never released, and no longer open.
