# Bug 1665: the probe has never passed a whole run on an old mint

**Open.** [The runs](../runs/old-mint.md) have the details.

- `two_tills` ran out of time twice. `full_disks` and `crowds_at_the_gateways` each failed once. None is explained.
- Without the file `amendments`, `proof verify` says that a true proof of a later roster "proves nothing", and does not name the cause.
