/* Preloaded into a machine's processes, to give them clocks of their own and a disk that may lie.
 * The settings are in the file that FIRMWARE_SETTINGS names, and change while the processes run. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <unistd.h>

#define BILLION 1000000000LL
#define NEXT(name) \
  static typeof(name) *next; \
  if (!next) next = dlsym(RTLD_NEXT, #name)

struct settings {
  double clock_rate;
  int64_t wall_step_s;
  int64_t ignore_fsync;
};

static const struct settings plain = {1, 0, 0};
static const volatile struct settings *settings = &plain;

__attribute__((constructor)) static void load(void) {
  int file = open(getenv("FIRMWARE_SETTINGS"), O_RDONLY);
  settings = mmap(NULL, sizeof plain, PROT_READ, MAP_SHARED, file, 0);
  if (settings == MAP_FAILED) abort();
  close(file);
}

static void scale(struct timespec *time, double rate) {
  int64_t ns = (long double)(time->tv_sec * BILLION + time->tv_nsec) * rate;
  *time = (struct timespec){ns / BILLION, ns % BILLION};
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  NEXT(clock_gettime);
  int result = next(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += settings->wall_step_s;
  if (clock == CLOCK_MONOTONIC) scale(time, settings->clock_rate);
  return result;
}

int gettimeofday(struct timeval *time, void *zone) {
  NEXT(gettimeofday);
  int result = next(time, zone);
  time->tv_sec += settings->wall_step_s;
  return result;
}

/* The kernel waits by the true clocks. A deadline's size tells which one it is on. */
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex,
                           const struct timespec *deadline) {
  NEXT(pthread_cond_timedwait);
  struct timespec true_deadline = *deadline;
  if (deadline->tv_sec > BILLION) true_deadline.tv_sec -= settings->wall_step_s;
  else scale(&true_deadline, 1 / settings->clock_rate);
  return next(condition, mutex, &true_deadline);
}

int fsync(int file) {
  NEXT(fsync);
  return settings->ignore_fsync ? 0 : next(file);
}

int fdatasync(int file) {
  NEXT(fdatasync);
  return settings->ignore_fsync ? 0 : next(file);
}
