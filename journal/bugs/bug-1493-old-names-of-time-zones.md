# Bug 1493: the till had no takings in a time zone with an old name

**Mended.** A separate test of the screens found it.

**How it showed.** Chromium names India's zone `Asia/Calcutta`. By public reports, Ubuntu 24.04 and Debian 13 lack such names by default. With a list of zones that lacked it, **Takings** showed only an error.

**The cause.** The shop looked the name up in the system's list.

**The fix.** It uses the list that is built into the program. That costs about 200 KB, and a change in a country's clocks comes only with a new release.

**The test.** browser: `has takings in a time zone whose name the shop's system lacks`.
