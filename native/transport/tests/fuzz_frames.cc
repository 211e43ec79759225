// A peer sends the two messages of an all-reduce with random damage, in random pieces, and hangs up. The receiver must
// touch no memory but its own. It must succeed if both are intact, and otherwise raise the right kind of fault.
#include <algorithm>
#include <cstring>
#include <random>

#include "harness.h"

namespace meshcut::test {
namespace {

constexpr Identity kIdentity{11, 22, 33};
constexpr Call kCall{44, 5};
constexpr AllReduce kSum{2, 7, 3};
constexpr size_t kPayloadBytes = kSum.rows * kSum.columns * sizeof(int32_t);
constexpr size_t kMessageBytes = sizeof(Header) + kPayloadBytes + trailer_bytes(kPayloadBytes);

using Stream = std::vector<std::byte>;

Stream intact_stream() {
  Stream stream(2 * kMessageBytes);
  Mac mac(MacKey{});
  for (uint32_t round : {0, 1}) {
    const size_t start = round * kMessageBytes, trailer_start = start + sizeof(Header) + kPayloadBytes;
    Header header = Header{0, 1, kIdentity, 1, 0, kCall.key, kCall.site, round, kPayloadBytes}.sealed();
    std::memcpy(&stream[start], &header, sizeof header);
    mac.add({&stream[start], trailer_start - start});
    uint64_t checksum = mac.value();
    std::memcpy(&stream[trailer_start], &checksum, sizeof checksum);
    mac.add({&stream[trailer_start], trailer_bytes(kPayloadBytes)});
  }
  return stream;
}

Stream damaged(std::mt19937& random) {
  Stream stream = intact_stream();
  if (random() % 8 == 0) std::ranges::rotate(stream, stream.begin() + kMessageBytes);  // A peer that has diverged.
  for (int count = random() % 3; count > 0 && !stream.empty(); --count) {
    auto at = stream.begin() + random() % stream.size();
    switch (random() % 5) {
      case 0: *at ^= std::byte(1 << random() % 8); break;
      case 1: std::generate(at, stream.end(), [&] { return std::byte(random()); }); break;
      case 2: stream.insert(at, 1 + random() % 100, std::byte(random())); break;
      case 3: stream.erase(at); break;
      case 4: stream.erase(at, stream.end()); break;
    }
  }
  return stream;
}

// Returns the kind of fault that the receiver must raise for a stream, or an empty string if it must succeed.
std::string verdict(const Stream& stream) {
  Stream good = intact_stream();
  for (size_t start : {size_t{0}, kMessageBytes}) {
    if (stream.size() < start + sizeof(Header)) return "closed";
    Header header;
    std::memcpy(&header, &stream[start], sizeof header);
    if (std::memcmp(&header, &good[start], sizeof header) != 0) return header.is_intact() ? "diverged" : "corrupt";
    if (stream.size() < start + kMessageBytes) return "closed";
    if (std::memcmp(&stream[start], &good[start], kMessageBytes) != 0) return "corrupt";
  }
  return "";
}

std::string receive(const Stream& stream, unsigned seed) {
  auto [ours, theirs] = unix_pair();
  std::jthread peer([&, fd = theirs.fd()] {
    std::mt19937 random(seed);
    for (size_t sent = 0, bytes; sent < stream.size(); sent += bytes) {
      bytes = std::min<size_t>(1 + random() % 90, stream.size() - sent);
      send(fd, &stream[sent], bytes, MSG_NOSIGNAL);
      std::this_thread::yield();
    }
    shutdown(fd, SHUT_WR);
  });
  Channels channels;
  channels[1] = tcp_channel(1, std::move(ours), 8 << 10, {});
  AbortFlag abort_flag;
  Status status;
  CollectiveQueue queue({kIdentity, 0, false, 0}, std::move(channels), abort_flag, status);
  Arrays arrays(kSum.elements());
  if (queue.run(kSum.plan(0), kCall, arrays.buffers())) return "";
  expect(abort_flag.fault()->suspect == 1 && abort_flag.fault()->reason.starts_with("rank 1 "));
  return abort_flag.fault()->kind;
}

}  // namespace
}  // namespace meshcut::test

int main() {
  using namespace meshcut::test;
  install_test_hash();
  std::mt19937 random(0);
  std::map<std::string, int> outcomes;
  for (int attempt = 0; attempt < 5000; ++attempt) {
    Stream stream = damaged(random);
    expect(receive(stream, random()) == verdict(stream));
    ++outcomes[verdict(stream)];
  }
  expect(outcomes.size() == 4);  // Success, "closed", "corrupt" and "diverged" have all occurred.
}
