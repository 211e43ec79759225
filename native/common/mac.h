// Authenticates the bytes between machines, so that no flipped bit and nobody who lacks the job's secret can alter
// them.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <new>
#include <span>

#include "ghash.h"

namespace meshcut {

// The functions of OpenSSL's EVP interface that Meshcut calls, from the library that Python itself uses.
struct CipherFunctions {
  const void* (*aes_gcm)();
  void* (*create_context)();
  void (*free_context)(void* context);
  int (*begin)(void* context, const void* cipher, void* engine, const void* key, const void* nonce);
  int (*update)(void* context, void* out, int* out_bytes, const void* in, int bytes);
  int (*finish)(void* context, void* out, int* out_bytes);
  int (*control)(void* context, int request, int bytes, void* data);
  const void* (*aes_ecb)() = nullptr;  // Without this, OpenSSL hashes the bytes too.
};

// This must be set once, before the first Mac is made.
inline CipherFunctions cipher_functions;

using MacKey = std::array<std::byte, 16>;

// One end's keys for the two directions of a connection. No other connection has them (meshcut/rpc/gate.py).
struct LinkKeys {
  MacKey sending, receiving;
};

// The AES-GMAC of a stream of bytes so far. Both ends must ask for its value at the same positions.
//
// Each value ends a segment. A segment's nonce is its number, and its tag also covers the tag of the one before.
class Mac {
 public:
  explicit Mac(const MacKey& key) : context_(cipher_functions.create_context(), cipher_functions.free_context) {
    check(context_ != nullptr);
    if (hashes_) {
      HashBlock zeros{}, hash_key;
      int unused;
      check(cipher_functions.begin(context_.get(), cipher_functions.aes_ecb(), nullptr, &key, nullptr));
      check(cipher_functions.update(context_.get(), &hash_key, &unused, &zeros, sizeof zeros));
      ghash_.set_key(hash_key);
    }
    check(cipher_functions.begin(context_.get(), cipher_functions.aes_gcm(), nullptr, &key, nullptr));
  }

  void add(std::span<const std::byte> bytes) {
    if (bytes.empty()) return;
    if (!is_open_) {
      const uint64_t nonce[2] = {segments_++, 0};
      check(cipher_functions.begin(context_.get(), nullptr, nullptr, nullptr, nonce));
      is_open_ = true;
      add(std::as_bytes(std::span(tag_)));
    }
    if (hashes_) return ghash_.add(bytes);
    int unused;
    check(cipher_functions.update(context_.get(), nullptr, &unused, bytes.data(), bytes.size()));
  }

  uint64_t value() {
    if (is_open_) {
      int unused;
      check(cipher_functions.finish(context_.get(), tag_.data(), &unused));
      check(cipher_functions.control(context_.get(), kGetTag, sizeof tag_, tag_.data()));
      if (hashes_) {  // OpenSSL was given no bytes, so its tag is the mask that GMAC adds to the hash.
        const HashBlock hash = ghash_.finish();
        tag_ = {tag_[0] ^ hash[0], tag_[1] ^ hash[1]};
      }
      is_open_ = false;
    }
    return tag_[0];
  }

 private:
  static constexpr int kGetTag = 0x10;  // EVP_CTRL_AEAD_GET_TAG

  // With valid arguments, OpenSSL fails only for lack of memory.
  static void check(int result) {
    if (result != 1) throw std::bad_alloc();
  }

  std::unique_ptr<void, void (*)(void*)> context_;
  bool hashes_ = cipher_functions.aes_ecb && has_wide_ghash();
  Ghash ghash_;
  HashBlock tag_{};
  uint64_t segments_ = 0;
  bool is_open_ = false;
};

}  // namespace meshcut
