#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <thread>
#include <vector>

namespace meshcut::solver {

// Runs task(0) to task(count - 1) on at most `most_threads` threads, of which the caller is one.
inline void in_parallel(std::size_t count, std::size_t most_threads, const std::function<void(std::size_t)>& task) {
  std::atomic<std::size_t> next = 0;
  auto work = [&] {
    for (std::size_t index; (index = next++) < count;) task(index);
  };
  std::vector<std::jthread> others;
  while (others.size() + 1 < std::min<std::size_t>({count, most_threads, std::thread::hardware_concurrency()}))
    others.emplace_back(work);
  work();
}

}  // namespace meshcut::solver
