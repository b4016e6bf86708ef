# Bug 402: a bad sector in a file's header stops a guardian

**Open.** It is what [bug 57](bug-57-unreadable-and-stray-files.md) left. Nothing is lost, and the other guardians serve.

## How it shows

If the disk gives an error for a file's header, the guardian stops at each start and names the file. By bug 57 the same holds for the contents of a watermark or of `ordering-peers/`.

## The cause

There a failed read is taken for a disk that is unreadable for now, and not for damage. No fix was tried.

## The test

recovery: `a_guardian_starts_although_a_files_header_cannot_be_read` is expected to fail.
