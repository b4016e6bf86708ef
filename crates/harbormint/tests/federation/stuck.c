// A disk whose syncs hang while the file that STUCK names exists, and which other programs never
// leave quiet for long enough to be flushed whole.
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    while (access(getenv("STUCK"), F_OK) == 0) usleep(10000);
    return syscall(SYS_fsync, file);
}

int syncfs(int folder) {
    while (faccessat(folder, "ordering-log", F_OK, 0) == 0) sleep(1);
    return 0;
}
