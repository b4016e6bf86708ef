# Bug 875: halted images reopen if they order the lost request again

**Mended:** see [no folder vouches for itself](../no-folder-vouches-for-itself.md). What follows is from before that.

**Found by** [repeated runs under load](../runs/last-runs.md#ten-runs-in-a-row), once, and a separate review of that run's logs.

**How it shows.** Five of seven went back to images, the reserve lost its rows, and a payout's receipt halted the five. The other two then started on their true folders.
Within a second the five had that request again, ended their halt, and served. The two stopped on a conflicting block. With four more true folders back, a signed restart then demanded `--accept-loss`.

**The cause,** by inference. The request was in the lane of one of the two, so the five ordered it anew. A halt ends once the ledger holds the request that caused it.
No note was spent twice in that run. Any other lost receipt would stay lost until somebody showed it, as in [bug 203](bug-203-images-without-rows.md).

No fix has been built, and no test shows it. The two tests that met it by chance now keep the request out of those lanes.
