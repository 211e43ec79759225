#include "frames.h"

#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <mutex>
#include <shared_mutex>
#include <unordered_map>

#include "../common/imports.h"

namespace meshcut::frames {
namespace {

// Gloo writes a header and a payload at once. Any further parts would only be left for its next call.
constexpr size_t kMostParts = 4;
constexpr size_t kMostFrameBytes = 256 * 1024;

struct Header {
  // The size has a MAC of its own, since a false one could put the frame's check off until after its message was used.
  uint32_t bytes, checksum_of_size;
  // This covers the frame, and all those before it.
  uint64_t checksum;
};

// The current frame of one direction. Gloo holds a lock of its own while it uses a connection.
struct Direction {
  explicit Direction(const MacKey& key) : checksum(key) {}

  // Moves what is left of the header with a function like recv(). The result is positive if it is all through.
  template <typename Move>
  ssize_t move_header(Move move) {
    while (header_left > 0) {
      const ssize_t result = move(reinterpret_cast<std::byte*>(&header + 1) - header_left, header_left);
      if (result <= 0) return result;
      header_left -= result;
    }
    return 1;
  }
  void add(const void* data, size_t bytes) { checksum.add({static_cast<const std::byte*>(data), bytes}); }
  uint32_t add_size(uint32_t bytes) { return add(&bytes, sizeof bytes), checksum.value(); }

  Mac checksum;
  Header header{};
  size_t header_left = 0, bytes_left = 0;
};
struct Connection {
  explicit Connection(const LinkKeys& keys) : out(keys.sending), in(keys.receiving) {}

  Direction out, in;
  bool is_damaged = false;
  // What Gloo has yet to write of its current message.
  size_t message_left = 0;
};

struct Connections {
  std::shared_mutex mutex;
  std::unordered_map<int, std::shared_ptr<Connection>> by_socket;
};

// It is never destroyed, because Gloo's thread may still run when the process exits.
Connections& connections = *new Connections;
std::atomic<bool> is_damaged = false;
std::atomic<uint64_t> sent_payload_bytes = 0;

std::shared_ptr<Connection> find(int socket) {
  std::shared_lock lock(connections.mutex);
  const auto found = connections.by_socket.find(socket);
  return found == connections.by_socket.end() ? nullptr : found->second;
}

ssize_t framed_writev(int socket, const iovec* parts, int count) {
  const auto connection = find(socket);
  if (!connection) return writev(socket, parts, count);
  if (connection->message_left == 0) {
    for (const iovec& part : std::span(parts, count)) connection->message_left += part.iov_len;
    if (count > 0) sent_payload_bytes += connection->message_left - parts[0].iov_len;
  }
  Direction& out = connection->out;
  std::array<iovec, kMostParts> storage;
  const std::span frame = std::span(storage).first(std::min<size_t>(count, kMostParts));
  const size_t limit = out.bytes_left > 0 ? out.bytes_left : kMostFrameBytes;
  uint32_t bytes = 0;
  for (iovec& part : frame) {
    part = *parts++;
    bytes += part.iov_len = std::min(part.iov_len, limit - bytes);
  }
  if (out.bytes_left == 0 && bytes > 0) {
    const uint32_t checksum_of_size = out.add_size(bytes);
    for (const iovec& part : frame) out.add(part.iov_base, part.iov_len);
    out.header = {bytes, checksum_of_size, out.checksum.value()};
    out.header_left = sizeof(Header);
    out.bytes_left = bytes;
  }
  auto send_header = [&](void* rest, size_t size) { return send(socket, rest, size, MSG_MORE | MSG_NOSIGNAL); };
  if (const ssize_t result = out.move_header(send_header); result <= 0) return result;
  const ssize_t result = writev(socket, frame.data(), frame.size());
  if (result <= 0) return result;
  out.bytes_left -= result;
  connection->message_left -= result;
  return result;
}

ssize_t framed_recv(int socket, void* room, size_t room_bytes, int flags) {
  auto receive = [&](void* data, size_t bytes) { return recv(socket, data, bytes, flags); };
  const auto connection = find(socket);
  if (!connection) return receive(room, room_bytes);
  // The connection stays open, so that the worker reports the damage before any peer can report a closed connection.
  auto withhold = [&] {
    is_damaged = connection->is_damaged = true;
    errno = EAGAIN;
    return -1;
  };
  if (connection->is_damaged) {
    const ssize_t result = receive(room, room_bytes);
    return result <= 0 ? result : withhold();
  }
  Direction& in = connection->in;
  if (in.bytes_left == 0) {
    if (in.header_left == 0) in.header_left = sizeof(Header);
    if (const ssize_t result = in.move_header(receive); result <= 0) return result;
    if (in.add_size(in.header.bytes) != in.header.checksum_of_size) return withhold();
    in.bytes_left = in.header.bytes;
  }
  const ssize_t result = receive(room, std::min(room_bytes, in.bytes_left));
  if (result <= 0) return result;
  in.add(room, result);
  in.bytes_left -= result;
  if (in.bytes_left == 0 && in.checksum.value() != in.header.checksum) return withhold();
  return result;
}

int forgetting_close(int descriptor) {
  if (find(descriptor)) {
    std::lock_guard lock(connections.mutex);
    connections.by_socket.erase(descriptor);
  }
  return close(descriptor);
}

}  // namespace

void install(const char* library) {
  redirect_import(library, "close", reinterpret_cast<void*>(forgetting_close));
  redirect_import(library, "writev", reinterpret_cast<void*>(framed_writev));
  redirect_import(library, "recv", reinterpret_cast<void*>(framed_recv));
}

void begin(int socket, const LinkKeys& keys) {
  std::lock_guard lock(connections.mutex);
  connections.by_socket[socket] = std::make_shared<Connection>(keys);
}

void cut() {
  std::shared_lock lock(connections.mutex);
  for (const auto& [socket, _] : connections.by_socket) shutdown(socket, SHUT_RDWR);
  is_damaged = false;
}

bool found_damage() { return is_damaged; }

uint64_t payload_bytes() { return sent_payload_bytes; }

}  // namespace meshcut::frames
