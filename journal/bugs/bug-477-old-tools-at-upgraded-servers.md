# Bug 477: the last release's `recover` and `status` fail without naming the cause

**Closed:** what is left is in the programs of release 0.3. **Found by** a separate test of the servers.

**How it showed.** Once an upgraded reserve has been moved and confirmed, `recover seal 0` of `c2d3a44` says "the reserve has not kept it: try again", each time.
That release's `status` asks for a password file at an upgraded guardian that has none.

**The cause.** A copy begins a new series of approvals, so that [withdrawn ones](bug-222-withdrawn-approvals.md) cannot be posted again. The old program knows no series. The reserve drops its approval, and answers success.
The old `status` does not know [the default password](bug-370-proxy-exposes-the-dashboard.md).

**The fix.** The reserve rejects such an approval with 629, and says why. The old program shows only the HTTP status of a rejection that it does not know, so that is "426 Upgrade Required".

**What remains.** Neither old command works, since to take either call would bring those bugs back.
Only the old `recover withdraw` was seen to get that far. Its `seal` now fails earlier, since it cannot read an upgraded guardian's inventory, and says "only 0 guardians answer in this era".
The old `status` asks for a password file, which is its fixed text for any guardian that wants a password.
The changelog has the step: run both commands from the new program.

**The test.** reserve-server: `an_approval_of_another_series_is_rejected`.

Two tests that were expected to fail called upgraded servers as release 0.3 does. They are deleted, since the project keeps no code only so that old programs run.
