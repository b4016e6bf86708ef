# Key rotation in the JavaScript wallet

**The problem.** The wallet took the file's last keyset and the charter's fee for constants, and kept its amendments in the head, which every step rewrites. One rotation would have added 62 KB of hex to each write.

| Question | Options | Chosen |
|---|---|---|
| Where the chain is | In the head; one record; a record for each link | A record each. A test holds a payment's bytes after three rotations to within 5% of those before. |
| How a second tab learns of keys | At its next `resume`; in every transaction | In every transaction, by comparing two counts. Otherwise a tab can meet a draft whose keyset it lacks. |
| Whom to ask after error 203 | The first gateway that answers; each | Each. One gateway that says "none" could otherwise have a deposit cashed out. After 205 a link must exist, so "none" is no answer. |
| Which keyset is to blame for 204 | All of the request's; one at a time | With all, a sound old keyset stays tied to the overdrawn one wherever a fee stops tidying. So suspects take turns in last place, until one is refused alone. |

**What the plan had missed.**

- Change is planned in one write and drafted in the next. A new fee between them gave a request that does not balance, and so has no final answer. It now fails with 205.
- `send` read the restore notices and no amendments, so a sleeper's first payment went through every retired keyset.
- A fee can rise past a deposit in flight. No request in the active keyset can claim that, so it is paid out under the cheapest keyset.

**What is left.** If all gateways withhold the links after a 203, one copy of a wallet can fail a payment that another makes in the next keyset.
The screen's mint update is the whole chain: 245 QR codes, or a minute, after three rotations of a mint of four. Four fifths of it are keys of shares, which a wallet never uses, but a keyset's id is their hash.
The screen does not know how far the payee has come, and a missed code costs a whole loop.
