// The elementwise reductions of the transport. Their bits depend only on the terms and on their order.
#pragma once

#include <cstddef>
#include <span>
#include <string_view>

namespace meshcut {

// Writes ((terms[0] op terms[1]) op terms[2]) ... to `out`. There are two terms or more, of `bytes` each.
using ReduceFunction = void (*)(std::byte* out, std::span<const std::byte* const> terms, size_t bytes);

// Returns the function for a dtype, by its NumPy name, and for the value of a sharding.ReduceOp. It is null if there is
// none.
ReduceFunction find_reduce_function(std::string_view dtype, std::string_view reduce_op);

}  // namespace meshcut
