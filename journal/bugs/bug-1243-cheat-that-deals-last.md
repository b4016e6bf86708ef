# Bug 1243: a cheat that deals last can force a new deal, again and again

**Open.** A separate review found it. The keys in use serve meanwhile.

**How it shows.** In a rotation or a resharing, the last of the t dealers aims at a sum that is no usable keyset. It is convicted, but may deal in the next attempt too. It must win the race each time.

**The cause.** t votes to deal again can be ordered before the victim's complaint. The new attempt drops that complaint, and only complaints of the present attempt lead to a bar.

**What to try.** Guardians could vote to bar a dealer against whom they hold a proof from an earlier attempt. All honest guardians must then get that proof. It has not been tried.

**The test.** guardian: `a_cheat_that_deals_last_is_barred_even_if_the_sum_is_useless` is expected to fail.
