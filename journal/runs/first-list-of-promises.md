# The first list of promises

Sixty promises, from the brief and from the documents at commit `4fccf01`. The list is frozen: rewording a document does not change it, and each change is marked *Amended*.
Each has its quotation, its source, and how to check it from outside. The probe reports by these numbers.
*The brief* is the statement of requirements that the project was built to meet. Paths are from the top of the project.

**Terms.** n = 7, f = 2, t = 5. *Within f* means at most f guardians are faulty at once (dead, frozen, cut off, cheating, or recovering a disk),
together with any gateways, members, strangers and network (`docs/security.md`, "Against whom"). A promise holds within f unless it says otherwise.
A *receipt* is t valid signatures on one acceptance, and a *final refusal* is t on one refusal. Anything else is *unknown*, not failed.
*Served* means that a valid request, first sent from then on, gets its receipt. Believe only bytes that you have verified, never a status field.

## A. The brief, as the brief states it

Security has their limits.

**P1. A note is spent at most once.** "Each note is spent at most once." (the brief)
Check: no serial is an input of two accepted requests, or twice in one. After all faults and a restart, replay every spent note.

**P2. A race has exactly one winner.** "Of any concurrent spends of the same note, exactly one succeeds." (the brief)
Check: race valid requests through different guardians, also {A,B}, {B,C}, {C,A}. After healing, one has a receipt and the others a final refusal.

**P3. What has a receipt is saved.** "A request counts as saved once the client holds a receipt signed by t guardians." (the brief)
Check: t distinct valid signers on this request's id. After any faults, and all killed at once, every guardian still has its record at that position.

**P4. Its outputs can always be issued.** "After that, its outputs can always be issued, even if any f guardians crash at the same moment." (the brief)
Check: drop the answer, kill any f, and collect. Do it again after restarts and refilled disks. The notes must verify and spend.

**P5. One order.** "Every honest guardian applies the same sequence of state changes." (the brief)
Check: one request has one position, and one position one request. Signed heads are the hash of the receipted order. At rest each guardian alone has it all.

**P6. No stale read.** "A client never sees spend state older than a receipt it already holds." (the brief)
Check: a settled read, asked after a receipt existed, shows spent all that was ordered up to it. Aim at restarted, lagging and rolled-back guardians.

**P7. Notes are backed.** "Total value issued never exceeds total deposited minus total redeemed." (the brief)
Check: at each prefix of the order, counting every request that got a share, against the reserve's journal. After redeeming all, only the fees are left.

**P8. No quorum, no progress.** "If more than f guardians are unreachable, new requests are delayed or refused." (the brief)
Check: nothing first sent while three are dead, frozen or cut off is accepted, or gets a share, before the heal.

**P9. No fork.** "The ledger never forks." (the brief)
Check: no position ever has two signed heads, across partitions, twins, and old, empty or damaged disks.

**P10. Threshold.** "Any t of n guardians can produce a valid signature." (the brief)
Check: every 5 of 7 shares combine to the one valid signature, and no 4 do. Every honest share verifies.

**P11. Unlinkability.** "Users blind each note before signing, so guardians cannot link issuing to spending." (the brief)
Check: with the real wallets, no serial, signature or blinded message repeats between issue and spend. All get the same keys. A matcher that sees all requests does no better than chance.
*Amended:* that holds for serials and signatures. Amounts are not hidden, which is a limit of fixed denominations.

**P12. Notes and offline payment.** "Members deposit a backing asset, receive fixed-denomination notes (powers of two), pay each other offline, and redeem or reissue notes." (the brief)
Check: pay and accept a token with every server down, and reissue it later. Other denominations are rejected.

**P13. Service while some crash or cheat.** "the seven must jointly keep one ledger and issue blind-signed notes while some guardians crash or cheat" (the brief)
Check: members are served with each guardian, and any two, dead, frozen, cut off or cheating in any way, for as long as that lasts.

