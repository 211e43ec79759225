// This runs a mesh of workers as threads of one process, so that the sanitizers see both ends of every channel.
#pragma once

#include <arpa/inet.h>
#include <sys/socket.h>

#include <cstdio>
#include <cstdlib>
#include <source_location>

#include "../../common/checksum.h"
#include "../generation.h"

namespace meshcut::test {

inline void expect(bool condition, std::source_location where = std::source_location::current()) {
  if (condition) return;
  std::fprintf(stderr, "%s:%u: expectation failed\n", where.file_name(), where.line());
  std::abort();
}

// FNV-1a stands in for xxHash and OpenSSL, which only a Python process can load.
struct Fnv {
  uint64_t value = 0xcbf29ce484222325;

  Fnv& add(const void* data, size_t bytes) {
    for (uint8_t byte : std::span(static_cast<const uint8_t*>(data), bytes)) value = (value ^ byte) * 0x100000001b3;
    return *this;
  }
};

inline void install_test_hash() {
  hash_functions = {
      .hash = [](const void* data, size_t bytes) { return Fnv().add(data, bytes).value; },
      .create_state = []() -> void* { return new Fnv; },
      .free_state = [](void* state) { return delete static_cast<Fnv*>(state), 0; },
      .reset = [](void* state) { return *static_cast<Fnv*>(state) = {}, 0; },
      .update = [](void* state, const void* data,
                   size_t bytes) { return static_cast<Fnv*>(state)->add(data, bytes), 0; },
      .digest = [](const void* state) { return static_cast<const Fnv*>(state)->value; },
  };
  cipher_functions = {
      .aes_gcm = []() -> const void* { return nullptr; },
      .create_context = hash_functions.create_state,
      .free_context = [](void* state) { hash_functions.free_state(state); },
      .begin = [](void* state, const void*, void*, const void*, const void*) { return hash_functions.reset(state), 1; },
      .update = [](void* state, void*, int*, const void* data,
                   int bytes) { return hash_functions.update(state, data, bytes), 1; },
      .finish = [](void*, void*, int*) { return 1; },
      .control = [](void* state, int, int,
                    void* tag) { return *static_cast<uint64_t*>(tag) = hash_functions.digest(state), 1; },
  };
}

inline std::pair<File, File> tcp_pair() {
  File listener(socket(AF_INET, SOCK_STREAM, 0)), dialer(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
  auto* generic = reinterpret_cast<sockaddr*>(&address);
  socklen_t length = sizeof address;
  expect(bind(listener.fd(), generic, length) == 0 && listen(listener.fd(), 1) == 0);
  expect(getsockname(listener.fd(), generic, &length) == 0 && connect(dialer.fd(), generic, length) == 0);
  return {File(accept(listener.fd(), nullptr, nullptr)), std::move(dialer)};
}

inline std::pair<File, File> unix_pair() {
  int ends[2];
  expect(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0);
  return {File(ends[0]), File(ends[1])};
}

struct Wiring {
  int ranks;
  int per_machine;
  size_t budget_bytes;
  bool zero_copy;
};

// Returns, for each rank, its channels to every other rank.
inline std::vector<Channels> wire(Wiring wiring) {
  std::vector<Channels> channels(wiring.ranks);
  for (int low = 0; low < wiring.ranks; ++low) {
    for (int high = low + 1; high < wiring.ranks; ++high) {
      if (low / wiring.per_machine != high / wiring.per_machine) {
        auto [one, other] = tcp_pair();
        channels[low][high] = tcp_channel(high, std::move(one), wiring.budget_bytes, {});
        channels[high][low] = tcp_channel(low, std::move(other), wiring.budget_bytes, {});
        continue;
      }
      auto [one, other] = unix_pair();
      File file(memfd_create("test", 0));
      expect(ftruncate(file.fd(), wiring.budget_bytes) == 0);
      auto memory = std::make_shared<Mapping>(file, shared_bytes(wiring.budget_bytes));
      channels[low][high] = shared_channel(high, std::move(one), memory, {wiring.budget_bytes, true, wiring.zero_copy});
      channels[high][low] =
          shared_channel(low, std::move(other), memory, {wiring.budget_bytes, false, wiring.zero_copy});
    }
  }
  return channels;
}

// Sums an int32[rows, ranks * columns] over all ranks. Each rank reduces one band of columns, and then broadcasts it.
struct AllReduce {
  static constexpr uint32_t kSource = 0, kDestination = 1;
  int ranks;
  size_t rows, columns;

  size_t elements() const { return rows * ranks * columns; }

  Regions band(uint32_t buffer, int owner) const {
    Regions regions;
    Axis box[] = {{rows, ranks * columns * sizeof(int32_t)}, {columns, sizeof(int32_t)}};
    regions.add(buffer, sizeof(int32_t), owner * columns, 0, rows * columns, box);
    return regions;
  }

  MessagePlan plan(int rank) const {
    MessagePlan plan({elements() * sizeof(int32_t), elements() * sizeof(int32_t), 0}, {}, {}, 2);
    Receive sum{band(kDestination, rank), {}, sizeof(int32_t), find_reduce_function("int32", "sum")};
    for (int peer = 0; peer < ranks; ++peer) {
      sum.terms.push_back(peer == rank ? Term(band(kSource, rank)) : Term(peer));
      if (peer == rank) continue;
      plan.send(0, peer, band(kSource, peer));
      plan.send(1, peer, band(kDestination, rank));
      plan.receive(1, {band(kDestination, peer), {peer}, sizeof(int32_t), nullptr});
    }
    plan.receive(0, std::move(sum));
    return plan;
  }
};

// The arrays of one call, exactly as large as they must be, and freed as soon as it has ended.
struct Arrays {
  explicit Arrays(size_t elements) : source(elements), destination(elements) {}
  std::array<Bytes, 3> buffers() {
    return {std::as_writable_bytes(std::span(source)), std::as_writable_bytes(std::span(destination)), Bytes()};
  }
  std::vector<int32_t> source, destination;
};

}  // namespace meshcut::test
