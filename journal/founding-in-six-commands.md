# Founding in six commands

**The problem.** Tried as a new operator would, a mint of four with TLS, a reserve and a gateway took 41 commands on five machines, from three pages.
Most moved files, changed owners or edited a TOML file. Phones needed three ports, and the certificate came from certbot and a hook.

## The count

Every line that is typed at a shell counts. Building and copying the package, backing up the key file and `status` count on neither side.

| | before | | after | |
|---|---|---:|---|---:|
| five machines | `apt install` | 5 | `apt install` | 5 |
| four operators | `setup code`, `setup run`, `mv` twice, `chown`, `sync`, `systemctl enable` | 28 | `setup run --service` | 4 |
| the keeper, first | `certbot`, `systemctl enable`, `reserve --print-identity` | 3 | `setup reserve` | 1 |
| the keeper, last | copying `federation.json`, `sed`, `systemctl restart`, `systemctl enable`, `setup invite` | 5 | `setup open` | 1 |
| | | **41** | | **11** |

Each operator also answers two prompts: the others' codes, which were arguments, and the comparison of fingerprints, which nothing asked about.
The hand-overs stay four, since each is a check: the reserve's key, the codes, the fingerprint among operators, and the fingerprint to the keeper. The last was a file that nothing checked.

Our first design kept `setup code` as a step, and came to 15. We had guessed that the 41 left out the installs.

## Founding

- **The ceremony writes where the unit reads.** A `mv` to another file system made the first folder [a copy](founding-once.md), so that the mint waited for all guardians.
- **A guardian starts only on a typed `yes`.** To start at once would have been one prompt less, and the keeper's fingerprint would still have held the mint closed. But it would have weakened the operators' own check.
- **`setup reserve` gets the first certificate itself.** The ceremony checks the reserve's key over TLS, so the certificate is needed before there is a federation to serve. A wrong name then also fails at the terminal, and not in a log.
- **No option is overruled.** The steps add a line to a TOML file, or stop if the operator has set it otherwise.
- Not built: a ceremony in the browser, and a leader who hands out the terms. With a leader, operators would approve terms where they now type them, which is a weaker check.

## The certificate

| choice | against | why |
|---|---|---|
| instant-acme | rustls-acme | It adds 2 crates to the lock file, where the other adds about 19. It leaves the files to us, and the reserve and a shop follow those already. |
| HTTP-01 | TLS-ALPN-01 | It touches no server's handshake, and works before `serve` runs. The price is port 80, which an operator may close later. The alert `CertificateNotRenewed` then comes 30 days before the expiry. |
| one key for all renewals | a new key each time | Two files cannot be replaced at once. A crash between them, with the authority down, would keep the reserve from starting. |
| the account is its key alone | the library's file of credentials | It stays good when the authority changes or has forgotten it. It costs one call for each order. |
| the first try is repeated in the process | exiting | The units restart after 2 s, and Let's Encrypt allows five failures an hour. |

There is one new timer: a hundredth of the certificate's life, and 15 minutes at most. The servers' look at their files, once a second, is too fast for an authority. ACME's renewal information is not used, since Debian 12's Pebble lacks it. So a revoked certificate is not replaced early.

`serve` puts the gateway into the process and the origin that serve the wallet's code. A flaw in the gateway could then take members' money. Both already read one TLS key, so that much could impersonate the wallet before. `gateway` and `web-wallet` stay for those who want two machines.

## Trying it

We built the release package, and followed `docs/installing.md` as a new operator would, on five containers with Debian 12 and systemd. Their network had no way out, and Pebble was the authority, which took one more line in `serve.toml`.

| | |
|---|---|
| founding | `setup reserve` took 1.2 s, the ceremony about 2 s, and `setup open` 0.5 s. A second `serve`, at a guardian, got its own certificate |
| money | Chromium deposited 50.00 EUR from a statement, paid 12.50 at a stall, and cashed out 12.34. `reconcile` had 0.00 to spare |

These used a package of the debug build, with certificates that lasted 150 s, and four wallets that paid in a loop:

| | |
|---|---|
| two renewals | All 635 payments passed. 51 calls went to the guardians directly, since the four shared one address and met its rate limit |
| port 80 cut off, with no rate limit | Ten tries failed, each with its cause in the log, and the metric was 1. The first try after the cut succeeded. All 352 payments passed, through the gateway |
| `setup run` killed at its question | `setup run --service` asked again, and started the guardian |
| a reboot of all five | The mint opened unaided |

It showed two faults of ours. The library's default key is P-384, and an ACME account needs P-256. And merging the wallet's pages took the CORS header from a plain gateway's 404.

`web/browser-test/founding.test.ts` reads its commands from the page, and takes about 20 s. It stands in for systemd, and runs every server as one user, so only the trial above has covered the units and the files' owners.
No public authority was called, and no real bank or phone was used.