**P14. The 5 ms race.** "Checking a 300-million-entry spent set, plus consensus batching, must not let two of those spends through, and must not stall the other 15,000 requests per second." (the brief)
Check: P2 for contenders sent to three guardians within 5 ms. At full size and rate, compare p99 with a run without races.

**P15. Bad shares do no harm.** "One lying guardian returns invalid signature shares for every request. Checking each share one at a time at this rate is too slow, so you need batch verification" (the brief)
Check: with a constant or rare liar whose shares are valid points, and whose errors cancel, members are served and every signature verifies.

**P16. The liar is named.** "the system must identify the liar" (the brief)
Check: every gateway that heard a bad share shows a proof, and it holds a lie that was really signed.

**P17. Catching up.** "It must catch up on about 50 million state changes without replaying history from the beginning" (the brief)
Check: a guardian that was away for many epochs goes live unaided. Then stop f others, and require service. Time follows the gap, not the ledger's age.

**P18. Catching up costs the others nothing.** "without slowing the live guardians" (the brief)
Check: each second's p99 at peak, before and during the transfer.

**P19. Scale.** "At peak, 15,000 spend-and-reissue requests per second arrive, and the spent-note record grows past 300 million entries a year." (the brief)
Check: an open-loop run at that rate and size on separate machines, with no growing backlog. A guardian restarts at that size.

**P20. What it is made of.** "Build on a Chaumian mint with threshold blind signatures over Byzantine atomic broadcast." "Write the system itself in Rust" (the brief)
Check: by inspection. From outside: no guardian is indispensable, and notes carry standard BLS signatures.

## B. Money and answers

**P21. Once in, once out.** "A deposit is credited once, and a redemption paid once." (`README.md`)
Check: match receipts one to one with the reserve's journal, through races and kills. Claim deposits that are invented, inflated or another's.

**P22. No theft.** "Neither a gateway nor f guardians can steal or redirect a member's money" (`README.md`)
Check: send first a copy with another output, account or witness. It never wins, never yields other notes, and does not block the original.

**P23. No blocking.** "block it for ever" (`README.md`, promise 7)
Check: reissues and redemptions complete, and are paid, past a lying gateway and past f guardians that censor, withhold or fill a limit.

**P24. A refusal is final, and costs nothing.** "The losers get a final refusal and keep their other notes." (`README.md`) "It will never be accepted." (`docs/protocol.md`)
Check: nothing refused is ever accepted. Every refusal has a real conflict. The losers' other notes are spent later.

**P25. Retries agree.** "Sending a request again, at any later time, gives the same outcome and the same shares." (`docs/protocol.md`)
Check: send every accepted request again after all faults, and compare the bytes.

**P26. Bad input changes nothing.** "A bad copy is rejected and leaves no trace." (`docs/architecture.md`) "The first that fails names the error." (`docs/protocol.md`)
Check: forged notes, blank witnesses, bad points, sums and frames get a 1xx error, never shares, and stop no process. No valid request gets one.

**P27. Fees.** "A refused request pays nothing, and an accepted one pays once, however often it is sent." "due ≤ fee ≤ due + note_fee" (`docs/protocol.md`)
Check: each accepted request's fee is in that range. The books' fees, and what is left at the reserve, are their sum.

**P28. A guardian's word is true.** "A reading is the ledger as it stood at the reading's position, which is never before one that this guardian had signed when it was asked." (`docs/protocol.md`)
Check: hold each single guardian's readings and reports against the receipted order, and against its own earlier signatures, from the first moment after each start.

**P29. Nobody is framed, and proofs hold.** "With at most f cheats, none can be made against an honest guardian." (`docs/protocol.md`) "a guardian that signs a lie is named,** with a proof that anyone can check offline" (`docs/security.md`)
Check: `/proofs` never names a guardian that was only dead, slow, frozen or without its disk. `proof verify` takes each real proof, and no damaged one.

## C. Disks and recovery

