# Bug 1677: images of one era leave a run file that vouches for images of the next

**Open.** A separate test of the last fixes found it. It takes disk images of every founder and of the reserve, twice.

**How it shows.** The founders start from images of before a guardian was added, and open. The operators then put back their newest folders, with no reboot. Those are images too, from after the addition, and lack a payment. They open with no roll call while the newcomer is off, and the token pays twice. After a reboot they wait, as they should.

**The cause.** `RunNote::at_start` takes a guardian that was open before a handover, on this machine, to have signed nothing after it. That is false if it was open as an image, after the handover had been made.

**What could mend it.** A note that a gateway has outdated could vouch for nothing. That leaves images that nobody has stopped, and a roll call after each handover would cost every change of guardians the wait for all of them. Neither was tried.

**No test** shows it.
