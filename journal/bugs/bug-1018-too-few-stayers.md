# Bug 1018: after a restart has lost a replacement, clients need every guardian who stayed

**Open, and no fix was tried.** A separate test of the fixes for changed rosters found it. Release 0.5 has it too.

With one of the three who stayed dead, the mint is open, but a gateway or wallet that has followed the lost links cannot pay until that guardian is back or replaced. After three lost replacements of four, they never can.
A member restores its words into a new wallet, and a gateway's operator deletes its `.amendments` file.

## The cause

`witnesses_min` asks for all guardians that the two rosters share, up to 2f+1, and for more than f. [Bug 1002](bug-1002-lost-seating-strands-clients.md) called that a limit, which holds only if the reserve's key is lost too.

## A way to mend it

Former guardians cannot get a restart countersigned by the reserve that the client's own links name. Such a restart could stand in for the missing guardians.
To rule out an older restart, the client needs the reserve's fresh word on its era, or the note that [bug 1017](bug-1017-earlier-restart.md) needs.

The end of `a_client_waits_for_a_slow_guardian_whose_word_it_needs` shows it, and is expected to fail.
