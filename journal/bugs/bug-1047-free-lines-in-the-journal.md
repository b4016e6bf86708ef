# Bug 1047: a stranger's enrolments grow the journal, even with a fee

**Mended in part.** A separate test of the reserve's fixes found it, and the fix for bug 1038 caused it. We keep that fix, since the bug before it stranded members' money.

Each new payee got a mark, up to 20,000 between two backups. One address added that many lines in 27 s, and again after a backup. With a daily backup that was 7.3 million lines a year, which every start reads. Until the next backup, members' new payees were then not mirrored.

**The fix.** All enrolments of a commit share one mark. An address may have had only a 64th of the room that is still free, which is 308 at most. References have a room of their own, and a member who has [a ration](bug-231-one-unit-fills-the-reserve.md) may use that.

**What it costs.** Members with no ration who come through one address, such as a proxy that is not trusted, share its 308. Beyond those their payees are [not mirrored](bug-1329-what-the-mirror-can-miss.md) until money comes.

**What is left.** A stranger with some 400 addresses, who enrols one payee at a time, still adds 20,000 lines between two backups. Nothing tells those from new members. `a_stranger_with_many_addresses_adds_few_lines_between_two_backups` in reserve-server is expected to fail, with a room of 300.

**The tests.** `test_one_address_takes_only_its_share_of_the_journal_and_the_mirror` in `lab/blackbox/test_reserve.py`, and reserve-server: `strangers_fill_only_so_much_of_the_mirror_and_the_journal_between_two_backups`.
The first replaces an expected failure which asked that five payees in turn take fewer than five lines. Each is answered only once it is pinned, so each needs its line.
