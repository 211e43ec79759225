// The channel between workers on different machines. It buffers short runs, sends long ones straight from their arrays,
// and keeps a MAC of each direction. The socket's options are set in Python, by meshcut/rpc/tcp.py.
#include <sys/socket.h>

#include <cstring>
#include <utility>
#include <vector>

#include "channel.h"

namespace meshcut {
namespace {

constexpr size_t kMaxBufferBytes = 128 * 1024;
constexpr size_t kMarkEveryBytes = 256 * 1024;
static_assert(kMaxBufferBytes < kMarkEveryBytes, "Each mark must be checked before the next is received.");
constexpr size_t kDirectBytes = 32 * 1024;  // A run this long goes between its array and the kernel in one copy.
constexpr int kSmallWindowBytes = 128 * 1024;  // A smaller send buffer may not hold two of the link's largest packets.
constexpr size_t kSmallPacketBytes = 4 * 1024;

// A message may take minutes on a slow link, so its damage must show before its end. Each direction of a connection
// therefore carries a mark after every so many bytes: the checksum of all that came before, without the marks.
struct NextMark {
  // Sends or receives the mark if it is due, with a function that moves some bytes. Returns whether more may follow.
  template <typename Move>
  bool pass(Move move) {
    while (bytes_before == 0) {
      const size_t bytes = move(std::as_writable_bytes(std::span(&checksum, 1)).subspan(moved_bytes));
      if (bytes == 0) return false;
      moved_bytes = (moved_bytes + bytes) % sizeof checksum;
      if (moved_bytes == 0) bytes_before = kMarkEveryBytes;
    }
    return true;
  }

  size_t bytes_before = kMarkEveryBytes;
  uint64_t checksum = 0;
  size_t moved_bytes = 0;
};

// Stopping at each mark also means that the bytes of a long run are still in the cache when they are checksummed.
Bytes up_to(const NextMark& mark, Bytes run) { return run.first(std::min(run.size(), mark.bytes_before)); }

struct Buffer {
  explicit Buffer(size_t bytes) : memory(bytes) {}
  Bytes filled() { return Bytes(memory).subspan(begin, end - begin); }
  Bytes room() { return Bytes(memory).subspan(end); }

  std::vector<std::byte> memory;
  size_t begin = 0, end = 0;
};

class TcpChannel final : public Channel {
 public:
  TcpChannel(int peer, File socket, size_t buffer_bytes, const LinkKeys& keys)
      : Channel(peer),
        socket_(std::move(socket)),
        out_(buffer_bytes),
        in_(buffer_bytes),
        sent_(keys.sending),
        received_(keys.receiving) {}

  // The buffer may be far smaller than a packet, so the kernel is told that there is more to come.
  // There always is, because every message ends with a trailer and a flush().
  size_t write(Cursor& from) override {
    if (!pass_outgoing_mark()) return 0;
    if (from.run().size() >= out_.memory.size()) {
      size_t bytes = drain(MSG_MORE) ? send_some(up_to(out_mark_, from.run()), MSG_MORE) : 0;
      note_sent(from.run().first(bytes));
      from.advance(bytes);
      return bytes;
    }
    if (out_.room().empty()) drain(MSG_MORE);
    size_t bytes = from.gather(up_to(out_mark_, out_.room()));
    note_sent(out_.room().first(bytes));
    out_.end += bytes;
    return bytes;
  }

  bool flush() override { return drain(0); }

  ConstBytes peek(size_t at_least) override {
    if (in_.filled().size() < at_least) {
      std::memmove(in_.memory.data(), in_.filled().data(), in_.filled().size());
      in_.end -= std::exchange(in_.begin, 0);
      in_.end += receive_some(in_.room());
    }
    return in_.filled().size() < at_least ? Bytes() : in_.filled();
  }

  void consume(size_t bytes) override {
    note_received(in_.filled().first(bytes));
    in_.begin += bytes;
  }

  size_t read(Cursor& into) override {
    if (!in_.filled().empty() || into.run().size() < kDirectBytes) return Channel::read(into);
    size_t bytes = receive_some(into.run());
    note_received(into.run().first(bytes));
    into.advance(bytes);
    return bytes;
  }

