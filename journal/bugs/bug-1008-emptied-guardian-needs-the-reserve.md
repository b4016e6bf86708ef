# Bug 1008: after a change of size, an emptied guardian could not return while the reserve was down

**Mended.** A separate test of changing a running mint found it on `8c260d9b`.

Guardians tell the eras only to peers whose reports they have heard, and they drop a report that has another number of lanes. So only the reserve could tell such a guardian of its era.

A guardian that has not caught up already asks the mint for amendments every 2 s. If those have a later roster than its era, it now asks that roster's `/eras` too. This also works when none of the peers that it knows is left.

`an_emptied_founder_finds_a_roster_of_another_size_while_the_reserve_is_down` shows it.
