# Bug 760: a link failed for a password with `%`, and the error printed the password

**Found by** a separate test of the operators' tools.

**How it showed.** With `%41` in the dashboard's password, the link from `status --link` was refused. The error then quoted the link, password and all.

**The cause.** `Url::set_password` leaves `%` alone, so the reader decoded it. The error and the notice of a slow guardian printed the URL as given.

**The fix.** `%` is escaped, and both messages leave out the login. Two neighbours are mended too: `status LINK --link` dropped the password, and a link's outdated password hid that of `--password-file`. It costs nothing.

**The test.** `dashboard::a_link_holds_any_password_and_no_error_shows_it`.
