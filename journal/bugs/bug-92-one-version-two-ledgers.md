# Bug 92: guardians that kept different books did not refuse each other

**Mended.**

## How it showed

A separate review of the fix for [bug 12](bug-12-audit-believes-a-liar.md) noticed that it had changed the checkpoint, and not the protocol's version. We then ran two guardians of the build before it, on empty folders, with five of the build after.
They were let in. At the end of each epoch they stopped with "this guardian's state differs from the certified one", and the advice to start with an empty folder, which led to the same again.

## The cause

Only the data folder's version had gone up. The [protocol's](../versions.md) was one number for guardians and clients alike, so raising it would have shut out every wallet, for a change that no wallet sees.

## The fix

Guardians greet each other with a version of their own, which is now 2, and goes up with any change to the ledger's state. Sessions and gateways stay at 1.

## The test

federation: `guardians_and_gateways_refuse_another_version_and_serve_on` now greets the peers' port with version 1, which was let in before.

## What it cost

Going from an earlier build to this one cannot be a rolling upgrade, as the data folder's version said already. Nothing but a reader makes sure that the number goes up the next time.
An auditor of another build cannot decode the reports, and gives no verdict, without naming the version as the reason.
