# Bug 270: The page sent a thousand times what was typed

## How it showed

A separate test of the TypeScript wallet typed `12.500` into a French browser, at a mint with two decimals, and got a token of 12,500.00. Adlam digits for 87 were read as 75.

## The cause

`parseAmount` took the group mark to be whichever of point and comma was not the decimal mark. It found a digit by its UTF-16 index.

## The fix

The marks and digits come from `Intl`. One mark before exactly three digits is refused unless the wallet prints amounts just so, in both wallets. Asking only for the locale's true mark was not enough: a German who types a point means decimals too.

## The cost

`1,250` at a mint with two decimals is now refused in English too.

## The test

`web/test/unit.test.ts`, in every locale of two letters that Node has.
