# The promises, as they stood at `5a532f41`

Harbormint makes 193 promises. P1 to P60 are those of [the list](first-list-of-promises.md), which has a way to check each. The N numbers come from the project's requirements and the documents of `c2d3a44`, and from N120 on from later ones.

## Where they stand

| result | promises | means |
|---|---:|---|
| kept | 71 | A separate test tried it on real processes of `5a532f41`, at low rates. It saw no breach, or one that has since been mended, with a test. |
| kept, in part | 77 | Only a part was tried, or only an earlier commit, and showed no breach. |
| **broken** | 22 | An open known issue breaks it, whatever the runs showed. Some of those take more than f faults. |
| not reached | 23 | No separate test has tried it, or none since its known issue ended. |

[The journal](../runs/record-against-179-promises.md) tells of those tests. The rows are for n = 7, f = 2 and t = 5.

### Every node and every release

| | promise | result | bounds |
|---|---|---|---|
| N1 | Killing, pausing, cutting off or restarting any node may cost time, but never a right answer. No bound of f is stated. | kept | Also with all killed or cut off. A false 602 is [mended](../bugs/bug-741-waiting-deposit-counted-twice.md). |
| N2 | A node that comes back with an old or empty disk catches up before it votes or answers. | kept, in part | Within the fault model. |
| N3 | Data that was confirmed as saved is never lost. | kept, in part | The words find a final token that was never reissued only if its payer has filled a slot, which `1de76c81` does not. |
| N4 | Data that cannot be replaced is never lost. | kept, in part | Only at `2f2188b`. |
| N5 | A program that follows the user documents keeps working in each later release. | **broken** | By [the old `recover` and `status`](../bugs/bug-477-old-tools-at-upgraded-servers.md), and by the changes that need action. |
| N6 | Stored data opens whole in every later release: data folders, key files, the reserve, wallets, browser data, tokens, invites. | kept | |

### The core

| | promise | result | bounds |
|---|---|---|---|
| P1 | Each note is spent at most once. | kept, in part | Beyond f, as far as the fault model says. Operators can give it up, with `--accept-loss` or `--accept-risk`. |
| P2 | Of concurrent spends of one note, exactly one succeeds. | kept | |
| P3 | A request with a receipt is saved, also if all are killed at once. | kept, in part | Beyond f, as P1. |
| P4 | Its outputs can always be issued, even if any f crash at once. | **broken** | Beyond f, by [a block that every log has lost](../bugs/bug-403-lost-in-every-log.md). |
| P5 | Every honest guardian applies the same sequence of changes. | kept, in part | Beyond f, as P1. |
| P6 | A client never sees spend state older than a receipt that it holds. | kept, in part | Beyond f, as P1. |
| P7 | Value issued never exceeds deposits minus redemptions. | kept, in part | Beyond f, as P1. |
| P8 | With more than f unreachable, new requests wait or are turned away. | kept | |
| P9 | The ledger never forks, also with more than f unreachable. | kept, in part | Beyond f, as P1. |
| P10 | Any t shares give the one valid signature. Fewer do not. | kept | |
| P11 | Guardians cannot link an issue to its spend. | **broken** | By [amounts](../bugs/bug-30-linking.md). It holds for serials and signatures. |
| P12 | Members deposit, get notes in powers of two, pay offline, and redeem or reissue. | kept | |
| P13 | Members are served while any f crash or cheat, for as long as that lasts. | **broken** | Only if one of the rest has [a line of 0.5 Mbit/s](../bugs/bug-843-needed-thin-line-stalls.md). It held against 23 attacks and mixes of them. |
| P14 | One note sent to three guardians within 5 ms has one winner and stalls nobody, at 300 million entries and 15,000 a second. | kept, in part | At a small rate and size. |
| P15 | A guardian whose shares are all invalid does no harm, at full rate. | kept, in part | Not at full rate. |
| P16 | That liar is identified. | kept | |
| P17 | After an hour away a guardian catches up on 50 million changes, without replay from the beginning. | kept, in part | Only at `2f2188b`, and not at full size. |
| P18 | Catching up does not slow the live guardians. | not reached | |
| P19 | The mint serves 15,000 reissues a second with over 300 million spent notes. | **broken** | It is not held in every run with two dead, or in floods. It held with all seven up and AVX-512 IFMA, when last measured. |
| P20 | It is a Chaumian mint with threshold blind signatures over Byzantine atomic broadcast, in Rust. | kept, in part | Only at `2f2188b`. |

