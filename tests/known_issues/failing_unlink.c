// An LD_PRELOAD library. While the file that UNLINK_FAULT_FILE names exists, the deletion of a
// batch file fails with EIO, and appends one byte to that file.
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int unlink(const char *path) {
    int descriptor = strstr(path, ".batch") ? open(getenv("UNLINK_FAULT_FILE"), O_WRONLY | O_APPEND) : -1;
    if (descriptor < 0) return unlinkat(AT_FDCWD, path, 0);
    if (write(descriptor, "x", 1) != 1) abort();
    close(descriptor);
    errno = EIO;
    return -1;
}
