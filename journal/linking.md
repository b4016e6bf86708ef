# What denominations give away

**Problem.** Blind signatures hide serials, but every request shows its denominations and its tag. A
separate review found three habits of our wallets that linked what the signatures had unlinked.

1. A payee spent exactly the outputs of the payer's lock request. That found 99 payers in 100.
2. A wallet made up exactly three of each denomination, so a deposit, which names its account, spelled
   out what had been paid away.
3. Five large spent tokens used up the counters that a restore can skip. The next request then bore a
   tag that the payer had seen, even if it was a redemption.

## The experiment

```sh
cargo test -p harbormint-wallet --lib linking -- --nocapture
```

[`linking.rs`](../crates/wallet/src/plan/linking.rs) runs the wallet's own rules on denominations alone. A
crowd of 100 deposit 50,000 and pay prices from 100 to 10,000. The attacker replays every secret in every
member's wallet, weighs the pairs that fit so that each secret is used once, and names the likeliest. We
tell it more than a guardian knows: which payments are one member's, and which notes a payee holds. It has
no clock and no network addresses. **Found** is how many of the 100 it gets right, as a mean of ten
crowds. Guessing finds 1.

The tables are from the commit "Measure the rules for restocking and padding against an attacker who
knows them". The losers went in "Remove the rules that lost, and hold the wallet to its figures".

## Restocking

The costs are for each payment of a member who pays four times for each time that it is paid, and who
never tidies, as at a mint with a fee. The notes in tokens are also about the notes issued, and so the fees.

| a request asks for | found by a deposit, after 1 or 3 payments | by a token received, after 3 | payments that need a network | notes in a token | tokens of over 20 | notes held | inputs and outputs, if it tidies |
|---|---|---|---|---|---|---|---|
| what is missing of three each (before) | 42, 98 | 99 | 8.3% | 7.5 | 1.2% | 76 | 9.0 |
| the same, of a random 2 to 5 | 7.5, 44 | 18 | 6.2% | 7.4 | 1.0% | 72 | 8.3 |
| three each, in bands of 4 denominations that have a gap | 1.0, 7.4 | 7.4 | 7.9% | 8.0 | 2.1% | 92 | 10.4 |
| the same, in bands of 7 | 1.0, 4.0 | 4.0 | 7.8% | 8.8 | 4.2% | 146 | 12.7 |
| a whole stock, if any denomination is under two | 1.0, 1.4 | 2.2 | 7.6% | 11.2 | 5.6% | 396 | 17.3 |
| a whole stock, if small notes would not pay one price | 1.0, 2.0 | 2.4 | 12.7% | 9.2 | 3.9% | 189 | 13.8 |
| **a whole stock, if they would not pay two** | **1.0, 1.7** | **2.5** | **9.1%** | **9.4** | **3.8%** | **264** | **14.9** |
| a whole stock, always | 1.0, 1.0 | 1.0 | 6.4% | 14.6 | 8.9% | 572 | 27.5 |

Noise is the cheapest, and fails: against it the attacker weighs each denomination by its likelihood,
and a better one may find more. Bands show a bit each, and bits add up over a member's requests. We chose
the cheapest rule that shows one bit and keeps paying offline about as well as before.

**The price is a quarter more notes,** and so a quarter more fees and larger tokens. A wallet that tidies
keeps its tokens at 7.2 notes and 75 notes held, and puts two thirds more notes through requests of its
own. A member who is only paid, or only deposits, gets the fewest notes as before. We did not time a
restore again. A wallet that never tidies now has more notes for it to collect.

We first guessed that a count of each denomination was the natural test. But middle denominations stand
in for larger ones and run out first, so nearly every request bought a stock, and the smallest piled up.
Their worth is the better test.

Making change had the same leak twice: it asked for the missing digits of the price, and swept in
exactly what was beyond three. Now it asks for a whole stock, and sweeps in lots of four.

## Locked notes

Each cell is how many are found, and the inputs and outputs of the payee's request.

| the payee hands in | one shop | payees who have deposited | and have paid three times | empty wallets |
|---|---|---|---|---|
| the token alone (before) | 99.5, 13 | 99.5, 13 | 99.6, 24 | 99.5, 42 |
| and each denomination of its own, on the toss of a coin | 90, 22 | 87, 21 | 92, 54 | 99.5, 42 |
| **and its own, to make one of each** | **8.0, 25** | **7.0, 25** | **13, 47** | **99.5, 42** |

Random cover would have beaten the review's attacker, who looked for an exact match, and hides almost
nothing. Padding leaves the largest denomination, and these prices have eight. It doubles the payee's
request, and costs a round trip to see that the mint answers. The token and the payer's request are as before.

We weighed three more on paper. Change or decoys in the payer's request could not be restored without the
payee's address. A payer who locks note by note sends its requests back to back. A payee who waits for a
second token cannot spend the first, and two prices still show in the sum.

A token that is not locked is never padded. Its payer can have the request refused, and would know the
padding again when it is spent. And a payer who asked whether all its locked notes were spent would tell
them from the padding, so it asks about the largest.

## Tags

A restore can skip only so many counters, and a refused request leaves no record. So some counter must be
used again in the end. These were weighed on paper.

| option | |
|---|---|
| Ask first about every token. | A round trip for each payment, and a payer with a gateway still wins the race. |
| Take no tokens once the counters are used up. | A stranger could shut an empty till. |
| Reissue a note of the wallet's own to move on. | An empty wallet has none, and a stranger could run up its fees. |
| Draw another series. | A payer could draw until two tills [share one](restore.md#what-we-got-wrong). |
| **Ask first once 18 counters are unrecorded, and keep others for the wallet's own requests.** | No cost in ordinary use. |

Spent tokens alone now cause no reuse. A payer who spends its notes between the question and the request,
some 47 times over, can make the next *token's* request bear a tag that it knows, but no other request.

## What is left

[Security](../docs/security.md#what-can-still-be-learned) has the list. The largest in this experiment are
redeeming everything, a lock to an empty wallet, and a fee that leaves little for padding. One was
a surprise: a deposit's odd amount leaves its binary digits in the stock, which probably shows in when
change is needed. Ten payments that are known to be one member's find that deposit half of the time.
