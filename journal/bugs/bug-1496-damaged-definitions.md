# Bug 1496: a backup whose tables had damaged definitions passed for sound

**Mended.** A test that flips single bits of the reserve's backups found it, in about one flip of a thousand.

**How it showed.** The restore succeeded, but a table then had a column of another name. With a name that was no longer text, it panicked. Such a database could also have replaced a sound backup.

**The cause.** The rows had checksums, and their definitions had none.

**The fix.** Each migration puts a checksum of the definitions and the version into the database's header, as its `application_id`. Every check for damage begins with that. It costs one query at a start, and files of 0.5 have none.

**The test.** reserve-server: `a_backup_with_a_wrong_byte_is_refused_or_restores_the_same`.
