# Bug 855: `status` refused a password that is not UTF-8

**Found by** a separate test of the operators' tools.

**How it showed.** The guardian took a file of random bytes, and `status --password-file` said "invalid utf-8 sequence".

**The cause.** The HTTP library takes a password only as text.

**The fix.** The command keeps it as bytes, also in a link, and writes the header itself. It costs nothing.

**The test.** federation: `a_link_holds_any_password_and_no_error_shows_it`.
