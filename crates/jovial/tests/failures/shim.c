/* Injects clock and disk faults into one process through LD_PRELOAD. The test changes them at any
 * time by writing to $FAULT_FILE, which holds a `struct faults`. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/statvfs.h>
#include <time.h>
#include <unistd.h>

/* In the order of `Fault` in store.rs. */
struct faults {
    _Atomic int64_t clock_offset_secs;
    _Atomic int64_t sync_delay_ms;
    /* The sync that counts this down to zero fails with sync_errno, or is killed if that is 0. */
    _Atomic int64_t sync_countdown;
    _Atomic int64_t sync_errno;
    _Atomic int64_t is_disk_full;
    _Atomic int64_t are_reads_blocked;
};

static struct faults *faults;
static int (*real_clock_gettime)(clockid_t, struct timespec *);
static int (*real_fsync)(int), (*real_fdatasync)(int);
static ssize_t (*real_pread64)(int, void *, size_t, off64_t);
static int (*real_statvfs)(const char *, struct statvfs *), (*real_fstatvfs)(int, struct statvfs *);

__attribute__((constructor)) static void initialize_shim(void) {
    int file = open(getenv("FAULT_FILE"), O_RDWR | O_CREAT, 0600);
    if (file < 0 || ftruncate(file, sizeof *faults) != 0) abort();
    faults = mmap(NULL, sizeof *faults, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    real_fsync = dlsym(RTLD_NEXT, "fsync");
    real_fdatasync = dlsym(RTLD_NEXT, "fdatasync");
    real_pread64 = dlsym(RTLD_NEXT, "pread64");
    real_statvfs = dlsym(RTLD_NEXT, "statvfs");
    real_fstatvfs = dlsym(RTLD_NEXT, "fstatvfs");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = real_clock_gettime(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += faults->clock_offset_secs;
    return result;
}

static int sync_file(int (*real_sync)(int), int file) {
    for (int64_t waited_ms = 0; waited_ms < faults->sync_delay_ms; waited_ms += 10) usleep(10000);
    if (faults->sync_countdown > 0 && --faults->sync_countdown == 0) {
        if (faults->sync_errno == 0) raise(SIGKILL);
        errno = (int)faults->sync_errno;
        return -1;
    }
    return real_sync(file);
}

int fsync(int file) { return sync_file(real_fsync, file); }
int fdatasync(int file) { return sync_file(real_fdatasync, file); }

ssize_t pread64(int file, void *buffer, size_t size, off64_t offset) {
    while (faults->are_reads_blocked) usleep(10000);
    return real_pread64(file, buffer, size, offset);
}

static int hide_free_space(int result, struct statvfs *status) {
    if (faults->is_disk_full) status->f_bavail = status->f_bfree = 0;
    return result;
}

int statvfs(const char *path, struct statvfs *status) {
    return hide_free_space(real_statvfs(path, status), status);
}

int fstatvfs(int file, struct statvfs *status) {
    return hide_free_space(real_fstatvfs(file, status), status);
}
