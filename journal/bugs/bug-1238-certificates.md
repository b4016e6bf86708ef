# Bug 1238: `serve` used up its authority's limits, ignored a change of authority, and said that it was ready too soon

**Mended.** A separate review found the first and the last, and a test after other projects' public reports the second.

| how it showed | the cause | the fix | federation's test |
|---|---|---|---|
| While only the download failed, each try had a new certificate issued. `Retry-After` was ignored, and the pause never grew. | A try forgot its order. The library drops that header from a refusal. | The next try fetches the same order. Calls go through a client that notes the header. The pause doubles, up to a day. | `a_failed_download_is_repeated_…` |
| After a change of `acme_directory`, the staging certificate was served for 60 days. | Nothing recorded who had issued it. | The chain's last line names the directory. A second file could not be replaced together with it. | `a_certificate_from_another_authority_…` |
| systemd heard `READY=1` while nothing was served. | The short-lived server for the challenge announced the start. | It announces nothing. | `systemd_hears_of_no_start_…` |
| A restart forgot the order and the `Retry-After`, so a server that kept being restarted had a certificate issued each time. | Both were in memory only. | `acme-order.json` has them, for one authority and domain. The chain's file could not, since there may be none yet. | `a_restart_forgets_neither_…` |

**The cost.** After repeated failures, a mended cause is noticed later. A restart tries at once, unless the authority has asked for a pause.

**What is left.** A chain from an earlier release names no authority, and is taken for the one that is set when this release first sees it.
