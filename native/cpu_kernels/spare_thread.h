// A second thread for products, which runs only on a core that no worker of the machine is using.
//
// A step goes at the pace of its slowest worker, and cores are not equally fast: one may share its multipliers with
// another hardware thread, or be interrupted more. So whoever is done first lends its core to whoever is not.
#pragma once

#include <cstdint>

namespace meshcut {

class Cores;

// Independent pieces of work, each of about a tenth of a millisecond or less.
struct Tasks {
  int64_t count;
  int64_t multiplies_each;
  void (*run)(void* state, int64_t task, int64_t likely_next);
  void *callers_state, *spares_state;
};

// For the rest of the process's life. Until then, the caller does every task.
void start_spare_thread(Cores& cores);

// The caller takes tasks from the first on, and the spare thread, if it finds a core, from the last back.
// One call at a time.
void run_tasks(const Tasks& tasks);

// How many the spare thread has done.
int64_t spared_tasks();

}  // namespace meshcut
