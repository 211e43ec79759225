// Both queues of every rank work at once, while other threads watch them and abort them at a random moment.
#include <numeric>
#include <random>

#include "harness.h"

namespace meshcut::test {
namespace {

constexpr int kRanks = 4;
constexpr uint64_t kStepsBeforeAbort = 8;
// The cases have a tiny message, many short runs, runs that wrap around the rings, and runs long enough for zero-copy.
constexpr AllReduce kCases[] = {{kRanks, 1, 1}, {kRanks, 700, 3}, {kRanks, 5, 1021}, {kRanks, 2, 20'001}};

Arrays inputs(const AllReduce& sum, int rank, int step) {
  Arrays arrays(sum.elements());
  std::iota(arrays.source.begin(), arrays.source.end(), step + rank);
  return arrays;
}

void check(const Arrays& arrays, int step) {
  for (size_t i = 0; i < arrays.destination.size(); ++i) {
    expect(arrays.destination[i] == kRanks * (step + static_cast<int>(i)) + kRanks * (kRanks - 1) / 2);
  }
}

// A stack of the same sum, one row a slab, is given row by row and then taken likewise.
bool stream_rows(Generation& generation, int rank, int step) {
  constexpr uint64_t kRows = 3;
  const uint64_t key = step % 4;
  std::vector<Slab> slabs;
  for (uint64_t row = 0; row < kRows; ++row) slabs.push_back({key, row, 1, 0, 0});
  Arrays stacks(kRows * kCases[key].elements());
  Stream& stream = generation.stream(3);
  stream.open(3, slabs, stacks.buffers());
  for (uint64_t row = 0; row < kRows; ++row) {
    Arrays given = inputs(kCases[key], rank, step + row);
    if (!stream.give(generation, row, std::array{given.buffers()[0]})) return false;
  }
  for (uint64_t row = 0; row < kRows; ++row) {
    Arrays taken(kCases[key].elements());
    if (!stream.take(generation, row, std::array{taken.buffers()[1]})) return false;
    check(taken, step + row);
  }
  return stream.close(generation, stacks.buffers());
}

void step_until_aborted(Generation& generation, int rank) {
  for (int step = 0;; ++step) {
    uint32_t slow = step % 4, quick = (step + 1) % 4, last = (step + 2) % 4;
    Arrays first = inputs(kCases[slow], rank, step), second = inputs(kCases[quick], rank, step);
    Arrays third = inputs(kCases[last], rank, step);
    bool finished = generation.begin({slow, 0}, first.buffers()) && generation.begin({last, 1}, third.buffers()) &&
                    generation.transfer({quick, 2}, second.buffers()) && generation.finish(third.buffers()) &&
                    generation.finish(first.buffers());
    if (!finished) return;
    for (const Arrays* arrays : {&first, &second, &third}) check(*arrays, step);
    if (!stream_rows(generation, rank, step)) return;
  }
}

void run_generation(Wiring wiring, int64_t spin_ns, std::mt19937& random) {
  std::vector<Channels> foreground = wire(wiring), background = wire(wiring);
  auto status = std::make_shared<Status>();
  status->spans.reserve(16);
  std::vector<std::unique_ptr<Generation>> generations;
  for (int rank = 0; rank < kRanks; ++rank) {
    auto plans = std::make_shared<MessagePlans>();
    for (uint64_t key = 0; key < 4; ++key) plans->emplace(key, kCases[key].plan(rank));
    GenerationOptions options{{1, 2, 3}, rank, spin_ns};
    generations.push_back(
        std::make_unique<Generation>(options, plans, std::move(foreground[rank]), std::move(background[rank]), status));
  }
  std::vector<std::jthread> threads;
  for (int rank = 0; rank < kRanks; ++rank)
    threads.emplace_back(step_until_aborted, std::ref(*generations[rank]), rank);

  for (uint64_t sequence = 6 * kStepsBeforeAbort + random() % 24; generations[0]->progress().sequence < sequence;) {
    for (const auto& generation : generations) expect(!generation->fault());
    status->spans.take();
    usleep(100);
  }
  if (random() % 4 == 0) {
    status->lease_end_ns = now_ns();
  } else {
    for (int i = 0, first = random() % kRanks; i < kRanks; ++i) {
      threads.emplace_back([&generation = *generations[(first + i) % kRanks], delay_us = random() % 2000] {
        usleep(delay_us);
        generation.abort({"aborted", "test", std::nullopt});
      });
    }
  }
}

}  // namespace
}  // namespace meshcut::test

int main() {
  using namespace meshcut::test;
  install_test_hash();
  std::mt19937 random(0);
  for (int per_machine : {1, 2, 4}) {
    for (size_t budget_bytes : {8 << 10, 20 << 10, 512 << 10}) {
      for (bool zero_copy : {false, true}) {
        for (int64_t spin_ns : {0, 20'000})
          run_generation({kRanks, per_machine, budget_bytes, zero_copy}, spin_ns, random);
      }
    }
  }
}
