# Telling versions apart

Connections carried no version. One in the handshake's namespace alone would keep two versions apart, but
would look like a wrong key, and the peer network retries that in silence.

| where to say it | for | against |
|---|---|---|
| in a first message after the handshake | it is authentic | a new version may well change the handshake, and waiting for it costs a round trip |
| in 8 bytes before the handshake | it outlives any handshake, and nobody need wait for it | anyone on the way can forge it |

We chose the second, and put the version in the namespace as well. A forged greeting can then only break
a connection, as its forger could anyway, and put a false line in the log. So a mismatch never stops a
process or its redialling, and is logged at most once a minute for each peer.

There is no negotiation. With one version in existence it could not be tested.

Since [bug 92](bugs/bug-92-one-version-two-ledgers.md), guardians have a version of their own among themselves, so that a change to the ledger shuts out no wallet.
