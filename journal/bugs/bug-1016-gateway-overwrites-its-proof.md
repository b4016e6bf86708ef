# Bug 1016: members who wait at a gateway erase its proof of a lost replacement

**Open, and no fix was tried.** A separate test of the fixes for changed rosters found it. Release 0.5 has it too. It has no test in the project yet.

All guardians of before a replacement, and the reserve, start from disk images, while 14 members wait at a gateway that has a later receipt. Nobody ever halts, and a token pays twice.

## The cause

The gateway first shows its receipt without seatings, so the images ignore it. A replacement changes no session, so the gateway serves those who waited. They pass the lost position before its next look at the amendments, up to 2 s later.
The new receipt then replaces the held one, in the file too, since `receipt_file::keep` and `Receipts::furthest` go by the position alone.

## Ways to mend it

- Attach the seatings at the first showing. A session does not know which links its guardian lacks, and guardians of 0.5 cannot read that form.
- Let no receipt of an earlier roster replace one of a later roster until that is written off. But a receipt by the three who stayed verifies under both rosters, so it must go by the era of its marks.
