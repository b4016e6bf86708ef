# Bug 1667: bank files that were joined into one credited a transfer twice

**Mended.** A separate test of the clients found it. Release 0.5 does not have it.

**How it showed.** A statement and a notification had one transfer under two references. After `cat *.xml > all.xml` and `import`, the member held twice the sum.

**The cause.** The parser read on after the root element had ended. Two entries of one file are taken for two transfers.

**The fix.** Any element after the `Document` is refused, with the advice to import each file by itself.

**The test.** bank: `a_bad_file_is_refused_with_its_cause`.
