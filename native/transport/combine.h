// Elementwise reductions whose bits depend only on the terms and their order.
#pragma once

#include <cstddef>
#include <span>
#include <string_view>

namespace meshcut {

// Writes ((terms[0] op terms[1]) op terms[2]) ... to `out`. There are two terms or more, of `bytes` each.
using Combine = void (*)(std::byte* out, std::span<const std::byte* const> terms, size_t bytes);

// By NumPy's name for the dtype, and the value of a sharding.Combiner. Null if there is none.
Combine find_combine(std::string_view dtype, std::string_view combiner);

}  // namespace meshcut
