// Preloaded into a wallet command by `mishaps.rs`: a disk whose syncs matter, and can go wrong.
//
// The sync with the number in FAIL_AT_SYNC fails, and before that in DIE_AT_SYNC the process is killed.
// A journal that SQLite removes is kept as `unsynced` until its folder is synced. A power cut would
// bring it back. So it is with an anchor, as `unsynced-anchor`.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int is_at(const char *variable, int number) {
    return getenv(variable) && atoi(getenv(variable)) == number;
}

int fsync(int file) {
    static int count;
    count++;
    if (is_at("DIE_AT_SYNC", count)) raise(SIGKILL);
    if (is_at("FAIL_AT_SYNC", count)) return errno = EIO, -1;
    unlinkat(file, "unsynced", 0);
    unlinkat(file, "unsynced-anchor", 0);
    return 0;
}

int fdatasync(int file) { return fsync(file); }

int unlink(const char *path) {
    const char *anchor = strstr(path, "anchor-");
    const char *name = anchor ? anchor : strstr(path, "wallet.sqlite-journal");
    if (!name) return unlinkat(AT_FDCWD, path, 0);
    char kept[PATH_MAX];
    snprintf(kept, sizeof kept, "%.*sunsynced%s", (int)(name - path), path, anchor ? "-anchor" : "");
    return rename(path, kept);
}
