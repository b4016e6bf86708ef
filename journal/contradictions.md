# Where the documents disagreed

A separate review read the documents and `--help` of `c2d3a44`, and found 26 places where one contradicts another. We held each against the present pages, by reading.

Where the program falls short of a promise, the promise stays, and the page points to the [known issue](../README.md#known-issues). Those rows say **Open**.

| # | they disagreed on | how it stands |
|---|---|---|
| X1 | whether a restore finds a payment that shows "Paid" offline | It does not until that is reissued. [Members](../docs/members.md#a-new-or-lost-phone) now says so too. **Open:** [bug 644](bugs/bug-644-what-leaves-no-trace.md). |
| X2 | whether `receive` takes the token for a plain `request` | It does. Only a request that is waited for lives in memory alone, as [payments](../docs/payments.md#in-person) now says. |
| X3 | whether a copy hands out spent notes online | Mended in both wallets: bugs [244](bugs/bug-244-disk-image-printed-spent-tokens.md) and [560](bugs/bug-560-old-notes-unasked.md). Notes that cannot be reissued are asked about first. **Open:** an exact copy's [balance](bugs/bug-281-what-the-ledger-cannot-tell-a-wallet.md). |
| X4 | whether an old disk can get an honest guardian convicted | **Open** for disk images and rot: [bug 207](bugs/bug-207-unheard-rollback.md). The README and the protocol point to it. |
| X5 | whether service returns unaided | **Open** after a power cut of more than f: [bug 204](bugs/bug-204-cold-start-needs-the-reserve.md). The README points to it. |
| X6 | whether joint backups can spend a note twice, and damage in every log can close the mint | Mended for [backups of files](bugs/bug-201-paid-twice-in-the-window.md). **Open** for [images](bugs/bug-203-images-without-rows.md), [snapshots with memory](bugs/bug-661-snapshots-with-memory.md), [backups by `c2d3a44`](bugs/bug-432-backup-without-state.md) whose upgrade the reserve has not heard of, and [a block that all have lost](bugs/bug-403-lost-in-every-log.md). The changelog's two lines point to the known issues. |
| X7 | how a guardian with a lost disk learns of amendments | Mended: it [asks the mint](bugs/bug-225-who-follows-amendments.md), as both pages say. **Open:** if all have moved, it [needs `--reserve-url`](bugs/bug-443-survivor-and-reserve-moved.md). |
| X8 | whether the federation's file changes | Its id never does. [Amendments](../docs/amendments.md) now names `setup move` as the one thing that changes the file. |
| X9 | what the head chains | [The protocol](../docs/protocol.md#requests) now has the fourth change, a carried amendment, and says what receipts leave out. |
| X10 | when a wallet goes past its gateways | Only for payments, and never with a proxy. Operating and security now say what [the wallet's page](../docs/wallet-commands.md#routes-and-proxies) does. |
| X11 | whether the promises hold against every gateway | No gateway can take or forge anything. A browser waits until it has an honest one, and [security](../docs/security.md#against-whom) now says so. |
| X12 | whether the faucet's refusal is final | It is recorded while there is room. **Open** after a flood: [bug 230](bugs/bug-230-rejected-transfer-is-made.md). The reserve's page points to it. |
| X13 | whether status 1 means that nothing was paid | Mended: a half-paid redemption [exits with 3](bugs/bug-543-half-paid-with-status-1.md). The wallet's page names the final refusals that exit with 1. |
| X14 | whether `request` and `proof` use the network | They do not. [The list of exceptions](../docs/wallet.md#why-no-money-is-lost) now has both. |
| X15 | which payment of a request is final offline | One that is locked to a payee who waits. The changelog's two lines now agree with [payments](../docs/payments.md#paying). |
| X16 | whether the proxy covers shops | It does, and both pages now say so. |
| X17 | whether a bad sector is repaired | Mended: [bug 402](bugs/bug-402-bad-sector-in-a-header.md). The guide's exception is gone. |
| X18 | whether an amendment can be undone | Only by a restart that accepts a loss. [Amendments](../docs/amendments.md) now says so at its top. |
| X19 | whether an old data folder may be started | It catches up. [The guide](../docs/operating.md) now says so, and why an empty one is safer: bugs [207](bugs/bug-207-unheard-rollback.md) and [203](bugs/bug-203-images-without-rows.md). |
| X20 | what a gateway stores | A receipt, the amendments and perhaps a key. Architecture and operating now agree. |
| X21 | whether sessions use QUIC, and fixed keys | [The protocol](../docs/protocol.md#talking-to-guardians) now has both. For the move to QUIC it points to the code. |
| X22 | whether security lists every message | [Its tables](../docs/limits.md) now have the missing queries and calls. |
| X23 | whether each change to [the list of promises](runs/first-list-of-promises.md) is marked | The list is unchanged. P35, P36 (180 bytes, where the guide has 240) and P55 still differ from the pages. P29 and P47 are **open** for [an ended era](bugs/bug-580-ended-era-escapes-proof.md) and [a transfer with no verdict](bugs/bug-230-rejected-transfer-is-made.md). For P50, the audit now [says when its sum is not exact](bugs/bug-681-shortfall-not-exact.md). |
| X24 | whether both wallets use the same names | The library has three of its own, since renaming would break programs. [The wallet's page](../docs/wallet.md#operations) now points to them. |
| X25 | whether a long request's QR code is cut | It is not. [The protocol](../docs/protocol.md#qr-codes) now has that exception. |
| X26 | the gateways' processor time, and the disk's margin | [The guide](../docs/operating.md#sizing) now has the measured ratio, and the tenth of a smaller disk. |

The review also found that the reserve's page left `--data` out of one command, which is mended. No `--help` names `HARBORMINT_LOG` or `HARBORMINT_CURVE`.
