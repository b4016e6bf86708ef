// Preloaded into a guardian by `bad_sector.rs`: bytes BAD_FROM to BAD_TO cannot be read of each
// file whose inode is in BAD_INODES, between commas.

#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_bad(int file, off_t offset, off_t len) {
    struct stat found;
    char inode[32];
    if (offset >= atoll(getenv("BAD_TO")) || offset + len <= atoll(getenv("BAD_FROM"))) return 0;
    if (fstat(file, &found)) return 0;
    snprintf(inode, sizeof inode, ",%llu,", (unsigned long long)found.st_ino);
    return S_ISREG(found.st_mode) && found.st_size > 0 && strstr(getenv("BAD_INODES"), inode);
}

ssize_t read(int file, void *to, size_t len) {
    if (is_bad(file, lseek(file, 0, SEEK_CUR), len)) return errno = EIO, -1;
    return syscall(SYS_read, file, to, len);
}

ssize_t pread64(int file, void *to, size_t len, off64_t offset) {
    if (is_bad(file, offset, len)) return errno = EIO, -1;
    return syscall(SYS_pread64, file, to, len, offset);
}
