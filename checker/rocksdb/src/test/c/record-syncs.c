/* For LD_PRELOAD: replaces each sync by a record of the file's size in the attribute user.synced. */
#include <stdint.h>
#include <sys/stat.h>
#include <sys/xattr.h>

int fsync(int descriptor) {
  struct stat status;
  if (fstat(descriptor, &status) != 0) return -1;
  int64_t size = status.st_size;
  return S_ISREG(status.st_mode) ? fsetxattr(descriptor, "user.synced", &size, sizeof size, 0) : 0;
}

int fdatasync(int descriptor) { return fsync(descriptor); }