### Money and the protocol

| | promise | result | bounds |
|---|---|---|---|
| P21 | A deposit is credited once, and a redemption paid once. | kept | |
| P22 | Neither a gateway nor f guardians can steal or redirect money. | kept | |
| P23 | Nor can they block it for ever. | kept | A deposit that was stranded at a new mint is [mended](../bugs/bug-682-look-up-keeps-a-new-mint-closed.md). |
| P24 | A final refusal stays final and spends nothing. Losers keep their other notes. | kept | |
| P25 | A request sent again, at any time, gives the same outcome and shares. | kept | |
| P26 | Bad input gets the 1xx error of the first check that fails, and leaves no trace. | kept | One wrong number is [mended](../bugs/bug-703-order-of-checks.md). |
| P27 | A refused request pays nothing. An accepted one pays once, from due to due + `note_fee`. | kept | |
| P28 | A guardian's reading is true at its position, which is never before one that it had signed. | kept | |
| P29 | No proof can be made against an honest guardian. One that signs a lie is named, with a proof that holds offline. | kept, in part | A statement about an ended era counts as silence. A batch that makes up a roster, a keyset or a decision to replace the reserve is never ordered, but names nobody. |
| N7 | Every read settles on t equal answers, whether "spent" or "unspent". Memos and restore notices settle likewise. | kept, in part | Not memos or notices. |
| N8 | Gateway errors are JSON: HTTP 400 for 1xx, 413 for 102, 504 for 302, and 503 with `Retry-After` for 301, 303 and 304. | kept, in part | Only at `2f2188b`. |
| N9 | A gateway speaks HTTP/1.1 and 2, allows any origin, and each call is safe to repeat. Another `Harbormint-Version` gets 302. | kept, in part | Not every call was repeated. |
| N10 | A guardian sends a kind of notice or statement only in answer to a query at least as new. A number keeps its meaning for ever. | kept, in part | Only at `2f2188b`. |
| N11 | A guardian keeps a watch for 20 s or sends notice 7. Divided shares give the same signature as plain ones. | kept, in part | Only at `2f2188b`. |
| N12 | Beyond f, an overdraft closes its keyset at every guardian. The reserve pays no more than it took in for it. | kept | |
| N13 | No ordered entry can stop a guardian. | kept | |
| N14 | All promises hold for 4 to 31 guardians, with f = ⌊(n−1)/3⌋ and t = n−f. | kept, in part | At 4, 5, 6, 7, 10 and 13, and not at 31. The other rows' breaches hold at any size. |
| N15 | Fewer than t cheats cannot have a forged note accepted. | kept, in part | With f cheats only. |

### Disks and recovery

