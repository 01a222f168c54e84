/*
 * An LD_PRELOAD library that gives one server a faulty disk and wall clock.
 *
 * AUDIT_CONTROL names a directory. Its file "control" is a struct control that the audit changes at any time. Every
 * write without O_DSYNC first saves the bytes that it replaces in "<inode>.undo", and a sync deletes that file, so the
 * audit can turn a kill into a power loss. Only regular files under AUDIT_DISK are affected.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

struct control {
    int64_t clock_offset_s, sync_delay_us, is_stalled, is_full;
    /* The first 8 bytes of a log entry, less its term tag. Its write blocks, before or after it reaches the disk, until they change. */
    int64_t break_before, break_after;
    /* The only field that the server writes. */
    int64_t is_at_breakpoint;
};

struct entry_header {
    int64_t prefix, position, time_ms;
};

struct undo_header {
    int64_t offset, file_size, length;
};

enum { SECTOR_BYTES = 512, MAX_ENTRY_AGE_S = 3600 };

/* Bytes 2 and 3 of a log entry, which differ for each leader. */
static const int64_t TERM_TAG_MASK = 0xFFFF0000;

static struct control no_faults;
static volatile struct control *control = &no_faults;
static const char *control_directory, *disk_directory;

__attribute__((constructor)) static void map_control(void) {
    char path[PATH_MAX];
    control_directory = getenv("AUDIT_CONTROL");
    snprintf(path, sizeof path, "%s/control", control_directory);
    int descriptor = open(path, O_RDWR);
    control = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    if (control == MAP_FAILED) abort();
    close(descriptor);
    disk_directory = getenv("AUDIT_DISK");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*next)(clockid_t, struct timespec *);
    if (!next) next = dlsym(RTLD_NEXT, "clock_gettime");
    int result = next(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += control->clock_offset_s;
    return result;
}

static int is_on_disk(int descriptor, struct stat *status) {
    char link[32], path[PATH_MAX] = {0};
    if (!disk_directory || descriptor <= STDERR_FILENO) return 0;
    if (fstat(descriptor, status) != 0 || !S_ISREG(status->st_mode)) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) > 0 && strncmp(path, disk_directory, strlen(disk_directory)) == 0;
}

static void wait_for_disk(void) {
    /* A positive value is the limit of a random delay, and a negative one a fixed delay. */
    int64_t delay_us = control->sync_delay_us;
    if (delay_us) usleep(delay_us < 0 ? -delay_us : random() % (delay_us + 1));
    while (control->is_stalled) usleep(1000);
}

static void format_path(char *path, const struct stat *status, const char *suffix) {
    snprintf(path, PATH_MAX, "%s/%lu.%s", control_directory, status->st_ino, suffix);
}

static void save_undo(int descriptor, const struct stat *status, off_t offset, size_t length) {
    char link[32], path[PATH_MAX];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    /* The hard link follows renames, and keeps the inode number from being reused. */
    format_path(path, status, "file");
    linkat(AT_FDCWD, link, AT_FDCWD, path, AT_SYMLINK_FOLLOW);
    struct undo_header *header = malloc(sizeof *header + length);
    ssize_t old_length = pread(descriptor, header + 1, length, offset);
    if (old_length < 0) { /* Write-only or O_DIRECT. Closing a second descriptor drops locks, so it is a fallback. */
        int reader = open(link, O_RDONLY);
        old_length = pread(reader, header + 1, length, offset);
        close(reader);
    }
    if (old_length < 0) abort();
    *header = (struct undo_header){offset, status->st_size, old_length};
    format_path(path, status, "undo");
    int undo = open(path, O_WRONLY | O_CREAT | O_APPEND, 0600);
    syscall(SYS_write, undo, header, sizeof *header + old_length);
    close(undo);
    free(header);
}

static void delete_undo(const struct stat *status) {
    char path[PATH_MAX];
    format_path(path, status, "undo");
    unlink(path);
    format_path(path, status, "file");
    unlink(path);
}