**P30. Old or empty disks.** "A guardian with an old or empty disk catches up before it votes or answers." (`README.md`)
Check: wipe or roll back a folder, also behind slow links, with all restarted together. It never signs a position below one that it had signed.

**P31. Damaged or missing files.** "**Recovering**, if its folder is empty, its log or votes are damaged" and, of `segments/` and `checkpoints/`, "if it is lost or damaged": "fetched from the other guardians" (`docs/architecture.md`)
Check: flip, truncate or remove the files of each subfolder, or the whole subfolder. The guardian never answers from what is left, and comes back unaided.

**P32. Service returns unaided.** "Service returns unaided once five vote, even after a power cut at all seven." "A guardian is built to be killed at any moment" (`docs/operating.md`, `deploy/harbormint-guardian.service`)
Check: after any kills, freezes and partitions, with the folders as they are, all go live and members are served within 60 s. No process exits without cause.
*Amended:* a guardian whose machine has rebooted needs the reserve, unless t others vote. It also needs f+1 open guardians, or an answer from all n. Operators' words stand in for either. Without that, guardians restored from backups would let a note be spent twice.

**P33. Beyond f disks it halts, and keeps what is left.** "If more than f lose their disks at once, the mint halts rather than risk a fork." (`docs/architecture.md`) "Keep every folder that is left, and try to rescue the others." (`docs/operating.md`)
Check: empty or damage three to seven folders. Nothing that has a receipt is denied or spent again. No guardian destroys what may be the last copy. With the true folders back, service returns. After all are rolled back together, which none can know, none crashes at every start.

**P34. A failed write stops it cleanly.** "A broken invariant**, a failed write or a state that differs from the certified one stops the process with a message." (`docs/architecture.md`) "Under a quarter of that it waits, in the phase `disk_full`, until half is free again." (`docs/operating.md`)
Check: fill a guardian's disk under load. It says why and signs nothing false. Given room, it comes back with its folder as it is.
*Amended:* a guardian that sees its disk filling turns requests away, and then waits for room without ending.

**P35. The key file is the whole backup.** "The key file is the whole backup." "The same cures a folder that is damaged or in doubt." (`docs/operating.md`) "an empty one is taken for a lost disk" (likewise, of the first folder)
Check: start each guardian in turn with only its key file and an empty folder. It goes live, and has the whole ledger.

**P36. Logs are pruned.** "Once t have signed, the checkpoint is *certified*, and what came before the previous one is deleted." (`docs/architecture.md`) "about 180 bytes a request, for ever, and a few GB for recent blocks" (`docs/operating.md`)
Check: over many epochs, also with f away or cheating, the logs stay within that, and certified checkpoints are the same at every guardian.

## D. Time, strangers and bounds

**P37. Timing does not matter.** "None of this depends on timing, except progress. That needs t honest guardians whose messages to each other, from some time on, arrive within some bound." (`README.md`) "Clocks need not agree." (`docs/protocol.md`)
Check: members are served over slow wires, after long freezes, and when clocks differ or are stepped either way.

**P38. Strangers cannot stop it.** "Members are served through crowds and forgeries" and the promises hold against "any number of members and strangers" (`docs/security.md`)
Check: during floods of reads, forgeries, junk or idle connections on any port, members are served, and a restarted guardian rejoins as fast as without.

**P39. Bounds.** "Every queue is bounded" (`docs/architecture.md`) "A cheat's junk fills neither memory nor disk" (`docs/security.md`)
Check: memory, open files and disk level off under floods, unread replies and outages. No process dies of them.

**P40. A gateway's limits.** "A call over the limit gets error 301, with the time until it would pass." "A request may take 96 KiB." "A guardian answers a larger one with error 102, and ends the session." (`docs/protocol.md`)
Check: go over the rate, the body's size, the frame's size and 256 items, and get the documented errors. Within the limits, calls pass.

## E. Operating

