// Preloaded, this makes each sync wait or fail as the file $SLOW_DISK_CONTROL says. See slow_disk.rs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

// A long wait is made of steps, so that it ends with its fault.
#define STEP_US 50000

static volatile struct {
  uint64_t delay_us, delayed_syncs, error;
} *control;

__attribute__((constructor)) static void map_control(void) {
  int fd = open(getenv("SLOW_DISK_CONTROL"), O_RDWR);
  control = mmap(0, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (control == MAP_FAILED) abort();
  close(fd);
}

// Returns whether the sync is to fail.
static int wait_for_disk(void) {
  uint64_t delay_us;
  for (uint64_t waited_us = 0; waited_us < (delay_us = control->delay_us); waited_us += STEP_US) {
    if (waited_us == 0) __sync_fetch_and_add(&control->delayed_syncs, 1);
    usleep(delay_us - waited_us < STEP_US ? delay_us - waited_us : STEP_US);
  }
  int error = control->error;
  return error && (errno = error);
}

int fsync(int fd) { return wait_for_disk() ? -1 : REAL(fsync)(fd); }

int fdatasync(int fd) { return wait_for_disk() ? -1 : REAL(fdatasync)(fd); }

ssize_t pwritev2(int fd, const struct iovec *parts, int count, off_t at, int flags) {
  if (flags & (RWF_DSYNC | RWF_SYNC) && wait_for_disk()) return -1;
  return REAL(pwritev2)(fd, parts, count, at, flags);
}
