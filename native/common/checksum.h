// Checksums for the bytes that travel between machines. TCP's own has 16 bits, and misses errors that cancel out.
#pragma once

#include <cstdint>
#include <memory>
#include <new>
#include <span>

namespace meshcut {

// The functions of xxHash's C interface (XXH3, 64 bits) that Meshcut calls. They come from Python's xxhash
// package, which Meshcut depends on anyway, so building needs no system library.
struct HashFunctions {
  uint64_t (*hash)(const void* data, size_t bytes);
  void* (*create_state)();
  int (*free_state)(void* state);
  int (*reset)(void* state);
  int (*update)(void* state, const void* data, size_t bytes);
  uint64_t (*digest)(const void* state);
};

// This must be set once, before the first Checksum is made.
inline HashFunctions hash_functions;

// The checksum of a stream of bytes so far. It does not depend on the pieces in which they were added.
class Checksum {
 public:
  Checksum() : state_(hash_functions.create_state(), hash_functions.free_state) {
    if (!state_) throw std::bad_alloc();
    hash_functions.reset(state_.get());
  }

  void add(std::span<const std::byte> bytes) {
    if (!bytes.empty()) hash_functions.update(state_.get(), bytes.data(), bytes.size());
  }
  uint64_t value() const { return hash_functions.digest(state_.get()); }

 private:
  std::unique_ptr<void, int (*)(void*)> state_;
};

}  // namespace meshcut
