// Preloaded into a guardian by `bad_sector.rs`: the first sector of the file BAD_INODE cannot be read.

#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_bad(int file, off_t offset) {
    struct stat found;
    return offset < 4096 && !fstat(file, &found) && S_ISREG(found.st_mode) && found.st_size > 0 &&
           found.st_ino == strtoull(getenv("BAD_INODE"), NULL, 10);
}

ssize_t read(int file, void *to, size_t len) {
    if (is_bad(file, lseek(file, 0, SEEK_CUR))) return errno = EIO, -1;
    return syscall(SYS_read, file, to, len);
}

ssize_t pread64(int file, void *to, size_t len, off64_t offset) {
    if (is_bad(file, offset)) return errno = EIO, -1;
    return syscall(SYS_pread64, file, to, len, offset);
}