  uint64_t sent_checksum() override { return sent_.value(); }
  uint64_t received_checksum() override { return received_.value(); }
  bool is_intact() const override { return is_intact_; }

  pollfd prepare_wait(Need need) override {
    return {socket_.fd(), static_cast<short>(need == Need::kData ? POLLIN : POLLOUT), 0};
  }

 private:
  // Sends the mark if one is due, and returns whether more may be written.
  bool pass_outgoing_mark() {
    if (out_mark_.bytes_before > 0) return true;
    out_mark_.checksum = sent_.value();
    return drain(MSG_MORE) && out_mark_.pass([this](Bytes rest) { return send_once(rest, MSG_MORE); });
  }

  void note_sent(ConstBytes bytes) {
    sent_.add(bytes);
    out_mark_.bytes_before -= bytes.size();
  }

  // Bytes are checksummed as they leave the buffer, so a mark is checked with the first byte that came after it.
  void note_received(ConstBytes bytes) {
    if (bytes.size() > bytes_before_check_) {
      received_.add(bytes.first(bytes_before_check_));
      is_intact_ &= received_.value() == in_mark_.checksum;
      bytes = bytes.subspan(std::exchange(bytes_before_check_, kMarkEveryBytes));
    }
    received_.add(bytes);
    bytes_before_check_ -= bytes.size();
  }

  bool drain(int flags) {
    if (!out_.filled().empty()) out_.begin += send_some(out_.filled(), flags);
    if (!out_.filled().empty()) return false;
    out_.begin = out_.end = 0;
    return true;
  }

  // The kernel fills a whole segment however small the send buffer is, and a segment can be 64 kB. So with a small
  // buffer, packets are ended early. Otherwise dozens of connections could not slow down enough for a slow link.
  size_t send_some(ConstBytes bytes, int flags) {
    const size_t packet_bytes = bytes.size() > kSmallPacketBytes ? largest_packet_bytes() : bytes.size();
    size_t sent = 0;
    while (bytes.size() - sent > packet_bytes) {
      size_t taken = send_once(bytes.subspan(sent, packet_bytes), MSG_EOR);
      sent += taken;
      if (taken < packet_bytes) return sent;
    }
    return sent + send_once(bytes.subspan(sent), flags);
  }

  size_t largest_packet_bytes() const {
    int window_bytes = kSmallWindowBytes;
    socklen_t length = sizeof window_bytes;
    getsockopt(socket_.fd(), SOL_SOCKET, SO_SNDBUF, &window_bytes, &length);
    return window_bytes < kSmallWindowBytes ? window_bytes / 2 : SIZE_MAX;
  }

  size_t send_once(ConstBytes bytes, int flags) {
    return moved(send(socket_.fd(), bytes.data(), bytes.size(), flags | MSG_DONTWAIT | MSG_NOSIGNAL));
  }

  size_t receive_some(Bytes room) {
    auto receive = [this](Bytes into) { return moved(recv(socket_.fd(), into.data(), into.size(), MSG_DONTWAIT)); };
    if (!in_mark_.pass(receive)) return 0;
    const size_t bytes = receive(up_to(in_mark_, room));
    in_mark_.bytes_before -= bytes;
    return bytes;
  }

  size_t moved(ssize_t result) const {
    if (result > 0) return result;
    if (result < 0 && (errno == EAGAIN || errno == EINTR)) return 0;
    throw closed();
  }

  File socket_;
  Buffer out_, in_;
  Mac sent_, received_;
  NextMark out_mark_, in_mark_;
  size_t bytes_before_check_ = kMarkEveryBytes;
  bool is_intact_ = true;
};

}  // namespace

std::unique_ptr<Channel> tcp_channel(int peer, File socket, size_t budget_bytes, const LinkKeys& keys) {
  return std::make_unique<TcpChannel>(peer, std::move(socket), std::min(budget_bytes / 2, kMaxBufferBytes), keys);
}

}  // namespace meshcut
