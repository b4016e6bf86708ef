# Installing and operating

There was nothing to install, and the guide ended at a web wallet that could not deposit. Only the guardian had a configuration file,
and only the gateway had TLS, which it read once. SIGHUP, the usual hook after a renewal, killed it.

## One set of options

Every server flattens `transport::http::Options`, and `--config` turns a file into defaults for any subcommand's flags. So a new flag is a new key with no further work.

- **Certificates** are read again every 5 s. A signal alone needs a hook that knows each server. Watching the files misses a link that is swapped. A pair that does not match is the normal state
  halfway through a renewal, so it is logged and the last one stays. A server starts on an expired certificate, since it heals by itself once the files are new, but it is not ready.
- **Proxies** are named, never guessed. Behind one, each call gets the accounts of the address in `X-Forwarded-For`. Changing only the rate limiter would have been less code, but the reserve
  knows guardians by address, and would have taken everyone for one. The PROXY protocol would also have covered the limits on connections, but common HTTP proxies do not send it. Not built.
  With nginx 1.22, two addresses each got their own burst, whatever header they sent themselves. The rate behind a proxy was not measured.
- **Metrics.** Six of promtool's complaints came from names in `_ms`, and all others from OpenMetrics describing a counter without its `_total`. The runtime's gauges are whole numbers, so they stay
  in milliseconds, and the page converts both. promtool has no complaint about any of the five servers, and a guardian's page takes about a millisecond.
  The gateway's names have no prefix. We left them, since a prefix would break every query and gain little.

## The dashboard's password

The first design told a local user from a local proxy by headers, and nginx speaking HTTP/1.1 sends none. A port of its own would have moved the address, and an operator would proxy that too.
A Unix socket suits `status`, but no browser. So there is always a password. The default is derived from a file that only the guardian's user can read, as with Bitcoin Core's cookie.
The price is that another local user's `status` now needs a password file.

Versions are asked for over HTTP, and not sent with the reports between guardians. They matter most during an upgrade, when guardians refuse each other's connections.

## The ceremony

We first sent each term's hash with every greeting. The test that no guardian deals too soon takes any unknown message for a dealing, and failed.
Now a founder shows its terms only while it gives up, in a field that the released frame has.

## Packages

- `cargo package` finds a crate's siblings only if they may be published, so `publish = false` had to go. All crates package, with `--no-verify`. It takes 40 s of processor time, so it is no part of the tests.
- `cargo install --git` needs the package's name, because the lab has programs too.
- The Debian package is a short script over `dpkg-deb`. It restarts nothing, since `apt upgrade` must never pause a mint.
  The TOML files are copied if they are missing. As conffiles they would have stopped the first installation over an older mint with a question.
- No container engine was at hand. The image has never been built.

## Trying the guide

We followed it on Debian 12 with systemd, in two emulated machines, with the program from `cargo install --git`. Each had four guardians, one of them under the package's unit. A private authority stood in for certbot.

| | |
|---|---|
| a new mint | all six units ran. Chromium joined, was credited 50.00 EUR, deposited and paid. A certificate with a new key was served within 7 s. A passphrase was added as a systemd credential. All six came back after a reboot |
| a running mint of `977a911` | moved to the package by the changelog's steps. The old wallet redeemed while one guardian was new, and an old token was received afterwards. A purge left keys and data |

It showed two faults. Pasted in one go, `setup invite` called the gateway before that listened, so it now waits. And a guardian that is upgraded first showed its peers only as down, so it now points at their versions.
It also showed that a fee of one cent took 34 cents of that deposit, so the guide says to choose more decimals.

`web/browser-test/founding.test.ts` keeps the way from the ceremony to the renewal, with the package's TOML files but without systemd, in about 10 s.