| | promise | result | bounds |
|---|---|---|---|
| P30 | A guardian with an old or empty disk catches up before it votes or answers. | kept, in part | A vote that nobody heard is forgotten only by a disk image that a roll call opens. |
| P31 | Damaged or missing files are noticed and fetched again unaided. Nothing is answered from them. | **broken** | By [a block that every log has lost](../bugs/bug-403-lost-in-every-log.md), or [rot of several bits in every checkpoint](../bugs/bug-764-worse-rot-in-all-checkpoints.md). |
| P32 | After any kills, freezes, partitions or power cuts, service returns unaided once five vote. Amended: unless t others vote, a rebooted guardian needs the reserve, and f+1 open guardians or all n. Operators can end either wait. | **broken** | It [pauses](../bugs/bug-406-pause-without-checkpoints.md) while f sign no checkpoint and one more is down. |
| P33 | If more than f lose their disks, the mint stays closed, forks nothing and destroys no last copy. The true folders reopen it. | kept, in part | Within the fault model. A copy of the true folders must be confirmed. |
| P34 | A failed write stops a guardian with a message. Amended: under the disk margin it turns requests away but answers reads and collects, then waits in `disk_full`, and resumes with room. | kept | |
| P35 | The key file is the whole backup. It and an empty folder bring a guardian back. | **broken** | Only on [a line of 1 Mbit/s or less](../bugs/bug-842-ordering-fills-a-thin-line.md). |
| P36 | Logs are pruned after certified checkpoints. Disk grows by about 240 bytes a request, plus a few GB. | kept, in part | Only at `2f2188b`. |
| N16 | After every start a guardian signs nothing until a fresh block, its run file or a roll call confirms its folder. No timeout opens the gate. | kept, in part | A snapshot with memory makes no start. The reserve rejects its rows. |
| N17 | After kills or upgrades without a reboot, even of all at once, guardians start without the reserve. | kept | |
| N18 | While t others run, any start needs neither run file nor reserve. Deleting a stopped guardian's run file is always safe. | kept, in part | Only at `2f2188b`. |
| N19 | Beyond f, a secured receipt survives any number of restored or emptied folders, with f cheats. While the reserve is up, securing takes a quarter of a second, a round trip and an fsync. | kept, in part | Snapshots with memory are held back only while the reserve answers. |
| N20 | Backups that wait or recover do no harm. With the true folders back, the mint opens by itself. | kept, in part | Once images have run, operators first delete the run files. |
| N21 | A new mint opens once five run and the reserve knows it, or on empty folders once all run. One that has been open never starts from nothing. | kept | A look-up that kept a new mint closed is [mended](../bugs/bug-682-look-up-keeps-a-new-mint-closed.md). |
| N22 | Within f, nothing forks even if the reserve lies. | kept | |
| N23 | A rollback is noticed, and shown as `lost_disk`, once f+1 honest peers have saved something later. A missing `ordering-log/`, `-votes/` or `-standing/` is noticed alone. | kept | |
| N24 | A guardian shown a receipt that its ledger lacks halts, tells the others, and stays halted after a restart. It then answers nobody and orders no payout. | kept | |
| N25 | A gateway saves its newest receipt ten times a second, and shows it after a restart. Guardians compare the reserve's payouts every 30 s. | kept, in part | Only at `2f2188b`. |
| N26 | A damaged file is moved to `damaged-*`, byte for byte, before it is replaced. No log there is ever deleted. Foreign files are left alone. | kept | |
| N27 | A segment or log that is damaged at every guardian is rebuilt, unless all lack the same part. One flipped bit in a record, header, vote or `ordering-standing/` is repaired even at all. | **broken** | If a chunk has [many scattered bad parts](../bugs/bug-785-rot-shared-by-half.md) that no majority outvotes. Or if [every list of hashes](../bugs/bug-874-rotten-lists-of-hashes.md) is damaged too. |
| N28 | A backup's log or segment can be handed in as the guide says. A wrong backup does no harm. `damaged-*` may be deleted while the guardian runs. | kept | Doing so at a moved guardian is [mended](../bugs/bug-683-repair-ignores-amendments.md). |
| N29 | A folder of a later version, of another guardian, or in use stops the start with the listed message, and costs no file. | kept | |
| N30 | Three epochs after the last certified checkpoint the mint turns requests away. Reads go on. Service returns unaided once five sign. | kept | |

### Signed restarts

| | promise | result | bounds |
|---|---|---|---|
| N31 | Beyond f, five operators, the reserve and one whole ledger reopen a closed mint. Notes, receipts, invites, wallets and gateways need no change. | **broken** | It needs `--reserve-url` once [the reserve and the only survivor have moved](../bugs/bug-443-survivor-and-reserve-moved.md). |
| N32 | Fewer than t approvals change nothing. Plain `recover` signs nothing. `withdraw` takes an approval back before the fifth. | kept | |
| N33 | After the fifth seal no guardian votes or answers in that era. An era has one successor, however many go back to backups. | kept, in part | Only at `2f2188b`. |
| N34 | A restart loses nothing up to the reserve's rows, and no option overrides that. A later receipt survives if f+1 honest signers kept their folders. | kept, in part | |
| N35 | After the fifth `restart`, guardians open by themselves, and one that was off follows. A cheat cannot strand the new era. | kept | |
| N36 | After `--accept-loss`, positions leap by 10¹², no earlier receipt halts the mint, and no proof spans two eras. | kept, in part | Only that earlier receipts halted nobody. |

### Time, strangers and links

