// Fails one read of any file that has the sticky bit. Each such read, by any process, adds a byte
// to the file that READ_COUNTER names, and the one that brings it to FAILING_COUNT bytes fails.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fails(int file) {
  struct stat facts;
  if (fstat(file, &facts) != 0 || !S_ISREG(facts.st_mode) || !(facts.st_mode & S_ISVTX)) {
    return 0;
  }
  int counter = open(getenv("READ_COUNTER"), O_WRONLY | O_APPEND | O_CLOEXEC);
  int due = write(counter, "", 1) == 1 && lseek(counter, 0, SEEK_CUR) == FAILING_COUNT;
  close(counter);
  if (due) {
    errno = EIO;
  }
  return due;
}

ssize_t read(int file, void *to, size_t bytes) {
  return fails(file) ? -1 : syscall(SYS_read, file, to, bytes);
}

ssize_t pread64(int file, void *to, size_t bytes, off64_t from) {
  return fails(file) ? -1 : syscall(SYS_pread64, file, to, bytes, from);
}
