// More threads for products, which run only on cores that no worker of the machine is using.
//
// A step goes at the pace of its slowest worker, and cores are not equally fast: one may share its multipliers with
// another hardware thread, or be interrupted more. So whoever is done first lends its core to whoever is not.
#pragma once

#include <cstdint>

namespace meshcut {

class Cores;

inline constexpr int kMostSpareThreads = 3;

// Independent pieces of work, each of some tens of microseconds.
struct Tasks {
  int64_t count;
  int64_t multiplies_each;
  void (*run)(void* state, int64_t task, int64_t likely_next);
  void* const* states;  // The caller's, and then one for each spare thread.
};

// Until this is called there are none. Threads that an earlier call started are kept, or left asleep.
void use_spare_threads(Cores& cores, int count);
int spare_threads();
// How many tasks they have done.
int64_t spared_tasks();

// The caller takes tasks from the first on, and spare threads that find a core from the last back. One call at a time.
void run_tasks(const Tasks& tasks);

}  // namespace meshcut
