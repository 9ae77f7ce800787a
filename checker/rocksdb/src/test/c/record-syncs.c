/*
 * For LD_PRELOAD: replaces each sync by a record of the file's size in the attribute user.synced.
 * If DIRECTORY.kills exists, each sync in DIRECTORY also copies it there, as a kill would leave it.
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

/* Without automatic compactions, only the deletion of obsolete files is concurrent with a sync. */
static pthread_mutex_t image_mutex = PTHREAD_MUTEX_INITIALIZER;
static int image_count;

static int require_success(int result) {
  if (result < 0) {
    perror("record-syncs");
    abort();
  }
  return result;
}

static void copy_directory(const char *path, int images) {
  char name[16];
  snprintf(name, sizeof name, "%08d", image_count++);
  require_success(mkdirat(images, name, 0700));
  int image = require_success(openat(images, name, O_DIRECTORY));
  DIR *directory = fdopendir(require_success(open(path, O_DIRECTORY)));
  for (struct dirent *entry; (entry = readdir(directory));) {
    /* Closing a descriptor of LOCK would release the lock. */
    if (entry->d_name[0] == '.' || strncmp(entry->d_name, "LO", 2) == 0) continue;
    int source = require_success(openat(dirfd(directory), entry->d_name, O_RDONLY));
    int target = require_success(openat(image, entry->d_name, O_WRONLY | O_CREAT, 0600));
    while (require_success(sendfile(target, source, NULL, 1 << 20)) > 0) continue;
    close(source);
    close(target);
  }
  closedir(directory);
  close(image);
}

static void record_kill(int descriptor, int is_directory) {
  char link[32], path[PATH_MAX] = "", images_path[PATH_MAX + 8];
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) < 0 || path[0] != '/') return;
  if (!is_directory) *strrchr(path, '/') = '\0';
  snprintf(images_path, sizeof images_path, "%s.kills", path);
  int images = open(images_path, O_DIRECTORY);
  if (images < 0) return;
  pthread_mutex_lock(&image_mutex);
  copy_directory(path, images);
  pthread_mutex_unlock(&image_mutex);
  close(images);
}

int unlink(const char *path) {
  pthread_mutex_lock(&image_mutex);
  int result = unlinkat(AT_FDCWD, path, 0);
  pthread_mutex_unlock(&image_mutex);
  return result;
}

int fsync(int descriptor) {
  struct stat status;
  if (fstat(descriptor, &status) != 0) return -1;
  record_kill(descriptor, S_ISDIR(status.st_mode));
  int64_t size = status.st_size;
  return S_ISREG(status.st_mode) ? fsetxattr(descriptor, "user.synced", &size, sizeof size, 0) : 0;
}

int fdatasync(int descriptor) { return fsync(descriptor); }
