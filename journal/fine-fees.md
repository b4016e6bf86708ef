# Fees that are finer than prices

## The problem

With two decimals the least fee is a cent for each note, and payer and payee together lost 18% of a sale of 0.50. With four decimals every price read `12.5000 EUR`.

## The options

| option | why not |
|---|---|
| A number of shown decimals in the charter | It changes the federation file and its id, in two wallets, and mints that exist could not get it |
| Round what is shown | A balance would no longer be the sum of its history, and "all of it" could not be typed back |
| **Drop the last zeros, down to two places** | Chosen. Nothing stored changes, and no digit is hidden. It applies from four decimals on, and never leaves three, since `1.125` is refused as a possible thousand |

## Numbers

Twenty sales of 0.50 between two command-line wallets, by `request`, `pay` and `receive`, at `dev --unit EUR --decimals 4 --note-fee 0.0001`. The payer's fees were 0.0519, and the payee's 0.0313: together 0.83%. It was run once.

## The price

A balance has four places once a fee has come out of it. Banks and tellers move whole cents, so up to 0.0099 stays behind when a member cashes out all.
A hundredth of the fee also makes it a hundred times cheaper to fill the guardians' disks.