| | promise | result | bounds |
|---|---|---|---|
| P37 | Only progress depends on timing. It needs t honest guardians with some bounded delay. Clocks need not agree. | **broken** | By [delays over 10 s](../bugs/bug-852-ten-seconds-of-delay.md), and by [a line of 0.5 Mbit/s](../bugs/bug-843-needed-thin-line-stalls.md). |
| P38 | Members are served through floods, forgeries, junk and idle connections on any port. | **broken** | A stranger can [take all room for payouts](../bugs/bug-407-crowd-takes-the-payouts-room.md) while the reserve is down, and a flood [slows a new gateway](../bugs/bug-78-new-gateway.md). |
| P39 | Every queue is bounded. A cheat's junk fills neither memory nor disk. | **broken** | For [`--memory-mb`](../bugs/bug-583-memory-is-no-bound.md), and with no fee for the disks of [guardians](../bugs/bug-120-full-disks.md) and [the reserve](../bugs/bug-231-one-unit-fills-the-reserve.md). It holds for queues, and for what a cheat can send. |
| P40 | Calls over the rate get 301 with a wait, over the size 102, and over 256 items 104, 105 or 116. Calls within the limits pass. | kept | |
| N37 | A link that loses packets moves to QUIC within about a second, with no setting and no root. | **broken** | [Eight addresses](../bugs/bug-850-eight-addresses-take-quic.md) can keep unlisted gateways on TCP. Quiet links took up to 16 s on an overloaded machine. |
| N38 | Without UDP a link stays on TCP. If UDP stops later, links pause 3 s and return on TCP. | kept, in part | The pause was 3.5 s on an overloaded machine, and 13 s if only large datagrams were dropped. That [did not repeat](../bugs/bug-705-leads-on-links-and-refusals.md). |
| N39 | A stranger's datagram is never answered. Only peers, workers, listed gateways and 32 clients with an accepted request get QUIC. | kept, in part | Not the limit of 32. |
| N40 | A full link or too much load is no halt. The excess is turned away, and service recovers after it. | **broken** | Gateways [can turn away more than the excess](../bugs/bug-584-limit-starves-a-cold-mint.md). A needed guardian's [thin line](../bugs/bug-843-needed-thin-line-stalls.md) stalls the mint. |
| N41 | An idle guardian makes no views, writes nothing, takes about 0.8% of a core and sends about 0.9 GB a day. | kept, in part | No writes. It took 1.2% of a core on an overloaded machine. |
| N42 | In a quiet mint a dead leader is replaced in about 3 s, or as soon as a request comes. A starting guardian gets its fresh block. | kept, in part | Only at `2f2188b`. |
| N43 | A leader that is dead, slow or censors a lane loses its term. | kept, in part | Only that service went on. |
| N44 | Only false signed data mutes a peer, for 5 s. No sound guardian is muted. | kept, in part | The muting of peers of another era is [mended](../bugs/bug-600-peers-of-another-era-are-blamed.md). |
| N45 | All strangers together get a sixteenth of a guardian's cores. Gateways are served as usual meanwhile. | **broken** | For [a new gateway that is not listed](../bugs/bug-78-new-gateway.md). |
| N46 | A gateway in `--gateway-keys` has its full rate from its first second, also in a flood. Listing gives no say over money. | kept, in part | At a small rate. |
| N47 | A guardian whose name has an IPv6 address listens there too. Clients race a name's addresses. | kept, in part | No name's addresses were raced. |
| N48 | On the stated machines: about 25,000 a second with p99 under 1 s, 12,700 without IFMA, 5,000 through 0.5% loss and 1,000 through 2%. | not reached | |

### Memory and workers

| | promise | result | bounds |
|---|---|---|---|
| N49 | `--memory-mb` says how much a guardian may use. The least is 384. The default is three quarters of the machine, or of its least container limit. | **broken** | A small setting is [no hard bound](../bugs/bug-583-memory-is-no-bound.md) beside cheats, or with the largest requests. |
| N50 | With less memory a guardian reads more, and never answers wrongly. A billion spent notes fit in 2 GB. | kept, in part | With 6 million notes in 384 MB, and not a billion. |
| N51 | A lost or damaged `index/` or `outlines/` is made again from the segments. Answers stay right meanwhile. | kept | |
| N52 | Open files and the time to start do not grow with the ledger. | kept, in part | With 55 segments, of which 48 stayed open. All open files went from 62 to 171. |
| N53 | A listed worker is at work within 3 s, with no restart. Workers can be stopped, added or upgraded at any time. | kept, in part | No worker was upgraded. |
| N54 | A late job goes to another worker or to the guardian's cores. A worker that is silent for 5 s is dropped, and dials again. | kept | |
| N55 | Only a listed key of the same release gets the shares. Unlisting ends its links. No worker gets the key that votes. | kept, in part | No worker of another release. |
| N56 | No share leaves a guardian or worker before its request is accepted. | kept | |
| N57 | Every `HARBORMINT_CURVE` gives the same verdicts and shares. The log's first line names the one in use. | kept | |

### Operating and upgrades

