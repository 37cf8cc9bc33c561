// Preloaded into a node, this lets no sync end while the file STALLED_SYNCS exists.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int file) {
    while (!access(getenv("STALLED_SYNCS"), F_OK)) usleep(10000);
    return syscall(SYS_fdatasync, file);
}
