# Bug 1763: a later guardian with an empty disk needs the reserve

**Mended** for a reserve that is down, and not shown for one that has moved. The probe found it on an old mint. No money is lost, and the guardian counts as failed meanwhile.

**How it shows.** A guardian that was added after the founding loses its disk, and logs `asking the reserve for the era in which this guardian has its seat`.

- While the reserve is down it waits, although the other guardians are open and could show it the eras. `absences_in_a_quiet_mint` broke its rules on that.
- If the reserve was replaced and has moved since, and every guardian has moved, it can wait although the reserve's first URL still answers. That happened in 4 of 6 tries, in which the move was made while the reserve was down. With `--reserve-url`, which the guide asks for there, it came back in 4 of 4.

**The cause.** `recovery_io::era::handover::enter` asks only the reserve. The eras that `find_era` gets from the other guardians are read only once that has returned.
In the second case we suspect that the eras name the new reserve at its URL of that time, and that the guardian starts again for its new roster before it has saved them. That is not shown.

**The fix.** While the reserve gives no answer, `enter` takes those eras, and checks them as it checks the reserve's.

**The test.** federation: `a_later_guardian_with_an_empty_disk_comes_back_while_the_reserve_is_down`. The second case has none.