| | promise | result | bounds |
|---|---|---|---|
| P41 | `/ready` is 200 and `status` exits 0 only while the guardian serves and ordering works. Otherwise they give the reason within 5 s. A gateway's is 200 while t are ready and f+1 admit. | kept, in part | Withheld shares show only at gateways. |
| P42 | Each alert's metric exists. It fires in its trouble, and not in health. | kept, in part | Withheld shares raise only the gateways' alert. |
| P43 | A rolling restart keeps the mint open. Gateways restart at any time. Different protocol versions refuse each other, say so, and leave data alone. | kept, in part | With `c2d3a44`, which speaks the same versions. |
| P44 | A move changes only addresses. The id, notes, receipts and old invites stay good. Another mint's file is refused. | **broken** | A restart needs `--reserve-url` once [the reserve and the only survivor have moved](../bugs/bug-443-survivor-and-reserve-moved.md). |
| P45 | The ceremony has no dealer, survives restarts, and ends in one fingerprint. Fewer than t founders can neither learn nor choose a key. | kept, in part | Founders were killed, and none cheated. |
| P46 | Only their owner can read secrets. With no password the dashboard is local. A gateway with a certificate serves only HTTPS. Sessions are encrypted. | kept | |
| N58 | The upgrade from `977a911` needs nothing drained or converted. The mint pauses from the third stop to the fifth start. Two may follow later. | kept | Deposits that stopped after its first step are [mended](../bugs/bug-684-upgrade-stops-deposits.md). |
| N59 | A guardian changes its folder only once five run the new program. Until then the old one still runs on it. Afterwards it refuses it. | kept | |
| N60 | Gateways and wallets still speak version 1, so those of `977a911` work at an upgraded mint that has no unit. | kept | |
| N61 | Key files of version 1, and a reserve's folder of any earlier release or of `4fccf01`, open. A signed restart ends a halt that `977a911` saved. | kept | |
| N62 | `guardian.toml` takes any option. Flags come first, then the environment, then the file. The systemd unit works as the guide installs it. | kept, in part | The unit was not run. An empty list is [mended](../bugs/bug-704-empty-list-in-the-config.md). |
| N63 | `status` and the dashboard show the same: what a guardian waits for, peers, lag, backing, proofs, and each link's transport, round trip and loss. | kept, in part | Only at `2f2188b`. |
| N64 | A guardian says "fully backed" only if t confirm that its books are current, and never once a keyset is closed. | kept | |
| N65 | A gateway that may not use its receipt file does not start, and names it. A full, failing or hung disk stops no gateway. | kept | |
| N66 | Each kind of warning or error is logged up to 1,000 times at once, then once a second. | kept | |
| N67 | `setup run` needs `--note-fee`. The fee and the unit are part of the id, and never change. | kept | |
| N68 | No HTTP client follows a redirect. | kept | |
| N69 | `demo` runs to its end. `dev` serves until Ctrl-C, and carries on with a federation that is in its folder. | kept | |

### Amendments

| | promise | result | bounds |
|---|---|---|---|
| N70 | An amendment is in force once t operators approve it, and not before. Each approves one at a time, and can withdraw. | kept | |
| N71 | Guardians, gateways, both wallets, the audit and the reserve follow by themselves, from any old invite or backup, and never go back. | **broken** | Once [the reserve and the only survivor have moved](../bugs/bug-443-survivor-and-reserve-moved.md). |
| N72 | A server can withhold a link, but cannot forge or reorder one. | kept, in part | Only at `2f2188b`. |
| N73 | A guardian can be amended and moved in either order. `--peers`, `--reserve-url` and `--guardian` override amendments and the file. | kept, in part | A move that lost to an earlier amendment is [mended](../bugs/bug-853-move-that-nobody-informs.md). |
| N74 | After a wind-down the reserve refuses deposits for good (608), and wallets show the notice. Earlier deposits are credited. Payments and redemptions go on. | kept | |

### The reserve and the audit

