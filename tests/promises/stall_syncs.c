// A library for LD_PRELOAD. Each sync waits while the file that STALL_FILE names exists.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_after_stall(long call_number, int descriptor) {
  while (access(getenv("STALL_FILE"), F_OK) == 0) usleep(10000);
  return syscall(call_number, descriptor);
}

int fsync(int descriptor) { return sync_after_stall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_after_stall(SYS_fdatasync, descriptor); }
