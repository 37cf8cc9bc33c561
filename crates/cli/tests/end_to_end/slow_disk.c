// Preloaded into a node, this makes its object store read like one spinning disk that all threads share.
// SLOW_DISK_SEEK_US and SLOW_DISK_KIB_S say how slowly. While the file SLOW_DISK_STALL exists, scans do not move.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static pthread_mutex_t arm = PTHREAD_MUTEX_INITIALIZER;

ssize_t pread64(int file, void *into, size_t bytes, off64_t at) {
    char thread[16] = "";
    prctl(PR_GET_NAME, thread);
    int is_scan = !strcmp(thread, "store-bulk");
    while (is_scan && !access(getenv("SLOW_DISK_STALL"), F_OK)) usleep(10000);
    if (is_scan || !strcmp(thread, "store-read") || !strcmp(thread, "store-check")) {
        pthread_mutex_lock(&arm);
        usleep(atol(getenv("SLOW_DISK_SEEK_US")) + bytes * 1000 / atol(getenv("SLOW_DISK_KIB_S")));
        pthread_mutex_unlock(&arm);
    }
    return syscall(SYS_pread64, file, into, bytes, at);
}
