# Bug 1674: `go-alone` called the folder of a busy reserve damaged

**Mended.** A separate test of the last fixes found it. Release 0.5 does not have it.

**How it showed.** While scripts kept entering credits, `go-alone` was obeyed, and then failed with "a balance is not what the journal leaves". The folder was sound.

**The cause.** The keeper's commands check the database before they read its mints. That took many queries with no transaction, so the reserve wrote between them.

**The fix.** The check reads one snapshot.

**The test.** reserve-server: `a_folder_that_is_being_written_is_not_called_damaged`.
