// The channel between workers on different machines. It buffers short runs, sends long ones straight from their arrays,
// and keeps a checksum of each direction.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <cstring>
#include <string_view>
#include <vector>

#include "channel.h"
#include "checksum.h"

namespace meshcut {
namespace {

constexpr size_t kMaxBufferBytes = 128 * 1024;
constexpr size_t kSliceBytes = 512 * 1024;
constexpr size_t kDirectBytes = 32 * 1024;  // A run this long goes between its array and the kernel in one copy.
constexpr int kKeepaliveS = 1;              // The shortest period that Linux allows.
constexpr int kMaxProbes = 127;             // The most that Linux allows. Repeated probes count too.
constexpr int kMaxRetransmitMsOption = 44;  // TCP_RTO_MAX_MS, from Linux 6.15.
constexpr int kMinRetransmitUsOption = 45;  // TCP_RTO_MIN_US, likewise.
constexpr uint8_t kEstablished = 1;         // TCP_ESTABLISHED, whose header clashes with linux/tcp.h.

// Long runs pass through the kernel in slices, so that each is still in the cache when it is checksummed.
Bytes at_most_one_slice(Bytes run) { return run.first(std::min(run.size(), kSliceBytes)); }

struct Buffer {
  explicit Buffer(size_t bytes) : memory(bytes) {}
  Bytes filled() { return Bytes(memory).subspan(begin, end - begin); }
  Bytes room() { return Bytes(memory).subspan(end); }

  std::vector<std::byte> memory;
  size_t begin = 0, end = 0;
};

class TcpChannel final : public Channel {
 public:
  TcpChannel(int peer, File socket, size_t buffer_bytes)
      : Channel(peer), socket_(std::move(socket)), out_(buffer_bytes), in_(buffer_bytes) {
    set(IPPROTO_TCP, TCP_NODELAY, 1);
    // Both kernels send keepalive probes every second on an idle connection, which packets_received() counts.
    set(SOL_SOCKET, SO_KEEPALIVE, 1);
    set(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveS);
    set(IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveS);
    set(IPPROTO_TCP, TCP_KEEPCNT, kMaxProbes);
    // Where the kernel supports it, this limits the backoff, so that a short outage does not look twice as long.
    set(IPPROTO_TCP, kMaxRetransmitMsOption, 1000);
    // The whole mesh waits for a lost segment, and the usual 200 ms is meant for the Internet.
    set(IPPROTO_TCP, kMinRetransmitUsOption, 10'000);
    avoid_bbr();
  }

  // The buffer may be far smaller than a packet, so the kernel is told that there is more to come.
  // There always is, because every message ends with a trailer and a flush().
  size_t write(Cursor& from) override {
    if (from.run().size() >= out_.memory.size()) {
      size_t bytes = drain(MSG_MORE) ? send_some(at_most_one_slice(from.run()), MSG_MORE) : 0;
      sent_.add(from.run().first(bytes));
      from.advance(bytes);
      return bytes;
    }
    if (out_.room().empty()) drain(MSG_MORE);
    size_t bytes = from.gather(out_.room());
    sent_.add(out_.room().first(bytes));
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
    received_.add(in_.filled().first(bytes));
    in_.begin += bytes;
  }

  size_t read(Cursor& into) override {
    if (!in_.filled().empty() || into.run().size() < kDirectBytes) return Channel::read(into);
    size_t bytes = receive_some(at_most_one_slice(into.run()));
    received_.add(into.run().first(bytes));
    into.advance(bytes);
    return bytes;
  }

  uint64_t sent_checksum() const override { return sent_.value(); }
  uint64_t received_checksum() const override { return received_.value(); }

  pollfd prepare_wait(Need need) override {
    return {socket_.fd(), static_cast<short>(need == Need::kData ? POLLIN : POLLOUT), 0};
  }

  // The peer's kernel answers however long the peer computes. But a peer that finds our window full backs off for
  // minutes, so silence counts only once we have read all that it sent.
  std::optional<uint32_t> packets_received() const override {
    tcp_info info{};
    socklen_t length = sizeof info;
    int unread_bytes = 0;
    getsockopt(socket_.fd(), IPPROTO_TCP, TCP_INFO, &info, &length);
    ioctl(socket_.fd(), FIONREAD, &unread_bytes);
    bool kernel_counts = info.tcpi_segs_in > 0;
    if (info.tcpi_state != kEstablished || !kernel_counts || unread_bytes > 0) return std::nullopt;
    return info.tcpi_segs_in;
  }

  // Setting the idle time again restarts the kernel's timer, which fires at once if the connection is that idle.
  void repeat_unanswered_probe() const override {
    tcp_info info{};
    socklen_t length = sizeof info;
    getsockopt(socket_.fd(), IPPROTO_TCP, TCP_INFO, &info, &length);
    if (info.tcpi_probes > 0) set(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveS);
  }

 private:
  void set(int level, int option, int value) const { setsockopt(socket_.fd(), level, option, &value, sizeof value); }

  // Replaces BBR by CUBIC, because steps on 64 machines were slower with it (journal/cluster.md). Any other congestion
  // control that the site has chosen is kept.
  void avoid_bbr() {
    constexpr std::string_view kCubic = "cubic";
    char name[16] = {};
    socklen_t length = sizeof name - 1;
    getsockopt(socket_.fd(), IPPROTO_TCP, TCP_CONGESTION, name, &length);
    if (std::string_view(name) == "bbr") {
      setsockopt(socket_.fd(), IPPROTO_TCP, TCP_CONGESTION, kCubic.data(), kCubic.size());
    }
  }

  bool drain(int flags) {
    if (!out_.filled().empty()) out_.begin += send_some(out_.filled(), flags);
    if (!out_.filled().empty()) return false;
    out_.begin = out_.end = 0;
    return true;
  }

  size_t send_some(ConstBytes bytes, int flags) {
    return moved(send(socket_.fd(), bytes.data(), bytes.size(), flags | MSG_DONTWAIT | MSG_NOSIGNAL));
  }
  size_t receive_some(Bytes bytes) { return moved(recv(socket_.fd(), bytes.data(), bytes.size(), MSG_DONTWAIT)); }

  size_t moved(ssize_t result) const {
    if (result > 0) return result;
    if (result < 0 && (errno == EAGAIN || errno == EINTR)) return 0;
    throw closed();
  }

  File socket_;
  Buffer out_, in_;
  Checksum sent_, received_;
};

}  // namespace

std::unique_ptr<Channel> tcp_channel(int peer, File socket, size_t budget_bytes) {
  return std::make_unique<TcpChannel>(peer, std::move(socket), std::min(budget_bytes / 2, kMaxBufferBytes));
}

}  // namespace meshcut
