# Bug 1011: the invite that followed a change of guardians had no gateway

**Mended.** A separate test of an operator's year found it on `8c260d9b`. Wallets that joined with that invite called all guardians directly.

The guides printed `setup invite` without its options. They now name the whole command. Only the operators know the gateways of the first invite, so the command cannot add those, but it says when wallets would have none.

`an_invite_with_no_gateway_says_so` shows it.
