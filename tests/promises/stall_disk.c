// A library for LD_PRELOAD. While the file that STALL_FILE names exists, each write to a file below
// a directory `data`, and each sync of one, waits. Writes through io_uring do not.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_stalled(void) { return access(getenv("STALL_FILE"), F_OK) == 0; }

static long call_after_stall(long number, int descriptor, const void *data, size_t size, off_t offset) {
  if (is_stalled()) {
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data"))
      while (is_stalled()) usleep(10000);
  }
  return syscall(number, descriptor, data, size, offset);
}

int fsync(int descriptor) { return call_after_stall(SYS_fsync, descriptor, NULL, 0, 0); }
int fdatasync(int descriptor) { return call_after_stall(SYS_fdatasync, descriptor, NULL, 0, 0); }

ssize_t write(int descriptor, const void *data, size_t size) {
  return call_after_stall(SYS_write, descriptor, data, size, 0);
}

ssize_t pwrite64(int descriptor, const void *data, size_t size, off64_t offset) {
  return call_after_stall(SYS_pwrite64, descriptor, data, size, offset);
}
