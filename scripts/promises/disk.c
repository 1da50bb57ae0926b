// Makes a node's calls on its party's store and catalog fail, or kills it in one, as the file $TREFOIL_CHECK_DISK says:
// for each party, how many of a thousand calls meet each kind of fault.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

// A LATE write is made, and reported as failed.
enum { READ, WRITE, LATE, CRASH, KINDS };
static volatile long *rates;

__attribute__((constructor)) static void attach(int count, char **words) {
    char *home = count == 4 && !strcmp(words[1], "node") ? strstr(words[3], "/net/party-") : NULL;
    if (!home) return;
    int file = open(getenv("TREFOIL_CHECK_DISK"), O_RDONLY);
    rates = (long *)mmap(0, 3 * KINDS * sizeof(long), PROT_READ, MAP_SHARED, file, 0) + KINDS * (home[strlen("/net/party-")] - '0');
    close(file);
    srandom(getpid());
}

static int strikes(int kind, int file, const char *path) {
    if (!rates || !rates[kind] || random() % 1000 >= rates[kind]) return 0;
    char link[32], target[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (!path) readlink(link, target, sizeof target - 1);
    path = strstr(path ?: target, "/net/party-");
    return path && (strstr(path, "/store") || strstr(path, "/catalog"));
}

#define REAL(name) \
    static __typeof__(name) *real; \
    real = real ?: dlsym(RTLD_NEXT, #name)
#define READS(type, failure, name, parameters, arguments, file, path) \
    type name parameters { \
        REAL(name); \
        return strikes(READ, file, path) ? (errno = EIO, failure) : real arguments; \
    }
#define WRITES(type, name, parameters, arguments, file, path) \
    type name parameters { \
        REAL(name); \
        if (strikes(CRASH, file, path)) kill(getpid(), SIGKILL); \
        if (strikes(WRITE, file, path)) return errno = EIO, -1; \
        type ended = real arguments; \
        return strikes(LATE, file, path) ? (errno = EIO, -1) : ended; \
    }

READS(ssize_t, -1, read, (int file, void *bytes, size_t size), (file, bytes, size), file, NULL)
READS(ssize_t, -1, pread64, (int file, void *bytes, size_t size, off64_t at), (file, bytes, size, at), file, NULL)
READS(DIR *, NULL, opendir, (const char *path), (path), -1, path)
WRITES(ssize_t, write, (int file, const void *bytes, size_t size), (file, bytes, size), file, NULL)
WRITES(ssize_t, pwrite64, (int file, const void *bytes, size_t size, off64_t at), (file, bytes, size, at), file, NULL)
WRITES(int, fsync, (int file), (file), file, NULL)
WRITES(int, fdatasync, (int file), (file), file, NULL)
WRITES(int, rename, (const char *from, const char *to), (from, to), -1, to)
WRITES(int, linkat, (int here, const char *from, int there, const char *to, int flags), (here, from, there, to, flags), -1, to)
WRITES(int, unlink, (const char *path), (path), -1, path)
