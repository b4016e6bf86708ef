# Bug 1652: a leaver that a reversion seats again cannot start on its last folder

**Open.** A separate test of recovery found it.

**How it shows.** The guardian ends with "Destroy its key file", while the restart waits for it. A backup from before it left starts.

**The cause.** `era::enter` goes by the eras that the folder has saved, and does not ask the reserve for later ones.

**No test** shows it.
