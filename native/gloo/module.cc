// Makes Gloo, which takes no credentials, use only connections that have proved the job's secret.
//
// Four functions that jaxlib imports are rebound. The proof itself is in Python (backends/jax/gloo_client.py), and once
// it is over Gloo has the TCP socket to itself.
//
//   listen       gives Gloo's port to Python, and leaves a Unix socket under its number, which Gloo goes on to poll
//   getsockname  still names the port
//   accept       takes from that Unix socket the next connection that Python has admitted, and its keys
//   connect      is made by Python, which returns when both ends have given their proofs
//
// jaxlib's other sockets are gRPC's, which Meshcut keeps to the Unix domain. Those pass through.
//
// The module also shows faults that Gloo hides: a damaged message (frames.h), and a blocked thread (waits.h).

#include <fcntl.h>
#include <nanobind/nanobind.h>
#include <nanobind/stl/vector.h>
#include <netdb.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstring>
#include <utility>

#include "../common/checksum_binding.h"
#include "../common/imports.h"
#include "frames.h"
#include "waits.h"

namespace nb = nanobind;

namespace {

// A process is in one group at a time.
nb::handle dial;
int admitted = -1;
std::atomic<int> gloo_listener = -1, port = -1;

bool is_internet(int socket) {
  int domain = AF_UNSPEC;
  socklen_t size = sizeof(domain);
  getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &domain, &size);
  return domain == AF_INET || domain == AF_INET6;
}

int fail(int error) {
  errno = error;
  return -1;
}

int guarded_listen(int socket, int backlog) {
  if (!is_internet(socket)) return listen(socket, backlog);
  if (port >= 0) return fail(EACCES);
  if ((port = fcntl(socket, F_DUPFD_CLOEXEC, 0)) < 0 || dup2(admitted, socket) < 0) return -1;
  gloo_listener = socket;
  close(std::exchange(admitted, -1));  // So the other end learns when Gloo is gone.
  return 0;
}

int guarded_getsockname(int socket, sockaddr* address, socklen_t* size) {
  return getsockname(socket == gloo_listener ? port.load() : socket, address, size);
}

int guarded_accept(int socket, sockaddr* address, socklen_t* size) {
  if (socket != gloo_listener) return accept(socket, address, size);
  int connection = -1;
  meshcut::LinkKeys keys;
  iovec data{&keys, sizeof keys};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(connection))];
  msghdr message{};
  message.msg_iov = &data;
  message.msg_iovlen = 1;
  message.msg_control = control;
  message.msg_controllen = sizeof(control);
  if (recvmsg(socket, &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC) < 0) return -1;
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (!header) return fail(EMFILE);
  std::memcpy(&connection, CMSG_DATA(header), sizeof(connection));
  if (address) getpeername(connection, address, size);
  meshcut::frames::begin(connection, keys);
  return connection;
}

int guarded_connect(int socket, const sockaddr* address, socklen_t size) {
  if (!is_internet(socket)) return connect(socket, address, size);
  char host[NI_MAXHOST], service[NI_MAXSERV];
  if (getnameinfo(address, size, host, sizeof(host), service, sizeof(service), NI_NUMERICHOST | NI_NUMERICSERV)) {
    return fail(EINVAL);
  }
  int error = ECONNABORTED;
  {
    nb::gil_scoped_acquire gil;
    try {
      const nb::object outcome = dial(socket, host, service);
      if (nb::isinstance<nb::bytes>(outcome)) {
        meshcut::frames::begin(socket, meshcut::to_link_keys(outcome));
        return 0;
      }
      error = nb::cast<int>(outcome);
    } catch (nb::python_error& raised) {
      raised.discard_as_unraisable("connecting Gloo");
    }
  }
  return fail(error);
}

}  // namespace

NB_MODULE(_gloo, module) {
  module.def("guard", [](const char* library, int admitted_socket, nb::callable dial_function) {
    admitted = admitted_socket;
    gloo_listener = port = -1;
    std::exchange(dial, dial_function.release()).dec_ref();
    meshcut::redirect_import(library, "getsockname", reinterpret_cast<void*>(guarded_getsockname));
    meshcut::redirect_import(library, "accept", reinterpret_cast<void*>(guarded_accept));
    meshcut::redirect_import(library, "listen", reinterpret_cast<void*>(guarded_listen));
    meshcut::redirect_import(library, "connect", reinterpret_cast<void*>(guarded_connect));
  });
  module.def("port", [] { return port.load(); });
  module.def("set_hash_functions", meshcut::set_hash_functions);
  module.def("frame_connections", meshcut::frames::install);
  module.def("cut", [] {
    meshcut::frames::cut();
    meshcut::waits::cut();
  });
  module.def("found_damage", meshcut::frames::found_damage);
  module.def("payload_bytes", meshcut::frames::payload_bytes);
  module.def("watch_waits", meshcut::waits::install);
  module.def("sleeping_threads", meshcut::waits::sleeping_threads);
  module.def("overdue_threads", meshcut::waits::overdue_threads);
}
