// Loaded into every process of a test machine with LD_PRELOAD. It stands between Meshcut and the kernel, and plays a
// wrong clock, a slow or failing disk, a flipped bit, or a fault that strikes at an exact system call. shim.py drives it.

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { SYNC = 1, WRITE = 2, SEND = 3, GLOO_HEADER = 4, GLOO_PAYLOAD = 5, LOG_SYNC = 6 };
enum { DROP = -1, REPEAT = -2, FLIP = -3 };  // Any other action is a signal.
enum { LEAST_ENTRY_BYTES = 400 };

struct Controls {
  int64_t clock_offset_s, sync_delay_ms, failing_call, failing_only_shards;
  int64_t trap_pid, trap_call, trap_first_port, trap_last_port, trap_action, trap_countdown, trap_sprung_ns;
  int64_t blocks;
  int64_t read_errors_left, read_errno;
  int64_t flipped_bit;
};

static struct Controls idle;
static volatile struct Controls* controls = &idle;

static void block(int signal) {
  int error = errno;
  while (controls->blocks) sleep(1);
  errno = error;
}

__attribute__((constructor)) static void map_controls(void) {
  sigaction(SIGRTMAX, &(struct sigaction){.sa_handler = block, .sa_flags = SA_RESTART}, NULL);
  const char* path = getenv("CHECKER_CONTROLS");
  int fd = path ? open(path, O_RDWR) : -1;
  if (fd < 0) return;
  controls = mmap(NULL, sizeof idle, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  close(fd);
}

#define REAL(name)          \
  static typeof(name)* real; \
  if (!real) real = dlsym(RTLD_NEXT, #name)

static int path_contains(int fd, const char* part) {
  char link[32], path[512] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) >= 0 && strstr(path, part);
}

static int fails(int call, int fd) {
  if (controls->failing_call != call) return 0;
  if (!path_contains(fd, controls->failing_only_shards ? "/shards/" : "/disk/")) return 0;
  errno = EIO;
  return 1;
}

static int is_trapped_port(int fd) {
  struct sockaddr_in ends[2] = {0};
  socklen_t sizes[2] = {sizeof ends[0], sizeof ends[1]};
  getsockname(fd, (struct sockaddr*)&ends[0], &sizes[0]);
  getpeername(fd, (struct sockaddr*)&ends[1], &sizes[1]);
  for (int end = 0; end < 2; end++) {
    int port = ends[end].sin_family == AF_INET ? ntohs(ends[end].sin_port) : -1;
    if (controls->trap_first_port <= port && port <= controls->trap_last_port) return 1;
  }
  return 0;
}

static int64_t true_time_ns(void) {
  struct timespec now;
  syscall(SYS_clock_gettime, CLOCK_REALTIME, &now);
  return now.tv_sec * 1000000000LL + now.tv_nsec;
}

// Returns DROP, REPEAT or FLIP for the caller to carry out, and otherwise 0.
static int spring_trap(int call, int fd) {
  if (controls->trap_call != call || controls->trap_pid != getpid()) return 0;
  if (call == SEND && !is_trapped_port(fd)) return 0;
  if (__atomic_fetch_sub(&controls->trap_countdown, 1, __ATOMIC_SEQ_CST) != 0) return 0;
  int action = controls->trap_action;
  if (action != FLIP) controls->trap_sprung_ns = true_time_ns();
  if (action < 0) return action;
  raise(action);
  return 0;
}

static int before_sync(int fd) {
  if (!path_contains(fd, "/events.jsonl")) spring_trap(SYNC, fd);  // Traps are aimed at saves and commits.
  if (controls->trap_call == LOG_SYNC && path_contains(fd, "/log/0")) spring_trap(LOG_SYNC, fd);
  if (controls->sync_delay_ms) usleep(controls->sync_delay_ms * 1000);
  return fails(SYNC, fd);
}

int fsync(int fd) {
  REAL(fsync);
  return before_sync(fd) ? -1 : real(fd);
}

int fdatasync(int fd) {
  REAL(fdatasync);
  return before_sync(fd) ? -1 : real(fd);
}

ssize_t write(int fd, const void* data, size_t size) {
  REAL(write);
  // OpenSSL sends to etcd with this call. The short messages are the reads before a commit, and would use up the count.
  if (controls->trap_action > 0 && size >= LEAST_ENTRY_BYTES) spring_trap(SEND, fd);
  return fails(WRITE, fd) ? -1 : real(fd, data, size);
}

ssize_t read(int fd, void* data, size_t size) {
  REAL(read);
  if (controls->read_errors_left <= 0 || !path_contains(fd, "/shards/step-")) return real(fd, data, size);
  __atomic_fetch_sub(&controls->read_errors_left, 1, __ATOMIC_SEQ_CST);
  errno = controls->read_errno;
  return -1;
}

// A copy of the data with one wrong bit, which the kernel then gives a right TCP checksum. The caller frees it.
static void* with_flipped_bit(const void* data, size_t size) {
  unsigned char* copy = memcpy(malloc(size), data, size);
  copy[controls->flipped_bit / 8 % size] ^= 1 << controls->flipped_bit % 8;
  return copy;
}

// If the socket was too full to take the wrong bit, the trap is set again for the next call.
static void confirm_flip(ssize_t sent, size_t start, size_t size, int64_t before_ns) {
  if (sent > (ssize_t)(start + controls->flipped_bit / 8 % size)) {
    controls->trap_sprung_ns = before_ns;
  } else {
    controls->trap_countdown = 0;
  }
}

static int is_to_another_machine(int fd) {
  struct sockaddr_in ends[2] = {0};
  socklen_t sizes[2] = {sizeof ends[0], sizeof ends[1]};
  getsockname(fd, (struct sockaddr*)&ends[0], &sizes[0]);
  getpeername(fd, (struct sockaddr*)&ends[1], &sizes[1]);
  return ends[0].sin_family == AF_INET && ends[0].sin_addr.s_addr != ends[1].sin_addr.s_addr;
}

// Only Gloo calls this on sockets: with a header, and then a payload if the message has one.
ssize_t writev(int fd, const struct iovec* parts, int count) {
  REAL(writev);
  int call = controls->trap_call, part = call == GLOO_PAYLOAD;
  int is_aimed_at = (call == GLOO_HEADER || call == GLOO_PAYLOAD) && count > part && parts[part].iov_len > 0;
  if (!is_aimed_at || !is_to_another_machine(fd) || spring_trap(call, fd) != FLIP) return real(fd, parts, count);
  struct iovec damaged[count];
  memcpy(damaged, parts, sizeof damaged);
  damaged[part].iov_base = with_flipped_bit(parts[part].iov_base, parts[part].iov_len);
  int64_t before_ns = true_time_ns();
  ssize_t sent = real(fd, damaged, count);
  int error = errno;
  free(damaged[part].iov_base);
  confirm_flip(sent, part ? parts[0].iov_len : 0, parts[part].iov_len, before_ns);
  errno = error;
  return sent;
}

ssize_t send(int fd, const void* data, size_t size, int flags) {
  REAL(send);
  int action = spring_trap(SEND, fd);
  if (action == DROP) return size;
  if (action == REPEAT) real(fd, data, size, flags);
  if (action != FLIP) return real(fd, data, size, flags);
  void* damaged = with_flipped_bit(data, size);
  int64_t before_ns = true_time_ns();
  ssize_t sent = real(fd, damaged, size, flags);
  int error = errno;
  free(damaged);
  confirm_flip(sent, 0, size, before_ns);
  errno = error;
  return sent;
}

int clock_gettime(clockid_t clock, struct timespec* now) {
  REAL(clock_gettime);
  int result = real(clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += controls->clock_offset_s;
  return result;
}

time_t time(time_t* out) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (out) *out = now.tv_sec;
  return now.tv_sec;
}