| | promise | result | bounds |
|---|---|---|---|
| P47 | A transfer has one verdict for ever. Nothing is answered before all that it depends on is on disk. | kept | Except for what it tells on [its keeper's word](../reserve-waits.md), if it then goes back. After operators adopt an older journal, its lost verdicts are void. |
| P48 | A mint's account pays only on a receipt, once for each request id. | kept | |
| P49 | With the reserve down, payouts wait and reissues go on. From 10,000 unpaid (11,428 at most) redemptions get 303. Each is later paid once. Amended: some starts wait too. | kept, in part | Only at `2f2188b`. |
| P50 | The audit ends with 0 for "fully backed", 1 with the shortfall, and 3 for no verdict. Money on its way is never a shortfall. | kept | While payouts are stuck or lost, it says that the sum is not exact. |
| N75 | A `credit` or `debit` with the same account, amount and `--reference` is made or refused once. It needs the reserve's key, and cannot debit a mint. | kept | |
| N76 | `--transfer-fee` is charged to the payer on top. Payouts are free. Only `dev` and `demo` have a faucet, which nobody can empty. | kept | |
| N77 | Keys without money cannot fill the reserve's disk: beyond 512 refusals they get 625, with no record. An expired transfer is refused unless it was made. | kept | |
| N78 | A reserve whose database holds less than `commits`, or has rotted, does not start. In the first case it changes neither database nor log. | kept | |
| N79 | A reserve that went back lets no money be deposited twice. Guardians notice in about a second. Deposits and redemptions get 304, reissues go on, and the audit fails. | kept | |
| N80 | Once the reserve's newest folder runs again, the pause ends by itself. | kept | |
| N81 | `recover adopt` signs nothing while there is a shortfall, and names it. With five approvals the pause ends, each lost payout is made again once, and the audit passes. | kept | |
| N82 | After an adoption, a deposit's certificate counts only while the pinned journal has that transfer. | kept | |
| N83 | With an honest reserve, the audit never says "fully backed" after an earlier forged payout, with a closed keyset, or with more than f halted. An unclaimed deposit hides no lost one. | kept, in part | Only with a closed keyset. |

### The wallets

| | promise | result | bounds |
|---|---|---|---|
| P51 | Each transfer and request is on disk before it is sent, and is sent until it has a signed answer. Its notes stay set aside meanwhile. | not reached | After an accepted loss, a restore takes back [a redemption that `c2d3a44` began](../bugs/bug-613-lost-redemption-of-the-last-release.md), whose request was not kept. |
| P52 | Status 0 is success, 1 failure, 2 a wrong command line, 3 not finished. History and balance are true. Amended: it asks about a payment only if told to. | not reached | What another device has paid offline is a limit of the design. |
| P53 | A redemption pays all or nothing, except in parts (723). Payouts and tokens are exact. Any note can be redeemed in full. | kept, in part | Only at `2f2188b`. |
| P54 | A token pays once. A wallet cannot receive it twice, even offline (715). `take-back` wins unless the payee was quicker. | kept | |
| P55 | Only the payee can spend a locked token, and it cannot be taken back. Amended: it is final once reissued. Others get 717 or 718. | kept, in part | Only at `2f2188b`. |
| P56 | The 12 words and an invite bring the money back. A restore may be run again at any time. Two devices on one seed destroy no money. | kept, in part | The words find a final token that was never reissued only if its payer has filled a slot, which `1de76c81` does not. |
| P57 | The wallet verifies everything, and goes past a gateway that fails, lies or is silent for 2 s. A later invite changes only addresses. Amended: questions need `--direct`. | kept, in part | Only at `2f2188b`. After a restore, the first payment of a request [needs a question](../bugs/bug-630-paid-during-a-restore.md) if the wallet has not yet looked for locks. |
| P58 | Only its owner can read the folder. Commands on one wallet take turns. | kept, in part | Only at `2f2188b`. |
| N84 | A payment with status 1 is never made. Once it is on disk any error, also a full disk or Ctrl-C, is 722 with status 3. `check` exits 3 while anything is pending. | kept, in part | Only at `2f2188b`. |
| N85 | With `--json` a command prints one object, also for an error, with amounts in base units. `request --wait` prints two. | kept, in part | Only at `2f2188b`. |
| N86 | A person is asked before `redeem`, `lock`, `pay`, `take-back` and any fee. A "no" is 725. A script is never asked. | kept, in part | [A script that uses `exec`](../bugs/bug-468-script-is-asked.md) looks like a person, and needs `--yes`. |
| N87 | `join` shows the backup to a person, and never to a script. The wallet asks for it until `words --confirm`. | kept | |
| N88 | After 721 or 724 nothing was paid, and the command may be repeated. `deposit` starts nothing if the reserve is silent. | kept, in part | Only `deposit` with a silent reserve. |
| N89 | Nothing that is stuck holds up the rest. Commands first carry on with what is pending, for up to 5 s an answer. | kept, in part | Only at `2f2188b`. |
| N90 | Of a token that is partly spent the wallet keeps the rest, and reports both amounts. At a closed keyset it pays out in place of notes, and says so. | kept, in part | No closed keyset. |
| N91 | A copied folder pays nobody (727) until it is restored. Commands that only look leave it so. Renaming or `chmod` makes no copy. | not reached | A disk image cannot tell that it is a copy. It pays no request again. |
| N92 | Online, a wallet hands out only notes that no copy can have. | kept, in part | Only at `2f2188b`. |
| N93 | A pending `redeem` or `lock` that gets into a copy is made at most once. All copies say the same of it. | kept, in part | No `lock`. |
| N94 | An online wallet notices a restore elsewhere before it shows a balance or moves money. Its question names no note. | not reached | A restore by `977a911` files no notice, which is a limit of the design. |
| N95 | A restore finds unclaimed locked payments, unclaimed deposits and payout accounts from the words alone. With the reserve silent it ends with status 3. | kept, in part | Only at `2f2188b`. |
| N96 | Each payout to the member goes to a fresh account. `account` sums all, and `deposit` draws on all. Too little is 602, and nothing is sent. | not reached | `account --all` adds another device's payouts. |
| N97 | Only payments go past the gateways, and the command says so. It asks whether notes are spent only when told to, refused or overtaken, or as the counter rules require. | kept, in part | Only at `ec9564f3`. Paying a request includes reading the restore notices. |
| N98 | `ALL_PROXY`, `HTTPS_PROXY` or `HTTP_PROXY` covers every call, except to `NO_PROXY`. The proxy resolves names. With one, the wallet never calls guardians. | kept, in part | With an HTTP proxy. No SOCKS, names or `NO_PROXY`. |
| N99 | A public gateway or shop needs `https://`, in `setup invite`, amendments and both wallets (728). | kept, in part | Only shops. |
| N100 | At a mint with a unit, amounts such as `12.50` or `12,50` are exact. `12` is twelve whole units. An ambiguous text is 711. | kept | Reading `2²` as 22 is [mended](../bugs/bug-742-small-differences-of-the-wallets.md). |
| N101 | Both wallets find codes and words in pasted text alike, and pass `docs/pasted-text.json`. Two codes are 155, a damaged one 152, none 151. | kept | One difference is [mended](../bugs/bug-742-small-differences-of-the-wallets.md). |
| N102 | More than 12 words never make a new wallet. Bad words are 719, with the reason. | kept | |
| N103 | A fresh deposit can pay any three prices of up to a sixth of it offline. Error 713 names the nearest amounts that can be paid. | not reached | At a mint with a fee, only [if 1% of it buys the notes](../bugs/bug-744-three-prices-with-a-fee.md). |
| N104 | Both wallets choose notes by `docs/wallet-vectors.txt`. A stock costs at most 1% more. Redeeming the whole balance is free. Too little for fees is 712 before any is paid. | kept, in part | The vectors were not run. |

### Payment requests

| | promise | result | bounds |
|---|---|---|---|
| N105 | A wallet pays a request once. Again is 731, unless the first failed or was wholly taken back. So a list is safe to pay again after a crash. | kept, in part | Among copies, by the seeded test of payments. |
| N106 | Before money moves it refuses another mint's request (714), an expired one (730), an unfit URL (728), and a bad signature or field (154). | kept | |
| N107 | A token locked to a request for which the payee is waiting is final offline. No copy of its data takes it offline as a final payment. | kept, in part | The words find a final token that was never reissued only if its payer has filled a slot, which `1de76c81` does not. |
| N108 | The payee sees "paid", or what is missing or too much. A wallet that no longer waits can `recover` the token with the words alone. | kept | A false "Paid" is [mended](../bugs/bug-641-paid-for-a-rest-that-came-twice.md). |
| N109 | A payer can always take back a token that a shop has not reissued. A refusal brings it back (732). Silence is status 3, and is tried again. | kept | Believing status 202 is [mended](../bugs/bug-742-small-differences-of-the-wallets.md). |
| N110 | A shop takes all of a token or none. It signs only after the receipt. A delivery may be repeated, and `paid` stays `paid`. | kept, in part | For the copies of a shop with no note, only in the wallets' own tests. |
| N111 | A payment's proof can be checked with no network. A false one is 734. | kept | A wrong number is [mended](../bugs/bug-742-small-differences-of-the-wallets.md). |
| N112 | `id` and `memo` are shown as plain text. Opening a link pays nothing and calls no shop until the member agrees. | kept, in part | Calls before consent were not watched. |

### The shop

| | promise | result | bounds |
|---|---|---|---|
| N120 | An order is paid once, by whichever payer and at whichever copy, backup or restore of the shop. `paid` stays `paid`, and the shop says it only once its words find the money. | not reached | Tried only by its authors, in `shop_server::copies`. |
| N121 | The shop may be killed at any moment. A payment that it refuses stays its payer's. | not reached | Tried only by its authors, in `each_token_pays_one_order_once_through_kills_and_a_lost_quorum`. |
| N122 | A refund or payout is made once for each `Idempotency-Key`, also by a copy or after a restore. The same key with another body is refused. | not reached | Tried only by its authors, in `shop_server::books`, and the wallet's `keys`. |
| N123 | The refunds in an order's books never exceed it, and a refund with no amount refunds nothing. | not reached | Tried only by its authors, in `a_refund_whose_amount_is_lost_refunds_nothing`. |
| N124 | Each event's webhook is signed, and is tried until it is heard or three days old. Its `id` is the same in every copy. | not reached | Tried only by its authors, in `shop_server::webhooks`. |
| N125 | Books that have lost commits do not start. A backup is private, and revives no API key. | not reached | Tried only by its authors, in `shop_server::books`. |
| N126 | One shop takes 500 payments a second at 80 ms. | not reached | Tried only by its authors, in the benchmark. |

### Keys and payrolls

| | promise | result | bounds |
|---|---|---|---|
| N127 | A command with `--key` pays once, however it ended, and on any device with the same words. A repeat prints the first result. | not reached | Tried only by its authors, in the wallet's `keys`. |
| N128 | `pay-many` pays each row once, through kills, restores and edits of the file. Its fees are as quoted, and the words bring back every unclaimed wage. | not reached | Tried only by its authors, in `payrolls`, and the wallet's `many`. |
| N129 | A file with a row in doubt, or one that the wallet cannot afford, pays nothing. The error names the line. | not reached | Tried only by its authors, in `wages::tests`. |

### Rotating the keys

| | promise | result | bounds |
|---|---|---|---|
| N130 | A rotation needs no pause, and ends while two guardians are away or cheat. A guardian's first key file stays its whole backup. | not reached | Tried only by its authors, in `five_rotate_twice_on_time_and_one_that_slept_then_signs_in_every_keyset`. |
| N131 | Notes of a retired keyset stay good. A member who sleeps through rotations loses nothing, and a payment that one overtakes is made once. | not reached | Tried only by its authors, in `rotations`. |
| N132 | A new fee binds no member unasked, and a later rotation keeps it. | not reached | Tried only by its authors, in `a_new_fee_binds_nobody_unasked_and_is_paid_out_once`. |
| N133 | A leaked key of a retired keyset takes at most what is outstanding in that keyset. | not reached | Tried only by its authors, in `a_leaked_old_key_takes_only_what_is_left_in_its_keyset`. |

### The web wallet and its library

| | promise | result | bounds |
|---|---|---|---|
| P59 | The browser verifies every answer, loads and pays offline after one visit, allows any number of tabs, and shares words and tokens with the command line. | not reached | What another device has paid offline is a limit of the design. |
| N113 | `npm run package` makes a package with types and `NodeStore` that installs. The example and `web/examples/shop.ts` work. | kept | The example shop's second hand-over is [mended](../bugs/bug-740-example-shop-hands-over-twice.md). |
| N114 | A call that throws with `mayRepeat` has paid nobody. `done`, `failed`, `pending` and `inDoubt` are true. `resume` finishes what is pending, and may overlap. | kept | |
| N115 | Several processes may share a `NodeStore`. Data of earlier releases opens in every store. A `Store` of one's own works as before. | kept, in part | No `Store` of one's own. |
| N116 | With a record store a call costs the same however long the history is. `overview` has the latest 100 and all open operations. | kept, in part | Not in a browser. |
| N117 | An amount that is no `bigint` is 711. A repeated token is `Repeated` (715). With a proxy set and no `fetch`, a mint not on loopback is 728. | kept, in part | Not the rule on proxies. |
| N118 | If storage fails, the page warns or shows the backup, and keeps trying. A payment in the history is carried on. | kept | |
| N119 | The page shows each fee and asks first. Its words "Paid", "Done", "Not final" and "Failed" mean what the members' page says. An unchecked token says so. | kept | A false "Paid" is [mended](../bugs/bug-641-paid-for-a-rest-that-came-twice.md). |

### The documents

| | promise | result | bounds |
|---|---|---|---|
| P60 | The documents are enough to write another client. Their commands, vectors and figures are true. Each note is a standard BLS signature. | kept, in part | Only at `2f2188b`. |
