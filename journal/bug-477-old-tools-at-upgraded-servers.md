# Bug 477: the last release's `recover` and `status` fail without naming the cause

**Open.** **Found by** a separate test of the servers.

**How it shows.** Once an upgraded reserve has been moved and confirmed, `recover seal 0` of `c2d3a44` says "the reserve has not kept it: try again", each time.
That release's `status` asks for a password file at an upgraded guardian that has none.

**The cause.** A copy begins a new series of approvals, so that [withdrawn ones](bug-222-withdrawn-approvals.md) cannot be posted again. The old program knows no series. The reserve drops its approval, and answers success.
The old `status` does not know [the default password](bug-370-proxy-exposes-the-dashboard.md).

**Why it is open.** To take either call would bring those bugs back. The reserve could reject the approval and say why, which has not been tried.
The changelog has the step: run both commands from the new program.

**The test.** reserve-server: `an_approval_of_another_series_is_kept_or_rejected`, which is expected to fail.
