# Bugs

One file for each bug. All are mended unless they say otherwise. [The README](../../README.md#known-issues) ranks the open ones.

- [1](bug-01-early-answer.md): the HTTP/2 client dropped an answer that came early.
- [2](bug-02-busy-gateways-test.md): a test of the web wallet failed one run in 27.
- [3](bug-03-chance-in-ci.md): tests that could fail or hang by chance.
- [4](bug-04-missed-rollback.md): a slow guardian misses its own rollback.
- [5](bug-05-last-copy-deleted.md): one failed read, or another format, deletes the last copy.
- [6](bug-06-missing-folders.md): missing logs, and missing votes, go unnoticed.
- [7](bug-07-reserve-unsynced.md): the reserve signed a verdict that was not on its disk.
- [8](bug-08-all-from-backups.md): after all are restored from backups, a note is spent twice.
- [9](bug-09-false-checkpoint.md): a guardian with the true history jumps to a false checkpoint.
- [10](bug-10-status-says-open.md): `status` said that the mint was open while nothing was ordered.
- [11](bug-11-audit-of-an-empty-account.md): the audit called an empty account fully backed.
- [12](bug-12-audit-believes-a-liar.md): one false report hid a theft from the audit.
- [13](bug-13-false-shortfall.md): a bad link raised `ReserveShort` on a sound mint.
- [14](bug-14-chosen-key.md): three founders could choose the whole key.
- [15](bug-15-three-vouchers.md): three vouchers could empty the reserve with one blank request.
- [16](bug-16-rot-in-the-last-write.md): rot in the last write, or in the vote journal, passes unnoticed. **Partly mended.**
- [17](bug-17-surviving-bugs.md): four planted bugs passed every test.
- [18](bug-18-walked-away.md): A payment that the member walked away from is made later.
- [19](bug-19-failed-but-paid.md): "Failed" is shown for a payout that was made.
- [20](bug-20-a-token-pays-once.md): One token pays two tills that share words.
- [21](bug-21-counted-twice.md): A restore counts a request in flight twice.
- [22](bug-22-backup-shares-its-notes.md): A restored backup shares its notes with tokens that are still out.
- [23](bug-23-unsynced-commit.md): After a kill, the wallet acts on a commit that is not on its disk.
- [24](bug-24-who-claimed-what.md): "Claimed" is said of a payment that was not, and "nobody" of one that was.
- [25](bug-25-dropped-payment.md): "Do not repeat it" is said of a payment that the wallet has dropped.
- [26](bug-26-one-stuck-holds-up-all.md): One stuck restore or deposit keeps later tokens from being reissued.
- [27](bug-27-redeeming-everything.md): Redeeming the whole balance pays fees and then fails.
- [28](bug-28-replayed-page.md): A replayed page from the reserve hides a deposit from a restore.
- [29](bug-29-one-gateway-blocks-a-join.md): One gateway blocks every join.
- [30](bug-30-linking.md): The wallets' habits link issue and spend. **Open** for amounts.
- [31](bug-31-smaller-untruths.md): Smaller untruths.
- [32](bug-32-crowded-out-block.md): a leader kept two guardians from fetching a notarized block.
- [33](bug-33-appeasing-censor.md): a leader censored everything for its whole term.
- [34](bug-34-slow-engine-backlog.md): a slow disk, and later two deaths, stopped the mint for minutes.
- [35](bug-35-lures-fill-memory.md): a leader filled every guardian's memory.
- [36](bug-36-false-certificates.md): two cheats halted the mint with invalid certificates, and were never named.
- [37](bug-37-missed-finalization.md): a guardian that missed the last finalization never got it.
- [38](bug-38-late-endorsement.md): one late endorsement strands a returning guardian.
- [39](bug-39-files-nobody-has.md): after a power cut, all wait for files that only their replay would make.
- [40](bug-40-unsigned-checkpoints.md): a cheat that signs no checkpoint stops issuing, or fills the disks.
- [41](bug-41-clock-set-back.md): a clock that was set back muted a guardian for that long.
- [42](bug-42-short-timeouts.md): f cheats kept the timeouts too short for ever.
- [43](bug-43-three-flipped-bits.md): three flipped bits, or a first start on empty folders, halt the mint for ever.
- [44](bug-44-recovery-without-blocks.md): a wiped guardian never recovered while the leader sent it no blocks.
- [45](bug-45-head-metrics.md): `HEAD /metrics` halts the mint.
- [46](bug-46-http2-burst.md): one burst of HTTP/2 calls takes a guardian or a gateway to 8 GB.
- [47](bug-47-payouts.md): one member, one cheat or a slow link stops the payouts.
- [48](bug-48-read-floods.md): floods of reads halt the mint, and floods of collects stop collecting.
- [49](bug-49-hung-reserve.md): a hung reserve, or made-up transfers, stops deposits and collecting.
- [50](bug-50-stranger-at-the-reserve.md): a stranger stops the reserve, and can fill its memory.
- [51](bug-51-unsigned-notices.md): one cheat stalls every gateway with unsigned notices.
- [52](bug-52-unread-pages.md): a stranger keeps all new connections out of a TLS gateway.
- [53](bug-53-collects-and-watches.md): two addresses switch off `/collect`, and the 33rd watch is dropped without a word.
- [54](bug-54-padded-copies.md): a gateway keeps every padded copy of an old request.
- [55](bug-55-idle-on-the-peers-port.md): idle connections to the peers' port delay a rejoin.
- [56](bug-56-open-files.md): open files grow with the ledger.
- [57](bug-57-unreadable-and-stray-files.md): an unreadable sector, or a stray file, is a crash loop that blames a full disk.
- [58](bug-58-whose-folder.md): another guardian's folder aborts every start, and a second guardian waits.
- [59](bug-59-unwritable-log.md): a server aborted when its log could not be written.
- [60](bug-60-sound-chunks.md): nobody donates a segment that has one bad chunk.
- [61](bug-61-operating-guide.md): steps of the guide failed, and `setup` took addresses that cannot work.
- [62](bug-62-flattering-claims.md): claims that flattered.
- [63](bug-63-slow-return.md): the slowest requests double when a returning guardian goes live.
- [64](bug-64-dense-reads.md): a burst of small HTTP/2 calls holds up the reserve for half a minute.
- [65](bug-65-hindered-repair.md): an author kept honest guardians from fetching its lane. **Partly mended.**
- [66](bug-66-largest-holder.md): strangers at hundreds of addresses can have a busy HTTP client hung up on.
- [67](bug-67-copy-of-a-running-guardian.md): the benchmark copied a folder while its guardian still wrote.
- [68](bug-68-silent-voter.md): a cheat that reported and did not vote cost one honest leader after another its term.
- [69](bug-69-idle-connections.md): idle connections threw out a gateway's session with a guardian.
- [70](bug-70-a-stranger-fills-the-log.md): a stranger fills a server's log.
- [71](bug-71-leader-blamed-for-vouchers.md): once a batch took t vouchers, honest leaders lost their terms.
- [72](bug-72-files-made-in-vain.md): a slow disk made files in vain, and was of no use for 16 s.
- [73](bug-73-two-marks.md): a noticed rollback is forgotten, and a torn mark costs the vote.
- [74](bug-74-rot-at-the-last-true-guardian.md): one flipped bit makes the last true guardian delete its history.
- [75](bug-75-late-request-in-a-restore.md): a restore succeeds without the notes of a request that is ordered meanwhile.
- [76](bug-76-hidden-payout.md): the web wallet's history hides a payout to the member's account.
- [77](bug-77-small-queries.md): queries of one byte take a guardian to 4 GB.
- [78](bug-78-new-gateway.md): in a flood from hundreds of addresses, a new gateway at a busy mint was slow. **Partly mended.**
- [79](bug-79-hashes-in-the-quarantine.md): a power cut during a joint repair leaves the chunk hashes where nobody looks.
- [80](bug-80-quitter-and-lost-packet.md): while a cheat voted to quit, each lost packet cost a term.
- [81](bug-81-backed-while-busy.md): the dashboard called a robbed mint "fully backed" for as long as it was busy.
- [82](bug-82-free-transfers.md): anybody can fill the reserve's disk. Those who have money still can, unless the keeper charges a fee.
- [83](bug-83-behind-a-receipt.md): queries that wait behind a shown receipt take memory that is not counted.
- [84](bug-84-gateway-holds-most.md): a crowd that fills a guardian's memory throws out a gateway that brings requests.
- [85](bug-85-leader-that-waited.md): a leader that waited for its open proposals lost its term.
- [86](bug-86-refused-take-back.md): the history is wrong about a token that an overdrawn mint did not let be taken back.
- [87](bug-87-reserve-forgets.md): the reserve forgot its answers after one flipped bit, or without one file.
- [88](bug-88-false-all-clear.md): `proof show` gave an all-clear for a receipt that no guardian had seen.
- [89](bug-89-ceremony-without-a-fingerprint.md): a ceremony could end with nobody able to finish it.
- [90](bug-90-damaged-key-file.md): a damaged key file was taken for another federation's.
- [91](bug-91-lost-deposit-hidden.md): the audit cleared a reserve that had lost a credited deposit.
- [92](bug-92-one-version-two-ledgers.md): guardians that kept different books did not refuse each other.
- [93](bug-93-drowned-in-requests.md): a returning guardian drowned in its own repeated requests.
- [94](bug-94-empty-start-spoils-the-folder.md): one start on an empty folder spoiled the true one.
- [95](bug-95-aborted-and-yet-paid.md): the browser called a write aborted, and the payment was made after a reload.
- [96](bug-96-closed-storage.md): after a full disk, an open web wallet never worked again, and did not say so.
- [97](bug-97-silent-gateways-hide-a-restore.md): behind silent gateways, a wallet showed money that was gone, and paid with it.
- [98](bug-98-panics-at-the-start.md): a guardian panicked at a port that was taken, or a folder that it could not write.
- [99](bug-99-old-folder-with-a-rotten-log.md): an old folder with a rotten log was not noticed, and voted twice.
- [100](bug-100-rotten-marks.md): rot in the marks of three guardians closes the mint for good.
- [101](bug-101-parts-with-a-spent-note.md): a redemption in parts began with a note that the wallet had just found spent.
- [102](bug-102-unchecked-token-in-the-browser.md): with no answer from the mint, the web wallet said that a worthless token could be claimed.
- [103](bug-103-tab-outlives-its-wallet.md): a tab that outlived its wallet ran the next one with the old words.
- [104](bug-104-silent-connection-to-the-reserve.md): one silent connection stopped a guardian's payouts until it was restarted.
- [105](bug-105-late-chunks.md): on a slow link a guardian threw away every chunk that it was sent.
- [106](bug-106-recovered-and-taken-again.md): a backup took offline a locked token that had been recovered.
- [107](bug-107-bystanders.md): the guide's way back from a lost history closed the mint for good.
- [108](bug-108-ready-on-a-hung-volume.md): a guardian whose volume hung went on saying that it was ready.
- [109](bug-109-a-halt-without-end.md): a halt for a member's receipt never ends.
- [110](bug-110-rotten-receipt.md): one flipped bit at the reserve made the audit report a shortfall that did not exist.
- [111](bug-111-copies-after-a-thaw.md): guardians that thaw on slow links drown in copies, and the mint stays closed.
- [112](bug-112-sentinel-paid-first.md): the web wallet paid first with the note that it had asked about.
- [113](bug-113-stakes-from-free-time.md): requests at a guardian with little free time waited up to a third longer.
- [114](bug-114-rotten-list-of-transfers.md): after one flipped bit at the reserve, a restore missed a deposit.
- [115](bug-115-draft-without-a-salt.md): after an upgrade, the web wallet never finished a pending request.
- [116](bug-116-old-reserve.md): a reserve that went back to a backup let money be deposited twice.
- [118](bug-118-lucky-seeds.md): tests that passed by the luck of their seed. **Partly mended.**
- [120](bug-120-full-disks.md): one unit filled every disk. **Open** at a mint with no fee.
- [122](bug-122-failed-unlink.md): a failed unlink counted as done.
- [154](bug-154-asking-each-other.md): two guardians that were behind asked each other.
- [Every log damaged](bug-every-log-damaged.md): one flipped bit in each ordering log closed the mint for good.
- [200](bug-200-gauge-says-secured.md): the gauge said that nothing was unsecured.
- [201](bug-201-paid-twice-in-the-window.md): a token paid twice after more than f went back to backups.
- [202](bug-202-late-receipt.md): a lost receipt halted nobody once the ledger had passed it.
- [203](bug-203-images-without-rows.md): disk images open a mint that has lost receipts without rows.
- [204](bug-204-cold-start-needs-the-reserve.md): after a power cut of more than f, the mint waits for the reserve.
- [205](bug-205-true-folders-taken-for-old.md): the true folders did not reopen a mint whose backups had run.
- [206](bug-206-jumped-over-a-row.md): a guardian cannot check a row whose block it has jumped over.
- [207](bug-207-unheard-rollback.md): a guardian may forget a vote that no peer has saved.
- [208](bug-208-dropped-row-was-acknowledged.md): the reserve acknowledged a row that it had dropped.
- [209](bug-209-probe-overfills-its-disk.md): the probe's `full_disks` died of ENOSPC.
- [210](bug-210-restart-from-copies.md): a signed restart from backups needed no `--accept-loss`.
- [211](bug-211-mint-starts-from-nothing.md): a reserve from its founding day let a used mint start from nothing.
- [212](bug-212-pin-shuts-true-folders-out.md): a move of the pin shut the true folders out.
- [213](bug-213-last-lane-never-tried.md): redemptions were turned away while a slow guardian had room.
- [220](bug-220-repeat-credits-twice.md): the advised repeat of a credit could credit twice.
- [221](bug-221-reserve-loses-a-credit.md): a restored reserve lost a confirmed credit unnoticed.
- [222](bug-222-withdrawn-approvals.md): withdrawn approvals came back with the reserve's backup.
- [223](bug-223-deposits-after-wind-down.md): a restarted reserve took deposits after a wind-down.
- [224](bug-224-move-in-the-file.md): `setup move` did nothing for a guardian that an amendment had moved.
- [225](bug-225-who-follows-amendments.md): some programs followed no amendment. What is left is 443.
- [226](bug-226-lost-amendment-lingers.md): a guardian kept a lost amendment across a signed restart.
- [227](bug-227-fee-past-the-expiry.md): a transfer with a fee could land past its expiry.
- [228](bug-228-audit-without-unit.md): the audit showed 50.00 EUR as 5000.
- [229](bug-229-carried-shown-as-waiting.md): `amend` said that a carried amendment still lacked an approval.
- [230](bug-230-rejected-transfer-is-made.md): a rejected transfer can be made later.
- [231](bug-231-one-unit-fills-the-reserve.md): one unit could fill the reserve's disk.
- [232](bug-232-sealed-era-gives-receipts.md): a sealed era went on giving receipts.
- [233](bug-233-move-to-ipv6.md): a guardian that was moved to IPv6 never listened there.
- [234](bug-234-invite-after-three-moves.md): an invite died once three guardians had moved.
- [235](bug-235-upgrade-by-turns.md): folders were upgraded though no quorum ran the new program at once.
- [236](bug-236-throttled-udp.md): throttled UDP stalled the mint.
- [237](bug-237-dead-address-of-a-peer.md): a dead address of a guardian's name cost 10 s at a time.
- [238](bug-238-audit-of-an-older-reserve.md): the audit failed until the reserve was upgraded.
- [239](bug-239-false-era-escapes-proof.md): a cheat that named an era which had not begun escaped proof.
- [240](bug-240-stopped-payment-was-made.md): Ctrl-C said "paid nothing" of a payment that was made.
- [241](bug-241-request-paid-twice.md): a request was paid again after a restore.
- [242](bug-242-backup-copied-over.md): a backup that was copied over the folder passed for the original.
- [243](bug-243-copy-restored-itself.md): a copy restored itself unasked, and voided payments.
- [244](bug-244-disk-image-printed-spent-tokens.md): a disk image showed spent money, and printed it in a token.
- [245](bug-245-waiting-request-lost-its-sale.md): `request --wait` lost a sale, or misreported it.
- [246](bug-246-silent-shop.md): a silent shop lost its proof, and stopped `check`.
- [247](bug-247-paste-at-a-terminal.md): a paste was cut short, or ran on into the shell.
- [248](bug-248-pay-from-a-file.md): `pay < request` asked nobody.
- [249](bug-249-gateways-after-an-amendment.md): amended gateways showed the member to the guardians, or were never tried.
- [250](bug-250-restore-killed-at-its-start.md): a restore that was killed at its start could not be run again.
- [251](bug-251-amounts-with-three-decimals.md): amounts could not be typed as printed, or were read a million times too large.
- [252](bug-252-wallet-after-a-loss.md): after the mint or the reserve lost history, money could not be found.
- [253](bug-253-too-many-notes-for-a-shop.md): a shop was sent more notes than it takes.
- [254](bug-254-backup-that-finds-nothing.md): damaged words went unnoticed, and a long backup could not be read.
- [255](bug-255-what-the-ledger-cannot-tell.md): what the ledger cannot tell the command-line wallet.
- [256](bug-256-json-for-scripts.md): JavaScript rounded a large balance.
- [270](bug-270-a-thousand-times-the-amount.md): the page sent a thousand times what was typed.
- [271](bug-271-request-paid-again-after-a-restore.md): a request was paid again after a restore.
- [272](bug-272-damaged-node-store.md): a damaged store went unnoticed, or killed the process.
- [273](bug-273-done-for-a-token-that-came-back.md): a payment that came back was done, and a collected one was returned.
- [274](bug-274-offer-held-the-balance.md): a restore's offer held the balance, went stale, or was not made.
- [275](bug-275-token-too-long-for-a-shop.md): a shop was sent a token that it had to refuse.
- [276](bug-276-asking-lost-the-proof.md): learning that a shop's token was spent lost the proof.
- [277](bug-277-web-wallet-missed-a-moved-reserve.md): the library called a reserve that had moved.
- [278](bug-278-web-wallet-after-a-loss.md): after an accepted loss, the words missed new money, and a restore went unnoticed.
- [279](bug-279-web-wallet-lost-deposit.md): a deposit that the reserve lost stayed pending, or failed for good.
- [280](bug-280-wrong-sums-in-lines-and-quotes.md): lines and quotes had wrong sums.
- [281](bug-281-what-the-ledger-cannot-tell-a-wallet.md): what the ledger cannot tell a web wallet.
- [282](bug-282-opening-undid-a-commit.md): opening a shared `NodeStore` undid another process's commit.
- [283](bug-283-arabic-comma.md): the Arabic comma sent a thousand times the amount.
- [284](bug-284-surplus-called-final.md): a stall was told of a surplus that was not final.
- [285](bug-285-recovered-rest.md): a rest that was recovered left its sale missing.
- [286](bug-286-fee-over-its-quote.md): a fee was higher than the one that was shown.
- [287](bug-287-first-visit-lost-a-file.md): one bad download broke the page of a first visit.
- [288](bug-288-empty-till.md): an empty till passed over a restore, and called a spent token final.
- [289](bug-289-fresh-request-late.md): a shop refused a request that it had made after a restore.
- [290](bug-290-stale-recovery-question.md): the question about one token stayed beside the next.
- [291](bug-291-blocked-reserve.md): a reserve that the browser blocks was called silent.
- [292](bug-292-browser-tests-under-load.md): what failed when the browser tests ran under load.
- [300](bug-300-double-tap.md): a double tap also answered the confirmation.
- [301](bug-301-sale-in-parts.md): a stall read "Paid" with most of the price at risk.
- [302](bug-302-no-new-payment.md): a real payment was called "no new payment".
- [303](bug-303-restored-shop.md): a restored shop took a second payment for one request.
- [304](bug-304-overtaken-till.md): a till that knew of a restore elsewhere called a spent token final.
- [305](bug-305-shop-answers.md): a shop refused a token in doubt, and never answered for one under the fee.
- [306](bug-306-example-shop.md): the example shop missed an order that `resume` finished.
- [307](bug-307-reload-hides-deposit.md): a reload hid a deposit that went through.
- [308](bug-308-lock-promised.md): "You cannot take it back" preceded a token that anyone could take.
- [309](bug-309-send-hides-money.md): losing the signal in Send hid the money that waited.
- [310](bug-310-accounts-not-shown.md): the screens hid the accounts that held a member's money.
- [311](bug-311-silent-screens.md): screens were silent in an outage, and kept what no longer held.
- [312](bug-312-restore-screen-and-spent-offer.md): settings promised what a restore does not do, and Receive offered a spent token.
- [330](bug-330-id-in-an-invite.md): a browser test took a piece of an invite for an amendment's id.
- [331](bug-331-acknowledged-out-of-turn.md): a property test denied that an acknowledgement may count the second time.
- [332](bug-332-asking-each-other.md): two guardians that were behind asked each other, and the mint stood for a minute.
- [333](bug-333-empty-job.md): a guardian panicked at a job with no order.
- [334](bug-334-stale-denials.md): a gateway denied a deposit that the reserve had made.
- [335](bug-335-leftovers-of-an-index.md): a kill in an index build filled the disk for good.
- [336](bug-336-held-until-the-mint-closed.md): one hung disk closed the mint for good.
- [337](bug-337-tests-under-load.md): tests failed on an overloaded machine.
- [350](bug-350-written-off-receipt-is-paid.md): a redemption that was written off was still paid.
- [351](bug-351-copy-takes-a-debit.md): a copy of the reserve made a debit that the original had refused.
- [352](bug-352-restart-on-a-copy.md): a restart trusted the rows of a copy.
- [353](bug-353-history-gone-while-serving.md): `recover` called the history of a sound mint gone.
- [354](bug-354-keepers-amounts.md): `reserve debit ADDRESS 40` took 0.40 EUR, and said "40".
- [355](bug-355-old-release-opens-a-copy.md): the last release took a marked copy for the original.
- [356](bug-356-new-invite-after-setup-move.md): a new invite dialled an amended address that `setup move` had replaced.
- [357](bug-357-withdrawn-payout-is-paid-again.md): after an adoption, a payout that was withdrawn could be spent again.
- [370](bug-370-proxy-exposes-the-dashboard.md): a plain proxy exposes the dashboard.
- [371](bug-371-open-with-short-disks.md): a mint that turns every request away says that it is open.
- [372](bug-372-ready-with-a-closed-keyset.md): `/ready` is 200 after an overdraft.
- [373](bug-373-ready-with-a-stuck-disk.md): an idle guardian with a stuck disk is ready.
- [374](bug-374-ready-after-a-thaw.md): a guardian that has thawed is ready too early.
- [375](bug-375-slow-workers-trusted-again.md): slow workers are trusted again.
- [376](bug-376-worker-of-any-release.md): a worker's release check passes any release.
- [377](bug-377-core-dumps-hold-keys.md): core dumps hold keys.
- [378](bug-378-certificates-and-sighup.md): a gateway misses a renewal, and SIGHUP kills it.
- [379](bug-379-sigterm-in-a-container.md): a container's first process ignores SIGTERM.
- [380](bug-380-start-waits-in-syncfs.md): a start waits for other programs' files.
- [381](bug-381-too-few-files.md): too few open files are blamed on the disk.
- [382](bug-382-unresolved-name.md): a gateway never mentions a name that does not resolve.
- [383](bug-383-empty-gateway-key.md): an empty key file blocks a gateway for good.
- [384](bug-384-dashboard-misleads.md): the dashboard shows 50.00 EUR as 5,000, and hides a wind-down.
- [385](bug-385-real-names-refused.md): names like "St. Mary’s" are refused.
- [386](bug-386-guide-lacks-the-web-wallet.md): the guide never serves the web wallet.
- [387](bug-387-dev-on-a-copy.md): `dev` never opens a copy of its folder.
- [400](bug-400-one-chunk-rotten-everywhere.md): one chunk that rots at every guardian closes the mint.
- [401](bug-401-repair-fills-the-quarantine.md): a long repair fills the quarantine.
- [402](bug-402-bad-sector-in-a-header.md): a bad sector in a file's header stopped a guardian.
- [403](bug-403-lost-in-every-log.md): a block that no guardian can read closes the mint. **Partly mended.**
- [404](bug-404-no-fetch-on-a-thin-link.md): a guardian on a link of 0.5 Mbit/s could not fetch a checkpoint.
- [405](bug-405-eras-outgrow-a-message.md): the list of eras outgrew a message.
- [406](bug-406-pause-without-checkpoints.md): the mint pauses while f guardians sign no checkpoint and one more is down. **Open.**
- [407](bug-407-crowd-takes-the-payouts-room.md): while the reserve is down, a stranger can take all room for payouts. **Open.**
- [430](bug-430-leftover-run-file.md): a leftover run file opened a known copy.
- [431](bug-431-rows-of-a-copied-reserve.md): the rows of a reserve that knew it was a copy opened the gate.
- [432](bug-432-backup-without-state.md): a backup without the record of its anchor passes for the original.
- [433](bug-433-unsigned-success-of-a-row.md): anyone on the way could say that a row was stored.
- [440](bug-440-gateway-unready-while-served.md): gateways failed `/ready` while the mint served.
- [441](bug-441-cheat-claims-room.md): a cheat that claims room kept gateways ready.
- [442](bug-442-ready-while-shares-are-withheld.md): guardians are ready while withheld shares halt the mint. It goes on as 1245.
- [443](bug-443-survivor-and-reserve-moved.md): a signed restart found nothing once the survivor and the reserve had both moved.
- [450](bug-450-offer-of-nothing.md): a restore's offer outlived its money.
- [460](bug-460-copy-demoted-its-original.md): a `receive` in a backup made the original a copy.
- [461](bug-461-overtaken-shop-payment.md): a shop's token that a restore took back read `spent`.
- [462](bug-462-sends-used-up-the-change.md): online sends used up the change for paying offline.
- [463](bug-463-sends-piled-up-notes.md): large online sends piled up notes.
- [464](bug-464-take-back-lost-the-receipt.md): a first `take-back` gave up the shop's receipt.
- [465](bug-465-ctrl-c-spares-the-script.md): Ctrl-C at a prompt did not stop the script around it.
- [466](bug-466-spent-paste-ends-the-request.md): a spent token ended `request --wait`.
- [467](bug-467-restore-buries-a-lock.md): after a restore, `history` hid an unclaimed lock.
- [468](bug-468-script-is-asked.md): a script that runs the wallet with `exec` is asked, unless it gives `--yes`.
- [469](bug-469-ctrl-c-after-a-wrong-paste.md): after a wrong paste, Ctrl-C did not stop a bash script.
- [470](bug-470-node-store-grew-in-a-loop.md): the fix of 282 let a loop of calls fill the memory.
- [471](bug-471-upgrade-cancels-a-restored-shops-requests.md): the upgrade cancels a restored shop's open requests. **Kept on purpose.**
- [472](bug-472-web-sends-use-up-the-change.md): at a mint with a fee, the web wallet's sends used up its change.
- [475](bug-475-backup-that-lacks-only-rows.md): the reserve missed a backup that lacked only rows.
- [476](bug-476-moved-reserve-not-backed.md): the audit called a mint "NOT backed" whose reserve was moved whole.
- [477](bug-477-old-tools-at-upgraded-servers.md): the last release's `recover` and `status` fail without naming the cause.
- [478](bug-478-status-through-a-tunnel.md): `status` through a tunnel needs a password, and no document said so.
- [500](bug-500-slow-reserve-never-waited-for.md): a slow reserve was never waited for again.
- [501](bug-501-move-misses-a-moved-reserve.md): `setup move` could not ask a reserve that had moved.
- [502](bug-502-backlog-told-too-soon.md): a client said that payouts wait while a guardian had room.
- [520](bug-520-passed-on-and-withdrawn.md): a lost payout that was passed on and withdrawn could be spent again.
- [521](bug-521-image-answers-behind-the-pin.md): an image of the reserve gave verdicts although the pin showed it to be old.
- [522](bug-522-rot-in-a-running-reserve.md): rot in a running reserve gave wrong answers.
- [523](bug-523-audit-passes-a-loss.md): the audit passed two kinds of loss.
- [540](bug-540-paid-offline-and-again.md): an attempt to know offline payments after a restore. **It lost.**
- [541](bug-541-claimed-tokens-doubted.md): an attempt to tell claimed tokens by the restore's sum. **It lost.**
- [542](bug-542-image-of-a-copy.md): a restored image of a known copy took a locked token again.
- [543](bug-543-half-paid-with-status-1.md): a redemption that was half paid exited with 1.
- [544](bug-544-fee-over-its-quote.md): a token that was taken offline cost more than its quote.
- [545](bug-545-restored-lock-without-fee.md): a restored lock showed a fee of 0.
- [546](bug-546-lost-redemption-waits.md): a redemption that the mint had lost waited for ever.
- [547](bug-547-image-pays-a-request-again.md): a backup or image paid a request again, online.
- [548](bug-548-repeated-take-back.md): a repeated `take-back` gave up the shop's receipt.
- [549](bug-549-restore-hides-overtaken-token.md): `restore` ended a token as overtaken, and did not say so.
- [550](bug-550-prompt-from-the-background.md): after `&` and `fg`, Enter did not end a paste.
- [551](bug-551-old-copy-in-the-series.md): a copy that `c2d3a44` had opened demoted its original.
- [560](bug-560-old-notes-unasked.md): a copy of a web wallet handed out spent notes online.
- [561](bug-561-void-receipt-in-the-web-wallet.md): the web wallet waited for ever for a payout that was given up.
- [562](bug-562-paid-on-the-other-device.md): an overtaken web wallet paid a request that the other device had paid.
- [580](bug-580-ended-era-escapes-proof.md): after a signed restart, a lie in the name of the era before makes no proof. It goes on as 1246.
- [581](bug-581-overload-outlasts-its-burst.md): overload outlasts its burst.
- [582](bug-582-simulation-did-not-repeat.md): the cheats' simulation did not repeat from its seed.
- [583](bug-583-memory-is-no-bound.md): `--memory-mb` is no bound. **Partly mended.**
- [584](bug-584-limit-starves-a-cold-mint.md): a gateway's limit starves a mint that starts cold with two dead.
- [585](bug-585-false-era-after-a-rollback.md): a gateway convicted honest guardians after a rollback.
- [586](bug-586-hash-that-looks-like-a-stamp.md): a head of era 0 could look like a stamp.
- [587](bug-587-draft-fills-the-disk.md): a failed transcript left the disk full.
- [588](bug-588-zeros-pass-for-a-torn-write.md): an unreadable end of the log passed for a torn write.
- [589](bug-589-copy-on-an-async-thread.md): a segment was copied on an async thread.
- [600](bug-600-peers-of-another-era-are-blamed.md): after a signed restart, sound guardians were named as cheats.
- [601](bug-601-amendments-saved-only-once.md): a gateway never repeated a failed save of its amendments.
- [602](bug-602-commands-wait-for-paused-guardians.md): the operators' commands waited out each paused guardian.
- [603](bug-603-lost-ballot-is-not-sent-again.md): `amend` never sent a lost ballot again.
- [610](bug-610-upgrade-forgot-the-other-device.md): an upgrade misjudged whether a wallet had met another device.
- [611](bug-611-offer-counted-as-a-restore.md): an offer counted as a restore, and a request was paid twice.
- [612](bug-612-write-of-an-old-process-undone.md): an upgraded process undid the write of one of `c2d3a44`.
- [613](bug-613-lost-redemption-of-the-last-release.md): a restore left out a lost redemption of `c2d3a44`.
- [614](bug-614-backup-of-a-shop-said-spent.md): a shop's backup answered `spent` to a token that had paid.
- [615](bug-615-own-notice-hid-a-restore.md): the reissue after a loss hid another device's restore.
- [616](bug-616-restore-that-finds-nothing.md): after a restore that found nothing, both devices paid a request.
- [620](bug-620-vouching-closed-the-mint.md): the fix of bug 206 closed the mint after faults within f.
- [621](bug-621-upgrade-tried-twice.md): an upgrade that was backed out made true folders count as copies.
- [625](bug-625-any-call-counted-as-heard.md): any call of a guardian opened a restarted reserve for deposits.
- [630](bug-630-paid-during-a-restore.md): a request that was paid during a restore was paid again.
- [631](bug-631-busy-backup-of-a-shop.md): a shop's backup said `spent` if deliveries overlapped.
- [640](bug-640-lock-ordered-after-a-takeover.md): a device that has not read a restore's notice can pay the same request.
- [641](bug-641-paid-for-a-rest-that-came-twice.md): a sale read "Paid" while its first part could be taken back.
- [642](bug-642-partly-spent-token-at-a-request.md): a partly spent token was not held against its request.
- [643](bug-643-deposit-told-to-redeem-later.md): a deposit that had to wait was told to "redeem later".
- [644](bug-644-what-leaves-no-trace.md): three losses that leave no trace under the member's words.
- [660](bug-660-closed-mint-waits-for-a-paused-guardian.md): in a closed mint, each step of `recover` waited for a paused guardian.
- [661](bug-661-snapshots-with-memory.md): snapshots with memory open a mint that has lost secured receipts.
- [680](bug-680-old-reserve-pays-a-lost-receipt.md): a reserve from before an accepted loss paid a receipt that was written off.
- [681](bug-681-shortfall-not-exact.md): the audit stated a shortfall as exact that was not.
- [682](bug-682-look-up-keeps-a-new-mint-closed.md): one look-up of a deposit kept a new mint closed for good.
- [683](bug-683-repair-ignores-amendments.md): a guardian with a damaged segment ignored its own amendments.
- [684](bug-684-upgrade-stops-deposits.md): upgrading the reserve from `977a911` stopped deposits.
- [685](bug-685-reserve-ignores-moved-file.md): the reserve ignored a federation file in which guardians had moved.
- [700](bug-700-lost-asks-held-the-window.md): lost asks held a fetch's window for a minute each.
- [701](bug-701-bad-sectors-in-one-chunk.md): another bad sector at each guardian, in one chunk, closed the mint.
- [702](bug-702-shared-flip-beside-own.md): a shared flipped bit stayed if each copy had damage of its own too.
- [703](bug-703-order-of-checks.md): a request with a bad output and a forged note got the wrong error.
- [704](bug-704-empty-list-in-the-config.md): `gateway_keys = []` stopped a guardian's start.
- [705](bug-705-leads-on-links-and-refusals.md): three leads that showed no bug.
- [740](bug-740-example-shop-hands-over-twice.md): the example shop handed an order over twice.
- [741](bug-741-waiting-deposit-counted-twice.md): a deposit that waited was counted twice.
- [742](bug-742-small-differences-of-the-wallets.md): small differences between the two wallets.
- [743](bug-743-rush-silences-a-shop.md): a rush silenced a shop for minutes.
- [744](bug-744-three-prices-with-a-fee.md): with a fee, a fresh deposit could not pay three prices offline.
- [760](bug-760-link-with-a-percent-sign.md): a link failed for a password with `%`, and the error printed the password.
- [761](bug-761-false-alarms-of-a-full-disk.md): a guardian in `disk_full` raised the wrong alerts.
- [762](bug-762-draft-of-a-key-file.md): a killed founder left a hidden copy of its keys.
- [763](bug-763-flipped-bits-in-all-checkpoints.md): one flipped bit in each checkpoint of each guardian closed the mint.
- [764](bug-764-worse-rot-in-all-checkpoints.md): worse rot in every checkpoint closed the mint. **Partly mended.**
- [765](bug-765-panic-when-votes-vanish.md): a guardian panicked when its votes were deleted.
- [780](bug-780-rows-vouch-for-a-lost-link.md): a reserve that had gone back took deposits after a wind-down.
- [781](bug-781-late-approval-does-not-wait.md): a late approval of a wind-down did not wait for the reserve.
- [782](bug-782-audit-waits-five-times.md): an audit waited five times for a guardian that hung.
- [783](bug-783-right-vote-thrown-away.md): a chunk was not rebuilt although most guardians had each byte.
- [784](bug-784-verdict-before-the-first-rows.md): an image that could not call out gave verdicts just after its start.
- [785](bug-785-rot-shared-by-half.md): a chunk was not rebuilt if half the guardians shared a bad part, and the rest another. **Partly mended.**
- [786](bug-786-lacking-a-link-hid-the-pins.md): an image that lacked an amendment ignored the guardians' pins.
- [800](bug-800-restore-spent-another-redemption.md): a restore spent the notes of another lost redemption.
- [801](bug-801-late-for-having-waited.md): a token that came in time was `late`.
- [802](bug-802-notes-of-the-lost-time.md): the web wallet writes off a lost redemption's notes that came in the lost time.
- [803](bug-803-two-deposits-plan-one-move.md): of two deposits at once from several accounts, one got a false 602.
- [804](bug-804-withheld-amendment.md): a gateway could hide an amendment from a wallet.
- [805](bug-805-deposits-at-once-waste-fees.md): deposits at once wasted transfer fees.
- [820](bug-820-example-shop-drops-an-order.md): the example shop signed `paid` for an order that it never recorded.
- [821](bug-821-recovered-rest-hides-its-sale.md): a recovered rest read "Done" while its sale lacked 900 of 1,000.
- [830](bug-830-underpaid-while-the-mint-is-silent.md): `request --wait` did not say what was missing while the mint was silent.
- [831](bug-831-one-token-two-orders.md): one token paid one order at the till, and another in the history.
- [832](bug-832-token-pasted-twice.md): the command line called a token damaged that was pasted twice.
- [833](bug-833-check-hid-the-shops-answer.md): `check` did not say what a shop had answered.
- [840](bug-840-reserve-keeps-a-lost-link.md): a reserve that had a lost amendment missed a later wind-down.
- [841](bug-841-unready-with-a-cut-link.md): with two guardians down and one link cut, `/ready` failed while the mint served.
- [842](bug-842-ordering-fills-a-thin-line.md): one guardian of seven does not catch up on 0.5 Mbit/s. **Open.**
- [843](bug-843-needed-thin-line-stalls.md): a mint that comes to need a guardian on 0.5 Mbit/s stalls. **Open.**
- [850](bug-850-eight-addresses-take-quic.md): clients at eight addresses can keep unlisted gateways on TCP.
- [851](bug-851-moves-in-another-order.md): a new invite dialled dead addresses if operators typed their moves in different orders.
- [852](bug-852-ten-seconds-of-delay.md): the mint closes while every packet takes over ten seconds. **Open.**
- [853](bug-853-move-that-nobody-informs.md): `setup move` lost to an amendment that no running server knew.
- [854](bug-854-password-still-printed.md): a link's password was still printed.
- [855](bug-855-password-that-is-no-text.md): `status` refused a password that is not UTF-8.
- [856](bug-856-empty-list-in-a-flag.md): an empty list in a flag or variable stopped a guardian's start.
- [870](bug-870-slow-start-leaves-a-later-row.md): an image that started slowly shut the true folders out.
- [871](bug-871-vote-waits-for-a-search.md): copies that would mend a chunk waited for a hopeless search.
- [872](bug-872-flip-in-the-only-copy.md): a flipped bit in the only copy of a segment was not undone.
- [873](bug-873-short-copy-gives-nothing.md): a segment that was cut short gave nothing of its last chunk.
- [874](bug-874-rotten-lists-of-hashes.md): a segment was not rebuilt if every copy's list of hashes was damaged too.
- [875](bug-875-halt-ends-on-a-fork.md): halted images reopen if they order the lost request again.
- [876](bug-876-clients-keep-a-lost-rotation.md): a client that had followed a lost rotation followed no later one.
- [890](bug-890-empty-shop-strands-a-token.md): a shop that holds no note can strand a token.
- [891](bug-891-wages-from-notes-at-hand.md): `pay_many` made bearer tokens of notes that an image had too.
- [892](bug-892-restore-forgets-keys.md): a restored wallet paid a key again. A key now fixes a tag.
- [893](bug-893-unlisted-word-strikes-a-row.md): a payroll paid a row that an unlisted word struck out.
- [899](bug-899-one-address-one-root.md): a payee that reuses an address recognizes a payer.
- [900](bug-900-restored-reserve-exports-again.md): a restored reserve exported a payout again.
- [905](bug-905-cashed-cheque-is-never-swept.md): a shop calls an order paid, and lacks its money. **Partly mended.**
- [901, 902](bug-901-restore-loses-later-entries.md): a restore lost all entries since the backup.
- [906](bug-906-stall-after-repaired-logs.md): no block is ordered after a log was repaired.
- [1000](bug-1000-no-restart-after-a-change-of-guardians.md): after a change of guardians, a sealed mint could never be restarted.
- [1001](bug-1001-gateway-drops-its-receipt.md): a restarted gateway threw its receipt away after a change of guardians.
- [1002](bug-1002-lost-seating-strands-clients.md): a restart that lost a seating stranded every client that had followed it.
- [1003](bug-1003-images-beside-a-newcomer.md): founders' images opened although an added guardian had later receipts. **Partly mended.**
- [1004](bug-1004-framed-after-a-new-reserve.md): once the reserve was replaced, honest guardians were convicted of an invalid batch.
- [1005](bug-1005-proofs-vanish.md): true proofs vanished after a restart or a change of guardians.
- [1006](bug-1006-audit-across-a-replacement.md): an audit that ran during a replacement called a sound mint "NOT backed".
- [1007](bug-1007-worker-number.md): after a renumbering, a worker dialled another organization's guardian.
- [1008](bug-1008-emptied-guardian-needs-the-reserve.md): after a change of size, an emptied guardian could not return while the reserve was down.
- [1009](bug-1009-two-guardians-at-one-address.md): a guardian was seated at another guardian's address.
- [1010](bug-1010-lost-era-file-after-a-replacement.md): after a replacement, a guardian that had lost `state/` could not start.
- [1011](bug-1011-new-invite-has-no-gateway.md): the invite that followed a change of guardians had no gateway.
- [1012](bug-1012-gateway-drops-needed-links.md): a gateway dropped the links that its receipt needed, and served disk images.
- [1013](bug-1013-seating-dropped-without-restart.md): a wallet dropped a seating that no restart had lost. **Partly mended.**
- [1014](bug-1014-distant-guardian-strands-clients.md): one distant guardian stranded clients after a restart had lost a replacement.
- [1015](bug-1015-newcomer-not-heard.md): images opened beside a running newcomer, if the reserve's machine had been silent.
- [1016](bug-1016-gateway-overwrites-its-proof.md): members who wait at a gateway erase its proof of a lost replacement.
- [1017](bug-1017-earlier-restart.md): a client took a restart from before a seating for the one that had lost it. **Partly mended.**
- [1018](bug-1018-too-few-stayers.md): after a restart has lost a replacement, clients need every guardian who stayed. **Partly mended.**
- [1019](bug-1019-made-up-seatings.md): former guardians could fill a guardian's memory with made-up rosters.
- [1030](bug-1030-image-erases-confirmed-records.md): a disk image erased confirmed records, from the mirror too.
- [1031](bug-1031-image-erases-a-second-mints-payout.md): with two mints, an image erased a settled payout of the second.
- [1032](bug-1032-restore-takes-an-abandoned-branch.md): a restore took an abandoned branch, and called itself whole.
- [1033](bug-1033-alone-takes-deposits.md): a reserve that was alone took deposits, and they were pinned without the mirror.
- [1034](bug-1034-go-alone-keeps-no-guard.md): `go-alone` did not stop exports unless the reserve had been restarted.
- [1035](bug-1035-balance-shown-and-lost.md): the reserve showed a balance that it then lost.
- [1036](bug-1036-closed-mint-gets-a-deposit.md): a restored reserve took deposits for a mint that had wound down.
- [1037](bug-1037-lease-outlasts-a-suspension.md): the lease on deposits outlasted a suspension of the reserve's machine.
- [1038](bug-1038-restore-strands-a-cash-out.md): a whole restore stranded a cash-out that was under way.
- [1039](bug-1039-new-disks-lose-the-mirror.md): replacing guardians' disks one at a time destroyed the only mirror.
- [1040](bug-1040-restore-misses-moved-guardians.md): a restore missed guardians that had moved, and advised `--accept-loss`.
- [1041](bug-1041-entries-made-alone.md): entries that were made alone passed for confirmed, and reached no guardian. **Partly mended.**
- [1042](bug-1042-books-of-a-restored-folder.md): the keeper could not read a restored folder's books before confirming it.
- [1043](bug-1043-restore-asks-the-former-witness.md): a restore asked only the former witness, and called itself whole.
- [1044](bug-1044-export-made-alone.md): an image exported again what the reserve had exported alone.
- [1045](bug-1045-refused-credit-forks-the-log.md): a refused credit forked the log of an outdated folder.
- [1046](bug-1046-one-payee-holds-up-all.md): one stranger's payee kept all members from their references.
- [1047](bug-1047-free-lines-in-the-journal.md): a stranger's enrolments grow the journal, even with a fee. **Partly mended.**
- [1048](bug-1048-drawer-from-before-the-upgrade.md): an undo from an earlier drawer lowers the drawer of a teller of 0.5.
- [1060](bug-1060-reversal-is-credited.md): a reversed transfer was credited, once or twice.
- [1061](bug-1061-batch-goes-to-one-member.md): a batch went to one member, or lost all its payers.
- [1062](bug-1062-made-payout-stays-open.md): a payout that the bank had made stayed open, and `cancel` paid it again.
- [1063](bug-1063-second-transfer-is-dropped.md): a second equal transfer was dropped, or withheld for a false reason.
- [1064](bug-1064-lost-key-pays-an-export-again.md): after a lost key an export was paid again, and a waiting cash-out never.
- [1065](bug-1065-reconcile-goes-by-days.md): `reconcile` passed a bank that was short, or failed a sound one.
- [1066](bug-1066-payee-spoils-the-export.md): one member's payee could spoil the file that pays everybody.
- [1067](bug-1067-one-cent-stops-imports.md): in a mint of whole euros, one cent stopped all imports.
- [1068](bug-1068-return-names-the-reserve.md): a returned transfer was shown as the reserve's own, and sent back to it.
- [1069](bug-1069-import-slows-with-old-transfers.md): an import slowed with every old unmatched transfer.
- [1070](bug-1070-full-export-hides-the-rest.md): a full export did not tell that more waited.
- [1071](bug-1071-spent-credit-is-not-undone.md): a reversed credit stays with a member who has paid since. **Partly mended.**
- [1072](bug-1072-small-cash-outs-cost-the-keeper.md): many small cash-outs cost the keeper the bank's charges. **Open.**
- [1073](bug-1073-debit-books-the-wrong-payout.md): a fee, or the sum of other payouts, booked a payout that the bank had rejected.
- [1074](bug-1074-details-reverse-again.md): the details of a bare reversal took a second credit.
- [1075](bug-1075-reversal-beside-a-look-alike.md): a reversal was taken for certain beside a credit that may be a repeat.
- [1076](bug-1076-repeated-debit-takes-the-refund.md): a second sight of a payout's debit took its refund away.
- [1077](bug-1077-reversal-misses-its-credit.md): a reversal with a charge, an id of its own or only a batch's sum left its credit with the member.
- [1078](bug-1078-lost-key-misreads-old-payouts.md): after a lost key a true export was refused, and a later send-back vanished.
- [1079](bug-1079-booked-debit-is-not-counted.md): `reconcile` passed a short bank after `book`.
- [1080](bug-1080-sound-files-are-held-back.md): a batch that fits was listed, and a statement's pages were refused.
- [1081](bug-1081-reversal-takes-the-earlier-credit.md): a reversal undoes an equal credit of a few days before, and its own is listed.
- [1090](bug-1090-order-is-paid-twice-after-a-restore.md): a restored shop takes a second payment for one order.
- [1091](bug-1091-failed-transfer-is-paid-after-a-restore.md): a restored shop pays a refund or payout that had failed.
- [1092](bug-1092-refunds-exceed-their-order-after-a-restore.md): after a restore, refunds exceed their order.
- [1093](bug-1093-shop-answers-before-it-has-asked.md): a restored shop answers before it has asked the ledger.
- [1094](bug-1094-shop-forgets-keys-and-gateways.md): a shop forgets new keys, and stays on a gateway that is gone.
- [1095](bug-1095-statement-leaves-money-out.md): after a restore, the shop's statement does not add up.
- [1096](bug-1096-shops-pages-count-cents.md): by its manual, a shop sells at a hundredth of its prices.
- [1097](bug-1097-till-reads-older-sales.md): a till's key reads older sales.
- [1098](bug-1098-shop-answers-from-an-old-image.md): a shop on an old disk image takes a removed key, and answers from its old state. **Partly mended.**
- [1099](bug-1099-payroll-misses-a-row-behind-a-gap.md): on a restored wallet, a payroll pays a row twice.
- [1100](bug-1100-replaced-webhook-secret-comes-back.md): a restored shop signs its webhooks with a secret that was replaced. **Partly mended.**
- [1101](bug-1101-cancelled-order-is-open-after-a-restore.md): after a restore, a cancelled order takes money, and a removed code sells. **Partly mended.**
- [1102](bug-1102-refund-that-was-taken-back-stays-done.md): a refund that the owner has taken back stays `done`.
- [1103](bug-1103-slips-of-the-shops-queues.md): transfers wait for each other, pauses add up, and two shops share an event's id.
- [1104](bug-1104-image-before-a-payout.md): an image is not noticed if only a payout of notes at hand came after it.
- [1105](bug-1105-image-before-a-restore.md): an image from before a restore is never noticed.
- [1106](bug-1106-taken-back-refund-is-paid-anew.md): a restored shop pays a refund anew that was taken back.
- [1107](bug-1107-refund-passes-for-another-order.md): after a restore, one order's refund passes for another's.
- [1108](bug-1108-image-before-a-whole-payout.md): an image from before a payout of the whole balance is not noticed.
- [1109](bug-1109-refused-payout-is-paid-after-a-restore.md): a payout that an empty shop has refused is paid when it is repeated after a restore.
- [1110](bug-1110-void-key-while-an-image-starts.md): a removed API key works while an image waits for the mint.
- [1111](bug-1111-one-payout-holds-refunds-up.md): one payout that waits for the reserve holds each refund up.
- [1120](bug-1120-half-paid-transfer.md): a half-paid transfer says that it has paid nothing.
- [1121](bug-1121-repeat-says-never-paid.md): a key's repeat says that nothing was paid.
- [1122](bug-1122-key-paid-while-taken-back.md): a key reads as paid while its token is taken back.
- [1123](bug-1123-payroll-trusts-the-clock.md): a payroll pays nobody after the clock has gone back.
- [1124](bug-1124-restore-never-ends.md): a wallet with a long past can never be restored.
- [1125](bug-1125-cash-out-without-its-payee.md): a restored reserve strands a cash-out.
- [1126](bug-1126-refused-payment-exceeds-its-fee.md): a payment that the shop refuses costs more than its fee.
- [1127](bug-1127-history-does-not-add-up.md): the command line's history does not add up.
- [1128](bug-1128-amendments-come-too-late.md): the command line hears of amendments too late.
- [1129](bug-1129-named-gateway-is-passed.md): a payment goes past a gateway that is named.
- [1130](bug-1130-deposit-prints-two-objects.md): `deposit --wait --json` prints two objects.
- [1131](bug-1131-too-many-notes-to-pay.md): the library cannot pay an amount that takes over about 7,500 notes.
- [1132](bug-1132-update-outgrows-its-readers.md): after many rotations, a mint update no longer helps an offline payee.
- [1133](bug-1133-history-misses-unpaid-notes.md): the history missed notes that an overdrawn mint could not reissue.
- [1150](bug-1150-backup-replaces-a-later-one.md): a backup replaces a later one.
- [1151](bug-1151-shop-backup-replaces-any-file.md): `shop backup` replaces any file.
- [1152](bug-1152-backup-misses-a-links-target.md): a backup replaces a symbolic link, and misses its target.
- [1153](bug-1153-damaged-table-pays-more.md): a damaged table is restored as whole, and refunds 70.00 for 30.00. **Open.**
- [1154](bug-1154-backup-with-a-damaged-key.md): a backup succeeds with a damaged key.
- [1155](bug-1155-restore-into-the-own-folder.md): a restore into the reserve's own folder succeeds, and the reserve never starts.
- [1156](bug-1156-spent-fees-are-paid-out.md): fees that have covered a loss are paid out.
- [1158](bug-1158-tellers-double-tap.md): a teller's double tap wipes the order to hand out cash.
- [1159](bug-1159-new-key-credits-again.md): a change of a teller's key credits the last entry again.
- [1160](bug-1160-teller-is-told-no.md): after a restore, a teller is refused an entry that was made.
- [1161](bug-1161-teller-commands-lose-their-answers.md): `teller add` and `teller remove` cannot be repeated.
- [1162](bug-1162-drawer-ignores-an-undo.md): a drawer's sum counts cash that the keeper has undone.
- [1163](bug-1163-stolen-key-passes-its-limit.md): a stolen teller's key credits more than its limit.
- [1164](bug-1164-second-mint-with-other-decimals.md): a second mint with other decimals makes 5,000.00 EUR of 50.00.
- [1165](bug-1165-founding-deletes-another-key.md): `setup run` deletes another key than its own.
- [1166](bug-1166-original-becomes-a-copy.md): one start without a free inode makes the reserve take its own folder for a copy.
- [1167](bug-1167-second-mints-top-up-is-refused.md): the top-up that `recover adopt` prints for a second mint is refused.
- [1168](bug-1168-doctor-misses-the-moves.md): `doctor` misses amended addresses that the invite's gateway knows.
- [1169](bug-1169-roots-backup-stops-pruning.md): after a backup by root, the mirror never shrinks.
- [1200](bug-1200-a-sale-with-two-requests.md): a paid sale stayed open, and was paid again.
- [1201](bug-1201-successor-at-another-reserve.md): a redemption to a successor's account could strand everything.
- [1202](bug-1202-words-after-the-mint-is-off.md): once a wound-down mint was off, the words reached nothing at the reserve.
- [1203](bug-1203-earlier-payout-accounts.md): Without the mint, the words do not find a payout account. **Partly mended.**
- [1204](bug-1204-reload-at-the-outcome.md): a reload just as a redemption ended showed an empty form.
- [1205](bug-1205-change-made-twice.md): a payment that was cut off paid for its change twice.
- [1206](bug-1206-cash-at-the-counter.md): cash that waited at the counter was shown nowhere.
- [1207](bug-1207-totals-and-taps.md): totals followed the search, and the till took a second tap.
- [1208](bug-1208-which-fee-is-charged.md): operators could not see which fee was charged.
- [1230](bug-1230-killed-on-trial-never-follows.md): a guardian that was killed during a staged switch never followed the others.
- [1231](bug-1231-staged-program-hangs.md): a staged program that hung kept the mint closed.
- [1232](bug-1232-a-pause-starts-the-switch.md): a pause of f+1 guardians started a staged switch early.
- [1233](bug-1233-newcomer-cannot-stage.md): a newcomer that served on from `setup join` could not stage a program.
- [1234](bug-1234-newcomers-clock.md): a newcomer whose clock was put back between two runs got no seat.
- [1235](bug-1235-silent-guardian-holds-up-the-newcomer.md): one silent guardian at a handover closed the mint for 20 to 45 s.
- [1236](bug-1236-outage-cancels-the-overlap.md): an outage at the end of the notice cancelled the overlap.
- [1237](bug-1237-disk-fills-at-once.md): a disk that filled at once ended the guardian.
- [1238](bug-1238-certificates.md): `serve` used up its authority's limits, ignored a change of authority, and said that it was ready too soon.
- [1239](bug-1239-open-keeps-a-stale-file.md): `setup open` printed a link that its own gateway could not serve.
- [1240](bug-1240-power-cut-with-one-guardian-dead.md): with one guardian dead, a power cut closes the mint until operators act. **A limit of the design.**
- [1241](bug-1241-roster-change-needs-the-reserve.md): a change of guardians stops all payments while the reserve is down. **Partly mended.**
- [1242](bug-1242-true-folders-stay-closed.md): true folders stay closed after images have ordered one block. **Open.**
- [1243](bug-1243-cheat-that-deals-last.md): a cheat that dealt last could force a new deal, again and again.
- [1244](bug-1244-second-replacement-needs-a-sixth.md): a second replacement waits for a guardian that was off during the first. **A limit of the design.**
- [1245](bug-1245-ready-while-no-note-is-issued.md): guardians say that they are ready while no note is issued. **Open.**
- [1246](bug-1246-lies-of-an-ended-era.md): a cheat that stamps an ended era on its lies is not named. **Open.**
- [1247](bug-1247-only-backups-cannot-restart.md): if only backups of the guardians are left, the guide's restart cannot begin.
- [1248](bug-1248-lost-payout-of-fees.md): after a restart had lost a payout, the audit said "NOT backed" for good.
- [1300](bug-1300-crowd-stops-a-gateway.md): a crowd brings a gateway to nothing. **Partly mended.**
- [1301](bug-1301-questions-cap-a-gateway.md): a gateway serves at most 1,111 wallets a second.
- [1302](bug-1302-collapse-outlasts-a-burst.md): gateways stay collapsed after a burst or a power cut. **Partly mended.**
- [1303](bug-1303-full-mirror-stops-the-reserve.md): a full mirror stops transfers, deposits and redemptions. **Open.**
- [1304](bug-1304-panic-in-quic.md): a panic in the parser of QUIC would stop a guardian. **Open.**
- [1305](bug-1305-conversion-stops-at-a-rotten-batch.md): `recover convert` could not accept the loss of a rotten batch.
- [1306](bug-1306-large-mint-cannot-shrink.md): a large mint soon cannot remove a guardian. **Open.**
- [1307](bug-1307-later-guardian-cannot-move.md): a guardian that joined later could not move while the mint was closed.
- [1309](bug-1309-fork-from-before-the-keys.md): run files can open a fork from before the block keys. **Open.**
- [1310](bug-1310-peak-through-faults.md): 15,000 requests a second are not held through faults. **Open.**
- [1311](bug-1311-full-size-is-unshown.md): races, a liar and a return miss their limits at full size. **Open.**
- [1312](bug-1312-seating-pauses-the-mint.md): a change of guardians pauses the mint, and its backlog drains slowly. **Partly mended.**
- [1313](bug-1313-higher-rates-fail.md): the highest rates, and sixteen guardians on thin lines, miss their limits. **Open.**
- [1314](bug-1314-cold-billion-is-slow.md): a billion spent notes with a cold cache miss the limit on latency. **Open.**
- [1315](bug-1315-redemptions-queue.md): thousands of redemptions a second take ten seconds. **Open.**
- [1316](bug-1316-busy-shop-is-slow.md): at 500 sales a second, a shop's slowest take four seconds. **Open.**
- [1317](bug-1317-sudden-changes-cost-seconds.md): a sudden load, a slow disk or a silent gateway costs seconds. **Open.**
- [1318](bug-1318-slow-return-after-partitions.md): after minutes of changing partitions, service returned late.
- [1319](bug-1319-cheats-cost-latency.md): cheats and floods can take the slowest requests over a second. **Open.**
- [1320](bug-1320-long-restores-are-slow.md): a restore of a long past takes minutes. **Open.**
- [1321](bug-1321-laxer-tests.md): checks that had become laxer, or failed by chance. **Open.**
- [1323](bug-1323-slow-mint-counts-as-offline.md): while the mint is slow, a copy of a wallet hands out spent notes.
- [1324](bug-1324-shop-in-the-reserves-folder.md): the keeper's `HARBORMINT_DATA` sends the shop into the reserve's folder.
- [1325](bug-1325-audit-hides-the-copy.md): after a restore of a busy reserve, the audit never named the copy.
- [1326](bug-1326-wrong-clock-dates-later-lines.md): one wrong clock dated all later lines of the reserve's statement. **Partly mended.**
- [1327](bug-1327-smaller-untruths-of-commands.md): smaller untruths of commands and screens. **Open.**
- [1328](bug-1328-rotations-weigh-on-workers-and-the-mirror.md): very many rotations slow a worker, and fill the mirror. **Open.**
- [1329](bug-1329-what-the-mirror-can-miss.md): in rare cases, the reserve's mirror can miss a change. **Partly mended.**
- [1400](bug-1400-strangers-take-all-files.md): the benchmark's strangers took all its open files.
- [1420](bug-1420-a-ban-lapses-while-the-liar-lies.md): a guardian that never stopped lying was trusted again every 30 s.
- [1440](bug-1440-first-votes-are-dropped.md): guardians that started together lost their first term.
- [1441](bug-1441-slow-first-dials.md): they were slow to find each other.
- [1450](bug-1450-answers-of-those-who-stayed.md): a client that had followed a replacement took answers from the images of those who stayed.
- [1451](bug-1451-backups-of-an-earlier-era.md): backups from before the present era could not restart the mint.
- [1452](bug-1452-late-holder-is-never-probed.md): guardians on backups did not fetch from a true folder that was found late.
- [1460](bug-1460-import-builds-temporary-tables.md): an import took three times the CPU of release 0.5. **Partly mended.**
- [1470](bug-1470-abort-of-an-ended-transaction.md): the web wallet aborted a transaction that the browser had ended.
- [1480](bug-1480-full-link-collapses-a-gateway.md): a crowd that fills a gateway's link collapses it. **Open.**
- [1481](bug-1481-slower-tail-with-two-bad.md): with two bad guardians, the slowest requests seemed to take longer than in release 0.5. **Not confirmed.**
- [1482](bug-1482-thin-links-answer-late.md): a burst on thin links is answered too late. **Open.**
- [1483](bug-1483-one-address-holds-every-place.md): one address could hold every place at the door. **Partly mended.**
- [1484](bug-1484-flood-behind-a-proxy.md): behind a named proxy, one caller had the other members turned away.
- [1485](bug-1485-slow-line-dials-twice.md): on a slow line without HTTP/2, the wallet took a sound mint for silent.
- [1486](bug-1486-second-address-is-never-tried.md): a gateway's second address was never tried.
- [1487](bug-1487-goaway-goes-to-the-guardians.md): an orderly end of an HTTP/2 connection sent a payment to the guardians.
- [1488](bug-1488-socks-proxy-at-port-80.md): a SOCKS proxy with no port was called at port 80.
- [1490](bug-1490-cash-at-the-counter-is-forgotten.md): the web wallet called words empty whose cash waited at the counter.
- [1491](bug-1491-teller-is-asked-about-the-last-member.md): the teller's page asked about an earlier member.
- [1492](bug-1492-refund-link-opens-nothing.md): a refund's link opened nothing.
- [1493](bug-1493-old-names-of-time-zones.md): the till had no takings in a time zone with an old name.
- [1494](bug-1494-formula-after-a-semicolon.md): the web wallet's history file let a formula through after a semicolon.
- [1495](bug-1495-double-tap-removes-a-request.md): a double tap removed a half-paid sale from the open requests.
- [1496](bug-1496-damaged-definitions.md): a backup whose tables had damaged definitions passed for sound.
- [1497](bug-1497-seated-newcomer-does-not-serve.md): `setup join` took its seat and then ended.
- [1500](bug-1500-deleted-mirror-counts-as-stored.md): a guardian whose mirror was deleted went on saying that it had stored it.
- [1501](bug-1501-backup-of-a-forked-image.md): the backup of an outdated image did not restore from a pruned mirror.
- [1502](bug-1502-confirm-erases-entries-made-alone.md): `reserve confirm` gave up entries made alone, and did not say so.
- [1560](bug-1560-operators-ignore-a-failure.md): the benchmark's operators ignored a command that failed.
- [1561](bug-1561-simulated-operators-wait-for-a-cheat.md): simulated operators waited for ever for a cheat's pledge.
- [1562](bug-1562-young-mint-waits-for-an-old-row.md): a young mint stays closed, for a row "from before the upgrade".
- [1600](bug-1600-links-dropped-for-a-minute.md): a reserve that heard late of a restart lacked the later links for a minute.
- [1601](bug-1601-cheats-stay-in-the-first-era.md): the lab's cheats could not attack the ordering of a later era.
- [1602](bug-1602-damaged-era-file-stops-a-guardian.md): a guardian whose era file was damaged in both copies never started again.
- [1620](bug-1620-lost-request-goes-round.md): after partitions, ordering can return and then stall for 15 s more. **Open.**
- [1640](bug-1640-paid-order-is-open-after-a-restore.md): an order that was paid is open after a restore.
- [1641](bug-1641-command-keeps-the-shop-from-starting.md): `key remove` at a stopped shop makes its start fail.
- [1650](bug-1650-entering-an-era-drops-the-log.md): a backup that entered a later era dropped blocks with no copy.
- [1651](bug-1651-true-folder-after-a-reversion.md): after a reversion, a guardian on its true folder ended at every start.
- [1652](bug-1652-leaver-cannot-return.md): a leaver that a reversion seated again could not start on its last folder.
- [1653](bug-1653-tilt-beside-0-5.md): beside guardians of 0.5, a cheating dealer could stop new notes. **Partly mended.**
- [1654](bug-1654-words-miss-a-lock.md): the words miss some locks that were taken offline. **Open.**
- [1655](bug-1655-repeated-send.md): a `send` or `lock` that is killed and run again without `--key` pays twice.
- [1656](bug-1656-offline-payment-has-no-proof.md): a payee can deny an offline payment of its request, or keep two. **Open.**
- [1657](bug-1657-former-guardians-frame.md): f+1 former guardians can frame an honest one. **Open.**
- [1658](bug-1658-fork-with-the-reserves-help.md): with a leaver and f cheats, the reserve can fork the ledger. **Open.**
- [1659](bug-1659-spoiled-lock.md): a payer who does 2^64 work can spoil a final locked token. **Open.**
- [1661](bug-1661-slips-of-the-rations.md): two slips of the reserve's rations.
- [1662](bug-1662-refunds-number-after-a-restore.md): after a restore, a refund's `operation` named another customer's refund.
- [1663](bug-1663-a-test-of-a-race-may-not-race.md): a test of two devices that race failed when they did not.
- [1664](bug-1664-a-test-of-stand-ins-counts-too-late.md): a test of stand-ins counted the wrong thing.
- [1665](bug-1665-old-mint-has-no-whole-run.md): the probe has never passed a whole run on an old mint. **Open.**
- [1666](bug-1666-reconcile-trusts-an-earlier-download.md): `reconcile` passed a short bank, by the balance of an earlier download.
- [1667](bug-1667-joined-files-credit-twice.md): bank files that were joined into one credited a transfer twice.
- [1668](bug-1668-payroll-strands-money.md): a payroll or a shop paid an account that only a successor's wallet has.
- [1669](bug-1669-three-zeros-pay-a-thousandfold.md): with no decimals, one column of wages was read in two ways.
- [1670](bug-1670-restore-leaves-the-words-to-the-shell.md): at a terminal, `restore` left the pasted words to the shell.
- [1671](bug-1671-payroll-calls-paid-rows-unpaid.md): with the mint silent, a restored wallet called paid rows unpaid.
- [1672](bug-1672-reconcile-misses-a-notification.md): `reconcile` can misjudge the closing day until the next day's statement. **Open.**
- [1673](bug-1673-three-texts-were-misread.md): three texts were read in part, with no objection.
- [1674](bug-1674-go-alone-calls-a-sound-folder-damaged.md): `go-alone` called the folder of a busy reserve damaged.
- [1675](bug-1675-backup-of-an-image-loses-the-spare-log.md): the backup of a disk image, in another folder, lost entries that were made alone.
- [1676](bug-1676-restored-order-reads-pending.md): just after a restore, a shop can answer from its backup. **Open.**
- [1677](bug-1677-run-file-vouches-for-a-later-image.md): images of one era leave a run file that vouches for images of the next. **Open.**
- [1678](bug-1678-simulated-member-keeps-a-note-twice.md): a simulated member kept one note twice.
- [1700](bug-1700-earlier-backup-gives-up-the-spare-log.md): a restore from an earlier backup gave up what the spare log had.
- [1740](bug-1740-unheard-handover.md): guardians that had missed a handover at the reserve never took it from their peers.
- [1741](bug-1741-newcomers-operator-has-no-seat.md): a later guardian's operator can be told that it has no seat. **Open.**
- [1742](bug-1742-lagging-gateway-rejects-a-deposit.md): a gateway that has missed a change of guardians can reject a true deposit. **Open.**
- [1760](bug-1760-whole-purse-read-for-each-record.md): Node's store read an old wallet again for each record that it became.
- [1761](bug-1761-every-start-checks-every-share-key.md): each wallet command checked every share key that the mint had ever had.
- [1762](bug-1762-refusals-on-credit.md): refusals of pipelined calls put a gateway's budget in debt.
- [1763](bug-1763-newcomer-needs-the-reserve.md): a later guardian with an empty disk needs the reserve. **Partly mended.**
- [1764](bug-1764-cheats-cannot-read-tagged-votes.md): the lab's cheats could not read the votes of a later era.
- [1780](bug-1780-accepted-deposit-is-never-collected.md): an accepted deposit stayed pending once a guardian and the reserve were replaced.
- [1781](bug-1781-lost-key-debits-anothers-cash-out.md): after a lost key, one member's waiting cash-out was taken for another's payout. **Open.**
- [1782](bug-1782-lost-key-strands-cash.md): after a lost key, cash that waited at the counter was on no list.
- [1783](bug-1783-upgraded-cash-out-says-unpaid.md): the repeat of a cash-out that release 0.5 had paid ended as a failure.
