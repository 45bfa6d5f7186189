// Starts as root, gives its processes, threads and files many different users, and then sleeps.
// It exits if a step fails, and prints "ready" after the last.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <grp.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#define CHECK(call) if ((call) < 0) err(1, "%s", #call)

enum { CAP_KILL = 5, CAP_NET_BIND_SERVICE = 10, CAPABILITY_VERSION = 0x20080522, TASK_COUNT = 4 };

static int ready_pipe[2];

static void report_and_sleep(void) {
  CHECK(write(ready_pipe[1], "x", 1));
  for (;;) pause();
}

// The C library's wrappers would change every thread.
static void *run_thread_with_own_user(void *unused) {
  CHECK(syscall(SYS_setresuid, 11, 12, 13));
  report_and_sleep();
  return unused;
}

static void *run_thread_with_filesystem_user(void *unused) {
  syscall(SYS_setfsgid, 21);
  syscall(SYS_setfsuid, 22);
  report_and_sleep();
  return unused;
}

// The worker keeps a descriptor, a mapping and a working directory that its user could not open.
static void run_worker(void) {
  int secret = open("/root/secret", O_RDWR), ends[2];
  CHECK(secret);
  if (mmap(0, 4096, PROT_READ, MAP_SHARED, secret, 0) == MAP_FAILED) err(1, "mmap");
  CHECK(chdir("/root"));
  CHECK(setgroups(2, (gid_t[]){5, 65535}));
  CHECK(setgid(33));
  CHECK(setuid(65535));
  CHECK(prctl(PR_SET_PDEATHSIG, SIGKILL));
  CHECK(pipe(ends));
  CHECK(memfd_create("memory", 0));
  CHECK(open("/tmp", O_TMPFILE | O_RDWR, 0640));
  report_and_sleep();
}

static void run_process_with_ambient_capability(void) {
  unsigned set = 1 << CAP_NET_BIND_SERVICE, header[2] = {CAPABILITY_VERSION}, data[6] = {set, set | 1 << CAP_KILL, set};
  CHECK(prctl(PR_SET_KEEPCAPS, 1));
  CHECK(setuid(44));
  CHECK(syscall(SYS_capset, header, data));
  CHECK(prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, CAP_NET_BIND_SERVICE, 0, 0));
  CHECK(prctl(PR_SET_DUMPABLE, 1));
  report_and_sleep();
}

int main(void) {
  struct sockaddr_un address = {AF_UNIX, "/run/socket"};
  int listener = socket(AF_UNIX, SOCK_STREAM, 0);
  CHECK(bind(listener, (struct sockaddr *)&address, sizeof address));
  CHECK(listen(listener, 1));
  CHECK(chown(address.sun_path, 33, 34));
  CHECK(chmod(address.sun_path, 0660));
  CHECK(pipe(ready_pipe));
  if (fork() == 0) run_worker();
  if (fork() == 0) run_process_with_ambient_capability();
  pthread_t thread;
  pthread_create(&thread, 0, run_thread_with_own_user, 0);
  pthread_create(&thread, 0, run_thread_with_filesystem_user, 0);
  for (int count = 0; count < TASK_COUNT; count++) CHECK(read(ready_pipe[0], &(char){0}, 1));
  CHECK(prctl(PR_SET_DUMPABLE, 1));
  CHECK(write(STDOUT_FILENO, "ready\n", 6));
  for (;;) pause();
}
