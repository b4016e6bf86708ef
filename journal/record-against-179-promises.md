# A record against 179 promises

A separate test recorded three runs of `2f2188b`, with about 9,600 receipts, amid kills, reboots, backups, lost disks, signed restarts and an upgrade from `c2d3a44`. They show no wrong answer and no loss.
It also ran about 40 scenes of the probe, and a script for each of seven open bugs. Its rates were low, and it left out the web wallet.

97 promises were kept, 17 broken and 65 not reached. "Kept" means only that those runs show no breach, and many were tried only in part: an open bug that was not run may still break one.
The P numbers are [the list's](../docs/promise-list.md). The N numbers come from the documents of `c2d3a44`.

| | promise | result |
|---|---|---|
| N1 | Killing, pausing, cutting off or restarting any node may cost time, but never a right answer. No bound of f is stated. | kept |
| N2 | A node that comes back with an old or empty disk catches up before it votes or answers. | **broken**: 221, 203 |
| N3 | Data that was confirmed as saved is never lost. | **broken**: 221, 203 |
| N4 | Data that cannot be replaced is never lost. | kept |
| N5 | A program that follows the user documents keeps working in each later release. | **broken**: 477 |
| N6 | Stored data opens whole in every later release: data folders, key files, the reserve, wallets, browser data, tokens, invites. | kept |
| P1 | Each note is spent at most once. | **broken**: 203 |
| P2 | Of concurrent spends of one note, exactly one succeeds. | kept |
| P3 | A request with a receipt is saved, also if all are killed at once. | **broken**: 203 |
| P4 | Its outputs can always be issued, even if any f crash at once. | kept |
| P5 | Every honest guardian applies the same sequence of changes. | **broken**: 203 |
| P6 | A client never sees spend state older than a receipt that it holds. | kept |
| P7 | Value issued never exceeds deposits minus redemptions. | kept |
| P8 | With more than f unreachable, new requests wait or are turned away. | kept |
| P9 | The ledger never forks, also with more than f unreachable. | **broken**: 203 |
| P10 | Any t shares give the one valid signature. Fewer do not. | kept |
| P11 | Guardians cannot link an issue to its spend. Today: by serial or signature, even all n. | kept |
| P12 | Members deposit, get notes in powers of two, pay offline, and redeem or reissue. | kept |
| P13 | Members are served while any f crash or cheat, for as long as that lasts. | **broken**: the first fix of 206 |
| P14 | One note sent to three guardians within 5 ms has one winner and stalls nobody, at 300 million entries and 15,000 a second. | kept |
| P15 | A guardian whose shares are all invalid does no harm, at full rate. | kept |
| P16 | That liar is identified. | kept |
| P17 | After an hour away a guardian catches up on 50 million changes, without replay from the beginning. | kept |
| P18 | Catching up does not slow the live guardians. | not reached |
| P19 | The mint serves 15,000 reissues a second with over 300 million spent notes. | not reached |
| P20 | It is a Chaumian mint with threshold blind signatures over Byzantine atomic broadcast, in Rust. | kept |
| P21 | A deposit is credited once, and a redemption paid once. | kept |
| P22 | Neither a gateway nor f guardians can steal or redirect money. | kept |
| P23 | Nor can they block it for ever. | kept |
| P24 | A final refusal stays final and spends nothing. Losers keep their other notes. | kept |
| P25 | A request sent again, at any time, gives the same outcome and shares. | kept |
| P26 | Bad input gets the 1xx error of the first check that fails, and leaves no trace. | kept |
| P27 | A refused request pays nothing. An accepted one pays once, from due to due + `note_fee`. | kept |
| P28 | A guardian's reading is true at its position, which is never before one that it had signed. | kept |
| P29 | No proof can be made against an honest guardian. One that signs a lie is named, with a proof that holds offline. | kept |
| N7 | "Spent" or a record settles on f+1 answers, and "unspent" or none on t. Memos and restore notices settle likewise. | kept |
| N8 | Gateway errors are JSON: HTTP 400 for 1xx, 413 for 102, 504 for 302, and 503 with `Retry-After` for 301, 303 and 304. | kept |
| N9 | A gateway speaks HTTP/1.1 and 2, allows any origin, and each call is safe to repeat. Another `Harbormint-Version` gets 302. | not reached |
| N10 | A guardian sends a kind of notice or statement only in answer to a query at least as new. A number keeps its meaning for ever. | kept |
| N11 | A guardian keeps a watch for 20 s or sends notice 7. Divided shares give the same signature as plain ones. | kept |
| N12 | Beyond f, an overdraft closes its keyset at every guardian. The reserve pays no more than it took in for it. | not reached |
| N13 | No ordered entry can stop a guardian. | kept |
| N14 | All promises hold for 4 to 31 guardians, with f = ⌊(n−1)/3⌋ and t = n−f. | not reached |
| N15 | Fewer than t cheats cannot have a forged note accepted. | kept |
| P30 | A guardian with an old or empty disk catches up before it votes or answers. | kept |
| P31 | Damaged or missing files are noticed and fetched again unaided. Nothing is answered from them. | kept |
| P32 | After any kills, freezes, partitions or power cuts, service returns unaided once five vote. The check allows 60 s. Amended: a rebooted guardian needs the reserve unless t others vote. | **broken**: the first fixes of 206 and 432 |
| P33 | If more than f lose their disks, the mint stays closed, forks nothing and destroys no last copy. The true folders reopen it. | kept |
| P34 | A failed write stops a guardian with a message. Amended: under the disk margin it turns requests away but answers reads and collects, then waits in `disk_full`, and resumes with room. | kept |
| P35 | The key file is the whole backup. It and an empty folder bring a guardian back. | kept |
| P36 | Logs are pruned after certified checkpoints. Disk grows by about 240 bytes a request (180 in the old list), plus a few GB. | kept |
| N16 | After every start a guardian signs nothing until a fresh block, its run file or the reserve's rows confirm its folder. No timeout opens the gate. | kept |
| N17 | After kills or upgrades without a reboot, even of all at once, guardians start without the reserve. | kept |
| N18 | While t others run, any start needs neither run file nor reserve. Deleting a stopped guardian's run file is always safe. | kept |
| N19 | Beyond f, a secured receipt survives any number of restored or emptied folders, with f cheats. While the reserve is up, securing takes a quarter of a second, a round trip and an fsync. | kept |
| N20 | Backups that wait or recover do no harm. With the true folders back, the mint opens by itself. | **broken**: the first fix of 432 |
| N21 | A new mint opens, also on empty folders, once five run and the reserve knows it. One that has been open never starts from nothing. | kept |
| N22 | Within f, nothing forks even if the reserve lies. | not reached |
| N23 | A rollback is noticed, and shown as `lost_disk`, once f+1 honest peers have saved something later. A missing `ordering-log/`, `-votes/` or `-standing/` is noticed alone. | not reached |
| N24 | A guardian shown a receipt that its ledger lacks halts, tells the others, and stays halted after a restart. It then answers nobody and orders no payout. | kept |
| N25 | A gateway saves its newest receipt ten times a second, and shows it after a restart. Guardians compare the reserve's payouts every 30 s. | kept |
| N26 | A damaged file is moved to `damaged-*`, byte for byte, before it is replaced. No log there is ever deleted. Foreign files are left alone. | not reached |
| N27 | A segment or log that is damaged at every guardian is rebuilt, unless all lack the same part. One flipped bit in a record, header, vote or `ordering-standing/` is repaired even at all. | kept |
| N28 | A backup's log or segment can be handed in as the guide says. A wrong backup does no harm. `damaged-*` may be deleted while the guardian runs. | not reached |
| N29 | A folder of a later version, of another guardian, or in use stops the start with the listed message, and costs no file. | kept |
| N30 | Three epochs after the last certified checkpoint the mint turns requests away. Reads go on. Service returns unaided once five sign. | kept |
| N31 | Beyond f, five operators, the reserve and one whole ledger reopen a closed mint. Notes, receipts, invites, wallets and gateways need no change. | **broken**: 443 |
| N32 | Fewer than t approvals change nothing. Plain `recover` signs nothing. `withdraw` takes an approval back before the fifth. | kept |
| N33 | After the fifth seal no guardian votes or answers in that era. An era has one successor, however many go back to backups. | kept |
| N34 | A restart loses nothing up to the reserve's rows, and no option overrides that. A later receipt survives if f+1 honest signers kept their folders. | kept |
| N35 | After the fifth `restart`, guardians open by themselves, and one that was off follows. A cheat cannot strand the new era. | kept |
| N36 | After `--accept-loss`, positions leap by 10¹², no earlier receipt halts the mint, and no proof spans two eras. | kept |
| P37 | Only progress depends on timing. It needs t honest guardians with some bounded delay. Clocks need not agree. | kept |
| P38 | Members are served through floods, forgeries, junk and idle connections on any port. | kept |
| P39 | Every queue is bounded. A cheat's junk fills neither memory nor disk. | **broken**: 231 |
| P40 | Calls over the rate get 301 with a wait, over the size 102, and over 256 items 104, 105 or 116. Calls within the limits pass. | kept |
| N37 | A link that loses packets moves to QUIC within about a second, with no setting and no root. | not reached |
| N38 | Without UDP a link stays on TCP. If UDP stops later, links pause 3 s and return on TCP. | not reached |
| N39 | A stranger's datagram is never answered. Only peers, workers, listed gateways and 32 clients with an accepted request get QUIC. | kept |
| N40 | A full link or too much load is no halt. The excess is turned away, and service recovers after it. | not reached |
| N41 | An idle guardian makes no views, writes nothing, takes about 0.8% of a core and sends about 0.9 GB a day. | not reached |
| N42 | In a quiet mint a dead leader is replaced in about 3 s, or as soon as a request comes. A starting guardian gets its fresh block. | kept |
| N43 | A leader that is dead, slow or censors a lane loses its term. | kept |
| N44 | Only false signed data mutes a peer, for 5 s. No sound guardian is muted. | not reached |
| N45 | All strangers together get a sixteenth of a guardian's cores. Gateways are served as usual meanwhile. | not reached |
| N46 | A gateway in `--gateway-keys` has its full rate from its first second, also in a flood. Listing gives no say over money. | not reached |
| N47 | A guardian whose name has an IPv6 address listens there too. Clients race a name's addresses. | not reached |
| N48 | On the stated machines: about 25,000 a second with p99 under 1 s, 12,700 without IFMA, 5,000 through 0.5% loss and 1,000 through 2%. | not reached |
| N49 | `--memory-mb` says how much a guardian may use. The least is 384. The default is three quarters of the machine, or of its least container limit. | not reached |
| N50 | With less memory a guardian reads more, and never answers wrongly. A billion spent notes fit in 2 GB. | not reached |
| N51 | A lost or damaged `index/` or `outlines/` is made again from the segments. Answers stay right meanwhile. | not reached |
| N52 | Open files and the time to start do not grow with the ledger. | not reached |
| N53 | A listed worker is at work within 3 s, with no restart. Workers can be stopped, added or upgraded at any time. | kept |
| N54 | A late job goes to another worker or to the guardian's cores. A worker that is silent for 5 s is dropped, and dials again. | kept |
| N55 | Only a listed key of the same release gets the shares. Unlisting ends its links. No worker gets the key that votes. | kept |
| N56 | No share leaves a guardian or worker before its request is accepted. | kept |
| N57 | Every `HARBORMINT_CURVE` gives the same verdicts and shares. The log's first line names the one in use. | not reached |
| P41 | `/ready` is 200 and `status` exits 0 only while the guardian and the mint serve. Otherwise they give the reason within 5 s. A gateway's is 200 while t are ready. | kept |
| P42 | Each alert's metric exists. It fires in its trouble, and not in health. | kept |
| P43 | A rolling restart keeps the mint open. Gateways restart at any time. Different protocol versions refuse each other, say so, and leave data alone. | kept |
| P44 | A move changes only addresses. The id, notes, receipts and old invites stay good. Another mint's file is refused. | kept |
| P45 | The ceremony has no dealer, survives restarts, and ends in one fingerprint. Fewer than t founders can neither learn nor choose a key. | kept |
| P46 | Only their owner can read secrets. With no password the dashboard is local. A gateway with a certificate serves only HTTPS. Sessions are encrypted. | kept |
| N58 | The upgrade from `977a911` needs nothing drained or converted. The mint pauses from the third stop to the fifth start. Two may follow later. | not reached |
| N59 | A guardian changes its folder only once five run the new program. Until then the old one still runs on it. Afterwards it refuses it. | not reached |
| N60 | Gateways and wallets still speak version 1, so those of `977a911` work at an upgraded mint that has no unit. | not reached |
| N61 | Key files of version 1, and a reserve's folder of any earlier release or of `4fccf01`, open. A signed restart ends a halt that `977a911` saved. | not reached |
| N62 | `guardian.toml` takes any option. Flags come first, then the environment, then the file. The systemd unit works as the guide installs it. | not reached |
| N63 | `status` and the dashboard show the same: what a guardian waits for, peers, lag, backing, proofs, and each link's transport, round trip and loss. | kept |
| N64 | A guardian says "fully backed" only if t confirm that its books are current, and never once a keyset is closed. | not reached |
| N65 | A gateway that may not use its receipt file does not start, and names it. A full, failing or hung disk stops no gateway. | not reached |
| N66 | Each kind of warning or error is logged up to 1,000 times at once, then once a second. | not reached |
| N67 | `setup run` needs `--note-fee`. The fee and the unit are part of the id, and never change. | not reached |
| N68 | No HTTP client follows a redirect. | not reached |
| N69 | `demo` runs to its end. `dev` serves until Ctrl-C, and carries on with a federation that is in its folder. | not reached |
| N70 | An amendment is in force once t operators approve it, and not before. Each approves one at a time, and can withdraw. | kept |
| N71 | Guardians, gateways, both wallets, the audit and the reserve follow by themselves, from any old invite or backup, and never go back. | **broken**: 443 |
| N72 | A server can withhold a link, but cannot forge or reorder one. | kept |
| N73 | A guardian can be amended and moved in either order. `--peers`, `--reserve-url` and `--guardian` override amendments, which override the file. | not reached |
| N74 | After a wind-down the reserve refuses deposits for good (608), and wallets show the notice. Earlier deposits are credited. Payments and redemptions go on. | **broken**: 223 |
| P47 | A transfer has one verdict for ever. Nothing is answered before all that it depends on is on disk. | **broken**: 221, 230 |
| P48 | A mint's account pays only on a receipt, once for each request id. | kept |
| P49 | With the reserve down, payouts wait and reissues go on. From 10,000 unpaid (11,428 at most) redemptions get 303. Each is later paid once. Amended: some starts wait too. | kept |
| P50 | The audit ends with 0 for "fully backed", 1 with the shortfall, and 3 for no verdict. Money on its way is never a shortfall. | kept |
| N75 | A `credit` or `debit` with the same account, amount and `--reference` is made or refused once. It needs the reserve's key, and cannot debit a mint. | kept |
| N76 | `--transfer-fee` is charged to the payer on top. Payouts are free. Only `dev` and `demo` have a faucet, which nobody can empty. | not reached |
| N77 | Keys without money cannot fill the reserve's disk: they get 625, with no record. An expired transfer is refused unless it was made. | **broken**: in its wording, by the fix of 230 |
| N78 | A reserve whose database holds less than `commits`, or has rotted, does not start. In the first case it changes neither database nor log. | not reached |
| N79 | A reserve that went back lets no money be deposited twice. Guardians notice in about a second. Deposits and redemptions get 304, reissues go on, and the audit fails. | kept |
| N80 | Once the reserve's newest folder runs again, the pause ends by itself. | kept |
| N81 | `recover adopt` signs nothing while there is a shortfall, and names it. With five approvals the pause ends, each lost payout is made again once, and the audit passes. | kept |
| N82 | After an adoption, a deposit's certificate counts only while the pinned journal has that transfer. | kept |
| N83 | With an honest reserve, the audit never says "fully backed" after an earlier forged payout, with a closed keyset, or with more than f halted. An unclaimed deposit hides no lost one. | kept |
| P51 | Each transfer and request is on disk before it is sent, and is sent until it has a signed answer. Its notes stay set aside meanwhile. | kept |
| P52 | Status 0 is success, 1 failure, 2 a wrong command line, 3 not finished. History and balance are true. Amended: it asks about a payment only if told to. | kept |
| P53 | A redemption pays all or nothing, except in parts (723). Payouts and tokens are exact. Any note can be redeemed in full. | kept |
| P54 | A token pays once. A wallet cannot receive it twice, even offline (715). `take-back` wins unless the payee was quicker. | kept |
| P55 | Only the payee can spend a locked token, and it cannot be taken back. Amended: it is final once reissued. Others get 717 or 718. | kept |
| P56 | The 12 words and an invite bring the money back. A restore may be run again at any time. Two devices on one seed destroy no money. | kept |
| P57 | The wallet verifies everything, and goes past a gateway that fails, lies or is silent for 2 s. A later invite changes only addresses. Amended: questions need `--direct`. | kept |
| P58 | Only its owner can read the folder. Commands on one wallet take turns. | kept |
| N84 | A payment with status 1 is never made. Once it is on disk any error, also a full disk or Ctrl-C, is 722 with status 3. `check` exits 3 while anything is pending. | kept |
| N85 | With `--json` a command prints one object, also for an error, with amounts in base units. `request --wait` prints two. | kept |
| N86 | A person is asked before `redeem`, `lock`, `pay`, `take-back` and any fee. A "no" is 725. A script is never asked. | not reached |
| N87 | `join` shows the backup to a person, and never to a script. The wallet asks for it until `words --confirm`. | not reached |
| N88 | After 721 or 724 nothing was paid, and the command may be repeated. `deposit` starts nothing if the reserve is silent. | not reached |
| N89 | Nothing that is stuck holds up the rest. Commands first carry on with what is pending, for up to 5 s an answer. | kept |
| N90 | Of a token that is partly spent the wallet keeps the rest, and reports both amounts. At a closed keyset it pays out in place of notes, and says so. | not reached |
| N91 | A copied folder pays nobody (727) until it is restored. Commands that only look leave it so. Renaming or `chmod` makes no copy. | not reached |
| N92 | Online, a wallet hands out only notes that no copy can have. | kept |
| N93 | A pending `redeem` or `lock` that gets into a copy is made at most once. All copies say the same of it. | not reached |
| N94 | An online wallet notices a restore elsewhere before it shows a balance or moves money. Its question names no note. | kept |
| N95 | A restore finds unclaimed locked payments, unclaimed deposits and payout accounts from the words alone. With the reserve silent it ends with status 3. | kept |
| N96 | Each payout to the member goes to a fresh account. `account` sums all, and `deposit` draws on all. Too little is 602, and nothing is sent. | not reached |
| N97 | Only payments go past the gateways, and the command says so. It asks whether notes are spent only when told to, refused or overtaken, or as the counter rules require. | not reached |
| N98 | `ALL_PROXY`, `HTTPS_PROXY` or `HTTP_PROXY` covers every call, except to `NO_PROXY`. The proxy resolves names. With one, the wallet never calls guardians. | not reached |
| N99 | A public gateway or shop needs `https://`, in `setup invite`, amendments and both wallets (728). | not reached |
| N100 | At a mint with a unit, amounts such as `12.50` or `12,50` are exact. `12` is twelve whole units. An ambiguous text is 711. | not reached |
| N101 | Both wallets find codes and words in pasted text alike, and pass `docs/pasted-text.json`. Two codes are 155, a damaged one 152, none 151. | not reached |
| N102 | More than 12 words never make a new wallet. Bad words are 719, with the reason. | not reached |
| N103 | A fresh deposit can pay any three prices of up to a sixth of it offline. Error 713 names the nearest amounts that can be paid. | not reached |
| N104 | Both wallets choose notes by `docs/wallet-vectors.txt`. A stock costs at most 1% more. Redeeming the whole balance is free. Too little for fees is 712 before any is paid. | not reached |
| N105 | A wallet pays a request once. Again is 731, unless the first failed or was wholly taken back. So a list is safe to pay again after a crash. | **broken**: 255 |
| N106 | Before money moves it refuses another mint's request (714), an expired one (730), an unfit URL (728), and a bad signature or field (154). | not reached |
| N107 | A token locked to a request for which the payee is waiting is final offline. No copy of its data takes it as a payment. | not reached |
| N108 | The payee sees "paid", or what is missing or too much. A wallet that no longer waits can `recover` the token with the words alone. | kept |
| N109 | A payer can always take back a token that a shop has not reissued. A refusal brings it back (732). Silence is status 3, and is tried again. | kept |
| N110 | A shop takes all of a token or none. It signs only after the receipt. A delivery may be repeated, and `paid` stays `paid`. | not reached |
| N111 | A payment's proof can be checked with no network. A false one is 734. | not reached |
| N112 | `id` and `memo` are shown as plain text. Opening a link pays nothing and calls no shop until the member agrees. | not reached |
| P59 | The browser verifies every answer, loads and pays offline after one visit, allows any number of tabs, and shares words and tokens with the command line. | not reached |
| N113 | `npm run package` makes a package with types and `NodeStore` that installs. The example and `web/examples/shop.ts` work. | not reached |
| N114 | A call that throws with `mayRepeat` has paid nobody. `done`, `failed`, `pending` and `inDoubt` are true. `resume` finishes what is pending, and may overlap. | not reached |
| N115 | Several processes may share a `NodeStore`. Data of earlier releases opens in every store. A `Store` of one's own works as before. | not reached |
| N116 | With a record store a call costs the same however long the history is. `overview` has the latest 100 and all open operations. | not reached |
| N117 | An amount that is no `bigint` is 711. A repeated token is `Repeated` (715). With a proxy set and no `fetch`, a mint not on loopback is 728. | not reached |
| N118 | If storage fails, the page warns or shows the backup, and keeps trying. A payment in the history is carried on. | not reached |
| N119 | The page shows each fee and asks first. Its words "Paid", "Done", "Not final" and "Failed" mean what the members' page says. An unchecked token says so. | not reached |
| P60 | The documents are enough to write another client. Their commands, vectors and figures are true. Each note is a standard BLS signature. | kept |
