// The spare thread steals work from a worker's contractions, on a core that no worker of the machine is using.
//
// A step goes at the pace of its slowest worker, and cores are not equally fast: one may share its multipliers with
// another hardware thread, or be interrupted more. So a worker that waits lets a slower one use its core.
#pragma once

#include <cstdint>

namespace meshcut {

class Cores;

// A set of independent tasks, each of which takes about a tenth of a millisecond or less.
struct Tasks {
  int64_t count;
  int64_t multiplies_each;
  void (*run)(void* state, int64_t task, int64_t likely_next);
  void *callers_state, *spares_state;
};

// Starts the thread, which lasts as long as the process. Without it, the caller runs every task.
void start_spare_thread(Cores& cores);

// Runs all the tasks. The caller takes them from the front, and the spare thread, if it finds a core, from the back.
// Only one call may be in progress at a time.
void run_tasks(const Tasks& tasks);

// While the kernels are halted, run_tasks() begins no task, so that an aborted step ends at once. A kernel must then
// report an error if is_halted() after its last task. Only the thread that calls XLA may end the halt, between calls.
void set_halted(bool halted);
bool is_halted();

// Returns how many tasks the spare thread has run.
int64_t spared_tasks();

}  // namespace meshcut
