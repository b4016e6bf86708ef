# Bug 277: The library called a reserve that had moved

## How it showed

A separate test of the TypeScript wallet moved the reserve by an amendment. `restore`, `reserveBalance`, `faucet` and a deposit's quote kept calling the old address.

## The cause

Only calls that read the restore notices followed amendments.

## The fix

`join` and each call that needs the reserve follow them. `restore` does so after its first write: following first left a backup unrestored for 5 s more, which the random histories caught.

## The cost

One more question, which takes 5 s if the mint is silent.

## The test

`web/test/amendments.test.ts`.
