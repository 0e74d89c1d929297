// Preloaded into a node. While the file $HANG_WHILE exists, a sync hangs if its path contains $HANG_PATH, and so
// does a gateway's wait for its sockets if that is "gateway".

#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <unistd.h>

static void hold(const char *name) {
    while (strstr(name, getenv("HANG_PATH")) && !access(getenv("HANG_WHILE"), F_OK)) usleep(20000);
}

static int sync_by(const char *call, int fd) {
    char link[32], path[512] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0) hold(path);
    return ((__typeof__(&fsync))dlsym(RTLD_NEXT, call))(fd);
}

int fdatasync(int fd) { return sync_by("fdatasync", fd); }

int fsync(int fd) { return sync_by("fsync", fd); }

int epoll_wait(int fd, struct epoll_event *events, int count, int timeout_ms) {
    char thread[16] = {0};
    prctl(PR_GET_NAME, thread);
    hold(thread);
    return ((__typeof__(&epoll_wait))dlsym(RTLD_NEXT, "epoll_wait"))(fd, events, count, timeout_ms);
}
