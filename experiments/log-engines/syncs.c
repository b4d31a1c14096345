// Times ways to make one record durable in two files. Usage: syncs DIRECTORY PROCESS_COUNT RECORD_BYTES
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { FILE_BYTES = 8 << 20, CHUNK_BYTES = 256 << 10, MAX_COUNT = 100000 };
static const char *NAMES[] = {"one buffered", "one direct", "two threads", "two threads direct",
                              "aio dsync", "aio, one sync", "aio, two syncs", "aio, aio syncs"};
static char *buffer;
static int record_bytes, files[2];
static sem_t request, result;

static double read_micros(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}
static void write_durably(int file, long offset) {
    if (pwrite(file, buffer, record_bytes, offset) != record_bytes || fdatasync(file)) abort();
}
static void *write_copies(void *unused) {
    for (;;) sem_wait(&request), write_durably(files[1], 0), sem_post(&result);
    return unused;
}
static void submit_pair(aio_context_t context, int opcode, int flags, long offset) {
    struct iocb blocks[2] = {0}, *pointers[] = {blocks, blocks + 1};
    struct io_event events[2];
    for (int index = 0; index < 2; index++) {
        blocks[index] = (struct iocb){.aio_fildes = files[index], .aio_lio_opcode = opcode};
        if (opcode != IOCB_CMD_PWRITE) continue;
        blocks[index].aio_buf = (long)buffer, blocks[index].aio_nbytes = record_bytes;
        blocks[index].aio_offset = index ? 0 : offset, blocks[index].aio_rw_flags = flags;
    }
    if (syscall(SYS_io_submit, context, 2, pointers) != 2) abort();
    if (syscall(SYS_io_getevents, context, 2, 2, events, 0) != 2) abort();
    if (events[0].res < 0 || events[1].res < 0) abort();
}
static int compare_doubles(const void *left, const void *right) {
    return (*(double *)left > *(double *)right) - (*(double *)left < *(double *)right);
}
static void read_disk_counts(long counts[2]) {
    long fields[17] = {0};
    FILE *file = fopen("/sys/block/vda/stat", "r");
    for (int index = 0; file && index < 17; index++) fscanf(file, "%ld", fields + index);
    counts[0] = fields[4], counts[1] = fields[15];
}
static void run_method(const char *directory, int method, int process_index, int process_count) {
    for (int index = 0; index < 2; index++) {
        char path[256];
        sprintf(path, "%s/%d-%d", directory, process_index, index);
        int file = open(path, O_CREAT | O_RDWR | O_TRUNC, 0600);
        for (int at = 0; at < (index ? 1 : FILE_BYTES); at += CHUNK_BYTES) write(file, buffer, CHUNK_BYTES);
        fsync(file);
        files[index] = open(path, O_RDWR | (method == 0 || method == 2 ? 0 : O_DIRECT));
    }
    pthread_t thread;
    pthread_create(&thread, 0, write_copies, 0);
    aio_context_t context = 0;
    if (syscall(SYS_io_setup, 2, &context)) abort();
    static double latencies[MAX_COUNT];
    long count = 0, before[2], after[2];
    read_disk_counts(before);
    double started_at = read_micros(), started_cpu = clock();
    for (double now; (now = read_micros()) < started_at + 1e6 && count < MAX_COUNT; count++) {
        long offset = count * record_bytes % (FILE_BYTES - record_bytes) / 4096 * 4096;
        if (method < 2) write_durably(files[0], offset);
        else if (method < 4) sem_post(&request), write_durably(files[0], offset), sem_wait(&result);
        else submit_pair(context, IOCB_CMD_PWRITE, method == 4 ? RWF_DSYNC : 0, offset);
        if (method == 5 || method == 6) fdatasync(files[0]);
        if (method == 6) fdatasync(files[1]);
        if (method == 7) submit_pair(context, IOCB_CMD_FDSYNC, 0, 0);
        latencies[count] = read_micros() - now;
    }
    double cpu = (clock() - started_cpu) / count, total = count * process_count;
    read_disk_counts(after);
    qsort(latencies, count, sizeof(double), compare_doubles);
    if (process_index == 0)
        printf("%d %-18s p50 %.0f p99 %.0f cpu %.0f writes %.1f flushes %.1f\n", process_count, NAMES[method],
               latencies[count / 2], latencies[count * 99 / 100], cpu, (after[0] - before[0]) / total,
               (after[1] - before[1]) / total);
}
int main(int argument_count, char **arguments) {
    if (argument_count != 4) return 2;
    int process_count = atoi(arguments[2]);
    record_bytes = atoi(arguments[3]);
    buffer = memset(aligned_alloc(4096, CHUNK_BYTES), 1, CHUNK_BYTES);
    for (int method = 0; method < 8; method++) {
        for (int index = 0; index < process_count; index++)
            if (!fork()) return run_method(arguments[1], method, index, process_count), 0;
        while (wait(0) > 0) {}
    }
}
