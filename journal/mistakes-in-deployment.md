# Mistakes in deployment that looked sound

Tried as a new operator would, several set-ups lost service while every sign said that all was well. None of the choices below was measured for speed.

## A blank variable

Compose passes an unset `${VAR}` as an empty one. An empty reserve URL left guardians ready while deposits hung, and an empty `HARBORMINT_LOG` silenced the log.

| option | verdict |
|---|---|
| Refuse every blank variable | Safe, but a Compose file could not list an optional one. |
| Take every blank one for unset | An empty passphrase file would leave keys in the clear, and an empty certificate would turn TLS off. |
| Unset, unless it names a file or folder | Chosen. It is one pass over the command line's definition, so later options get it too. |

The log had a wider fault: any word parses as the name of a module, so `warning` silenced it as well. A setting with no level now only adds to the default.

## `--note-fee 1`

A wallet reads `1` as 1.00 EUR, and operators' scripts mean 0.01. Reading it as a wallet does would found a mint with a hundred times the fee. Refusing it would break those scripts.
So digits alone keep their meaning, the command says what they come to, and every other form is read as in a wallet.

## A closed client port

A guardian that cannot be called still votes. With one more down, deposits hung while `status` said "open".
A report among peers cannot show it, since the guardian does not know. A probe on a timer would end the silence of an idle mint.
So each look at the dashboard dials the ports. Only successes are remembered, or a guardian that has just started would be blamed.
A guardian with clients does not dial itself, since many routers do not allow that.
The cost: a look takes 2 s while a firewall drops those packets, and a machine that may not dial out to that port raises a false alarm. No alert covers it but the gateway's.

## Building without the lock file

Commonware's crates take each other by open ranges, and a newer `commonware-codec-macros` broke `commonware-utils`. Seven crates that we never name are now pinned in sections that are never built.
Resolving afresh took over 7 minutes to check on a loaded machine, and its verdict changes with strangers' releases. So CI checks only the pins, and that the program and the wallet compile alone. `cargo xtask unlocked` does the rest.

## Left as it is

The gateway's metrics lack the prefix `harbormint_`. Renaming them would break operators' queries for no gain in service.
