// Preloaded into a wallet: a file system that keeps no times of birth.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>

int statx(int at, const char *path, int flags, unsigned mask, struct statx *found) {
    int result = ((__typeof__(&statx))dlsym(RTLD_NEXT, "statx"))(at, path, flags, mask, found);
    if (result == 0) found->stx_mask &= ~STATX_BTIME;
    return result;
}
