// Preloaded into a node, this makes its object store read like one slow disk that all threads share.
// SLOW_DISK_SEEK_US and SLOW_DISK_KIB_S say how slowly. While the file SLOW_DISK_STALL exists, scans do not move.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#include "../../../../tests/cases/uncached.c"

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static long free_at_us;

// Queues one read, and says how long it is until that is done. The time that a busy machine takes to wake a
// thread is not the disk's, so nobody sleeps under the lock.
static long queue(size_t bytes) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    long now_us = time.tv_sec * 1000000 + time.tv_nsec / 1000;
    long cost_us = atol(getenv("SLOW_DISK_SEEK_US")) + bytes * 1000 / atol(getenv("SLOW_DISK_KIB_S"));
    pthread_mutex_lock(&lock);
    long done_us = free_at_us = (free_at_us > now_us ? free_at_us : now_us) + cost_us;
    pthread_mutex_unlock(&lock);
    return done_us - now_us;
}

ssize_t pread64(int file, void *into, size_t bytes, off64_t at) {
    char thread[16] = "";
    prctl(PR_GET_NAME, thread);
    int is_scan = !strcmp(thread, "store-bulk");
    while (is_scan && !access(getenv("SLOW_DISK_STALL"), F_OK)) usleep(10000);
    if (is_scan || !strcmp(thread, "store-read") || !strcmp(thread, "store-check")) usleep(queue(bytes));
    return syscall(SYS_pread64, file, into, bytes, at);
}