**P41. `/ready` and `status` tell the truth.** "`/ready` (200 when it is live)"; a gateway's is "200 while the gateway has sessions with t guardians" (`docs/protocol.md`) "`harbormint status` says what it is waiting for." (`docs/operating.md`) "It exits with 1 if the guardian does not serve" (`harbormint status --help`)
Check: when nothing has been ordered for 15 s although requests wait, no `status` says that ordering works or exits with 0, and no guardian's `/ready` is 200. In health they say so.

**P42. The alerts fire.** "The alert rules are for Prometheus." (`docs/operating.md`) "harbormint_health_voting < harbormint_health_quorum" (`deploy/alerts.yml`)
Check: each metric that a rule names exists. The expression is true in its trouble (no quorum, reserve down or short, a conviction), and false in health.

**P43. Restarts and upgrades.** "The mint stays open." "Gateways keep no state, and can be restarted at any time." "Programs of different versions refuse each other, and say so" (`docs/operating.md`)
Check: restart each guardian and gateway in turn under load. Greet with another version. Another version's program leaves the data as it was.

**P44. A move changes only addresses.** "The federation's id stays the same, and so do all notes and receipts." "Old invite codes go on working" "One with another id is refused" (`docs/operating.md`)
Check: `setup move`, restart in turn, and spend old notes with the old invite. Start a guardian with another mint's file or folder.

**P45. The ceremony.** "making the keys without a dealer" (`docs/architecture.md`) "If all seven have the same, no code was swapped on its way, and all have their keys." "Run `harbormint setup run` again. It remembers the codes, and the others carry on unaided." (`docs/operating.md`)
Check: seven processes, some killed and run again, end with one file. No f founders can learn or choose a key.

**P46. Secrets and doors.** "Either way only their owner can read them." "With no password it is shown only on the guardian's own machine" "With a certificate it serves only HTTPS." (`docs/operating.md`) "Sessions with guardians are always encrypted." (`docs/security.md`)
Check: the modes of key files and wallets, the dashboard with and without its password, plain HTTP at a TLS gateway, and no secret in logs or pages.

## F. The reserve and the audit

**P47. The reserve keeps its word.** "A transfer has one **verdict** for ever: made, or refused." "Nothing is answered, not even a read, before all that it depends on is on disk." (`docs/reserve.md`) It gives no verdict before t guardians have pinned it, so while the mint is closed it waits for its keeper's word.
Check: kill it under load. Each answered transfer is in the signed journal once. One refused for lack of funds stays refused when they arrive.

**P48. It pays only on a receipt.** "A mint's account pays only on a **receipt**: t guardians' attestations of one acceptance that has a payout. It pays once for each request id." (`docs/reserve.md`)
Check: post receipts that are replayed, altered, or signed by fewer than t. Nothing more is paid.

**P49. Payouts wait for the reserve, and nothing else does.** "So guardians deliver theirs until they hold the reserve's word that the payout is made." (`docs/reserve.md`) "Deposits and payouts wait for the reserve." "At 10,000, redemptions are turned away." (`deploy/alerts.yml`)
Check: with the reserve down, redeem past the limit. The unpaid stay near 10,000, and reissues are served as before. When it is back each is paid once.
*Amended:* the first start of a mint waits for the reserve too, and so do the starts that P32's amendment names.

**P50. The audit.** "It ends with "fully backed" and status 0, or with the exact shortfall and status 1. Status 3 means that there is no verdict" "Money on its way never shows as a shortfall." (`docs/audit.md`)
Check: 0 for a busy sound mint, also with f down. 3 with the reserve or more than f down. 1 when the reserve has lost a credited deposit.

## G. The wallets

`web/README.md` and `docs/wallet.md` ("keeps the same rules") extend P51 to P57 to the web wallet.

**P51. No money is lost.** "Each transfer and request is on disk before it is sent, and is sent again unchanged until it has a signed answer." "A request's notes stay set aside while its outcome is unknown, whatever a gateway claims." (`docs/wallet.md`)
Check: kill commands at random, behind a lying gateway. In the end nothing is pending, and notes, accounts and fees add up to the unit.

