// Preloaded into each node, to give it a bad disk, a wrong clock and an address of its own, without root.
// It is steered through a small file that the test writes and this maps: see shim.rs.

#define _GNU_SOURCE
#undef _FILE_OFFSET_BITS
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

// In the order of `Dial` in shim.rs.
enum { SYNC_FAILS, DISK_FULL, SYNC_DELAY_MS, CLOCK_SHIFT_S, KERNEL_CLOCK_SHIFT_S, CALLS_HIT, DIALS };

// Other libraries may call us before `start` has run.
static _Atomic int64_t at_rest[DIALS];
static _Atomic int64_t *dials = at_rest;
static struct sockaddr_in source = {.sin_family = AF_INET};

#define REAL(name) \
    ({ \
        static __typeof__(&name) _Atomic real; \
        if (!real) real = dlsym(RTLD_NEXT, #name); \
        (__typeof__(&name))real; \
    })

static int read_kernel_clock(clockid_t clock, struct timespec *time) {
    if (syscall(SYS_clock_gettime, clock, time) != 0) return -errno;
    if (clock == CLOCK_REALTIME) time->tv_sec += dials[KERNEL_CLOCK_SHIFT_S];
    return 0;
}

// The store calls the vDSO itself, past any library. So this process's copy of that is made to jump here, on x86-64.
static void take_over_kernel_clock(void) {
    unsigned long from = 0, to = 0;
    char line[512];
    FILE *maps = fopen("/proc/self/maps", "r");
    while (fgets(line, sizeof line, maps))
        if (strstr(line, "[vdso]")) sscanf(line, "%lx-%lx", &from, &to);
    fclose(maps);
    void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD), "__vdso_clock_gettime");
    if (!entry || mprotect((void *)from, to - from, PROT_READ | PROT_WRITE | PROT_EXEC)) {
        perror("the kernel's clock cannot be shifted");
        abort();
    }
    // mov rax, target; jmp rax
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    uintptr_t target = (uintptr_t)read_kernel_clock;
    memcpy(jump + 2, &target, sizeof target);
    memcpy(entry, jump, sizeof jump);
}

__attribute__((constructor)) static void start(void) {
    const char *path = getenv("CHAOS_DIALS"), *address = getenv("CHAOS_ADDRESS");
    if (!path || !address || inet_pton(AF_INET, address, &source.sin_addr) != 1) abort();
    int file = open(path, O_RDWR);
    dials = mmap(NULL, sizeof at_rest, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (dials == MAP_FAILED) abort();
    close(file);
    if (dials[KERNEL_CLOCK_SHIFT_S]) take_over_kernel_clock();
}

static int fail(int code) {
    dials[CALLS_HIT]++;
    errno = code;
    return -1;
}

// The node's own messages go to standard error, which never fills.
static int is_full(int fd) {
    struct stat about;
    return dials[DISK_FULL] && fd > STDERR_FILENO && fstat(fd, &about) == 0 && S_ISREG(about.st_mode);
}

static int before_sync(void) {
    if (dials[SYNC_DELAY_MS]) dials[CALLS_HIT]++;
    for (int64_t waited_ms = 0; waited_ms < dials[SYNC_DELAY_MS]; waited_ms++) usleep(1000);
    return dials[SYNC_FAILS] ? fail(EIO) : 0;
}

int fsync(int fd) { return before_sync() ?: REAL(fsync)(fd); }
int fdatasync(int fd) { return before_sync() ?: REAL(fdatasync)(fd); }

// The write that finds the disk full is torn, as on a real one.
static ssize_t tear(int fd, const void *bytes, size_t length, off64_t at) {
    if (length > 1) (void)!(at < 0 ? REAL(write)(fd, bytes, length / 2) : REAL(pwrite64)(fd, bytes, length / 2, at));
    return fail(ENOSPC);
}

ssize_t write(int fd, const void *bytes, size_t length) {
    return is_full(fd) ? tear(fd, bytes, length, -1) : REAL(write)(fd, bytes, length);
}
ssize_t pwrite(int fd, const void *bytes, size_t length, off_t at) {
    return is_full(fd) ? tear(fd, bytes, length, at) : REAL(pwrite)(fd, bytes, length, at);
}
ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t at) {
    return is_full(fd) ? tear(fd, bytes, length, at) : REAL(pwrite64)(fd, bytes, length, at);
}
ssize_t writev(int fd, const struct iovec *parts, int count) {
    return is_full(fd) ? fail(ENOSPC) : REAL(writev)(fd, parts, count);
}
int fallocate(int fd, int mode, off_t at, off_t length) {
    return is_full(fd) ? fail(ENOSPC) : REAL(fallocate)(fd, mode, at, length);
}
int fallocate64(int fd, int mode, off64_t at, off64_t length) {
    return is_full(fd) ? fail(ENOSPC) : REAL(fallocate64)(fd, mode, at, length);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = REAL(clock_gettime)(clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += dials[CLOCK_SHIFT_S];
    return result;
}

// So that a proxy can tell who is calling without understanding what is said.
int connect(int fd, __CONST_SOCKADDR_ARG to, socklen_t length) {
    if (to.__sockaddr__->sa_family == AF_INET) bind(fd, (struct sockaddr *)&source, sizeof source);
    return REAL(connect)(fd, to, length);
}
