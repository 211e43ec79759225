// Hands a trail to Python.
#pragma once

#include <nanobind/nanobind.h>

#include "trail.h"

namespace meshcut {

// Ends the trail, and returns its entries as bytes.
inline nanobind::bytes take_as_bytes(Trail& trail) {
  const std::vector<uint32_t> entries = trail.take();
  return nanobind::bytes(entries.data(), entries.size() * sizeof(uint32_t));
}

}  // namespace meshcut