**P52. It says what happened.** "The exit status is 0 for success, 1 for failure, 2 for a wrong command line, and **3 for an operation that is not finished**." "sees which payments are claimed" (`docs/wallet.md`)
Check: status 0 happened once, and 1 did not happen. History and balance match the reserve. It does not say that the payee claimed what the payee was refused. It pays the amount that was typed.
*Amended:* the wallet asks whether a payment was claimed only if the member names it.

**P53. All or nothing.** "Has the reserve pay all of the amount, or nothing." "A payout and a token are always for exactly the amount asked." (`docs/wallet.md`) "any note, however small, can be redeemed for all that it says" (`docs/protocol.md`)
Check: redeem the whole balance, with a fee and over 256 notes. It is paid in full, or the balance is as before.

**P54. A token pays once.** "a token cannot be received twice, even offline" "Reissues an unclaimed token's notes, unless the payee has been quicker." (`docs/wallet.md`)
Check: give one token to two wallets, and twice to one, and take it back meanwhile. Exactly one ends with the money.

**P55. A locked payment is final.** "The payee can then accept the token with no network, and the payment is final." "It cannot be taken back." (`docs/wallet.md`)
Check: after an offline accept, the payer's take-back, restore and `receive` and a third wallet get nothing, and the payee gets all. Another address gets 717 or 718.
*Amended:* offline it is only the payee's to spend. It is final once it is reissued, since an exact copy of the payee's wallet would accept it too.

**P56. The words bring the money back.** "the 12 words bring back a lost device's money" (`docs/security.md`) "It may be run again at any time, also in a wallet that is in use" "**Two devices on one seed** cannot destroy money, and a token pays only one of them" (`docs/wallet.md`)
Check: delete the folder, restore with kills on the way, and compare to the unit, unclaimed deposits and tokens included. Use two devices on one seed.

**P57. It believes nobody.** "It verifies each receipt, signature and reading. When a gateway fails, lies or is silent for 2 s, it asks the next as well, and then the guardians" "A later invite may change addresses and nothing else." (`docs/wallet.md`)
Check: with every gateway dead or lying, commands finish. Another mint's invite, a forged token and a foreign token are refused, and change nothing.
*Amended:* only payments go on to the guardians, and say so. Questions need `--direct`, since they would show the member's address.

**P58. The folder.** "Only its owner can read it, and it is not encrypted. Commands on one wallet take turns." (`docs/wallet.md`)
Check: its modes. Many commands at once on one folder never put one note in two tokens.

**P59. The web wallet.** "each receipt, note, reading and answer of the reserve is verified in the browser" "After one visit it loads and pays with no network." "Any number of tabs may be open." "the 12 words bring it back. They work in the command-line wallet too." (`web/README.md`)
Check: in a browser, P51 to P57, with tabs that race and close, offline, and with tokens and words passed to and from the command line.

## H. The documents

**P60. They are enough, and true.** "enough to write another client" (`README.md`) "Every note that the mint issues is a standard BLS signature." (`docs/protocol.md`)
Check: a client written from `docs/` alone deposits, reissues, redeems and verifies everything. The commands and figures in `README.md` and `docs/` work as written.

## I. Other numberings

| earlier list of 24 | 1–7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 | 16 | 17 | 18 | 19 | 20, 21 | 22 | 23 | 24 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| here | P1–P7, P24, P25, P28 | P21 | P8 | P9 | P10, P26 | P11 | P12 | P22, P23 | P14 | P15 | P16, P29 | P17 | P18 | P19 | P32, P51 | P28, P30 | P13, P20, P37 |

| `README.md` | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| here | P1, P2, P24 | P3, P4 | P5, P6 | P7, P21 | P8, P9, P32 | P11 | P22, P23, P29 | P30 |