/* Applies the faults to a write at offset, or at the file position if that is -1. Returns 0 if the write may run. */
static int prepare_write(int descriptor, size_t length, off_t offset) {
    struct stat status;
    if (!is_on_disk(descriptor, &status)) return 0;
    int flags = fcntl(descriptor, F_GETFL);
    if (offset < 0) offset = flags & O_APPEND ? status.st_size : lseek(descriptor, 0, SEEK_CUR);
    if (control->is_full && offset + (off_t)length > status.st_size) {
        errno = ENOSPC;
        return -1;
    }
    if (flags & O_DSYNC) wait_for_disk();
    else save_undo(descriptor, &status, offset, length);
    return 0;
}

static int is_synchronous(int descriptor) {
    struct stat status;
    return is_on_disk(descriptor, &status) && fcntl(descriptor, F_GETFL) & O_DSYNC;
}

/* The time in a header distinguishes it from a payload that has the same 8 bytes. */
static int contains_entry(const char *data, size_t length, int64_t prefix) {
    struct entry_header header;
    for (size_t start = 0; prefix && start + sizeof header <= length; start++) {
        memcpy(&header, data + start, sizeof header);
        header.prefix &= ~TERM_TAG_MASK;
        if (header.prefix == prefix && llabs(header.time_ms / 1000 - time(NULL)) < MAX_ENTRY_AGE_S) return 1;
    }
    return 0;
}

static void wait_at_breakpoint(volatile int64_t *prefix) {
    control->is_at_breakpoint = 1;
    while (*prefix) usleep(200);
}

/* A synchronous write that blocks leaves random sectors written, so that a power loss then tears it. */
static void tear_write(int descriptor, const char *data, size_t length, off_t offset) {
    for (size_t start = 0; start + SECTOR_BYTES <= length; start += SECTOR_BYTES) {
        if (random() & 1) syscall(SYS_pwrite64, descriptor, data + start, SECTOR_BYTES, offset + start);
    }
}

ssize_t pwrite64(int descriptor, const void *data, size_t length, off_t offset) {
    int should_break = contains_entry(data, length, control->break_before);
    if ((should_break || control->is_stalled) && is_synchronous(descriptor)) {
        tear_write(descriptor, data, length, offset);
        if (should_break) wait_at_breakpoint(&control->break_before);
    }
    if (prepare_write(descriptor, length, offset)) return -1;
    ssize_t written_count = syscall(SYS_pwrite64, descriptor, data, length, offset);
    if (written_count > 0 && contains_entry(data, written_count, control->break_after) && is_synchronous(descriptor)) {
        wait_at_breakpoint(&control->break_after);
    }
    return written_count;
}

ssize_t pwrite(int descriptor, const void *data, size_t length, off_t offset) {
    return pwrite64(descriptor, data, length, offset);
}

ssize_t write(int descriptor, const void *data, size_t length) {
    return prepare_write(descriptor, length, -1) ?: syscall(SYS_write, descriptor, data, length);
}

ssize_t writev(int descriptor, const struct iovec *parts, int count) {
    size_t length = 0;
    for (int index = 0; index < count; index++) length += parts[index].iov_len;
    return prepare_write(descriptor, length, -1) ?: syscall(SYS_writev, descriptor, parts, count);
}

int fsync(int descriptor) {
    struct stat status;
    if (is_on_disk(descriptor, &status)) {
        wait_for_disk();
        delete_undo(&status);
    }
    return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) { return fsync(descriptor); }

/* A truncation counts as a sync: the saved bytes no longer describe the file. */
int ftruncate64(int descriptor, off_t length) {
    struct stat status;
    if (is_on_disk(descriptor, &status)) delete_undo(&status);
    return syscall(SYS_ftruncate, descriptor, length);
}

int ftruncate(int descriptor, off_t length) { return ftruncate64(descriptor, length); }

int statvfs64(const char *path, struct statvfs64 *status) {
    int (*next)(const char *, struct statvfs64 *) = dlsym(RTLD_NEXT, "statvfs64");
    int result = next(path, status);
    if (control->is_full) status->f_bavail = status->f_bfree = 0;
    return result;
}

int statvfs(const char *path, struct statvfs *status) { return statvfs64(path, (struct statvfs64 *)status); }
