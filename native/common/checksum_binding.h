// Lets Python give an extension module the functions of xxHash and OpenSSL (backends/checksum.py), and keys.
#pragma once

#include <nanobind/nanobind.h>

#include <cstring>

#include "checksum.h"
#include "mac.h"

namespace meshcut {

inline void set_hash_functions(nanobind::kwargs addresses) {
  auto set = [&]<typename Function>(Function& function, const char* name) {
    function = reinterpret_cast<Function>(nanobind::cast<uintptr_t>(addresses[name]));
  };
  set(hash_functions.hash, "XXH3_64bits");
  set(hash_functions.create_state, "XXH3_createState");
  set(hash_functions.free_state, "XXH3_freeState");
  set(hash_functions.reset, "XXH3_64bits_reset");
  set(hash_functions.update, "XXH3_64bits_update");
  set(hash_functions.digest, "XXH3_64bits_digest");
  set(cipher_functions.aes_gcm, "EVP_aes_128_gcm");
  set(cipher_functions.aes_ecb, "EVP_aes_128_ecb");
  set(cipher_functions.create_context, "EVP_CIPHER_CTX_new");
  set(cipher_functions.free_context, "EVP_CIPHER_CTX_free");
  set(cipher_functions.begin, "EVP_EncryptInit_ex");
  set(cipher_functions.update, "EVP_EncryptUpdate");
  set(cipher_functions.finish, "EVP_EncryptFinal_ex");
  set(cipher_functions.control, "EVP_CIPHER_CTX_ctrl");
}

inline LinkKeys to_link_keys(nanobind::handle given) {
  const auto bytes = nanobind::cast<nanobind::bytes>(given);
  LinkKeys keys;
  if (bytes.size() != sizeof keys) throw nanobind::value_error("A connection's keys have the wrong size.");
  std::memcpy(&keys, bytes.c_str(), sizeof keys);
  return keys;
}

}  // namespace meshcut
