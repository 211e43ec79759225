// Gives one library a corrected time of day. See storage/cloud/clock.py.

#include <nanobind/nanobind.h>
#include <time.h>

#include <atomic>

#include "../common/imports.h"

namespace {

std::atomic<time_t> shift_s = 0;

int shifted_clock_gettime(clockid_t clock, timespec* now) {
  const int result = clock_gettime(clock, now);
  if (result == 0 && clock == CLOCK_REALTIME) now->tv_sec += shift_s;
  return result;
}

}  // namespace

NB_MODULE(_clock, module) {
  module.def("shift", [](const char* library, time_t seconds) {
    meshcut::redirect_import(library, "clock_gettime", reinterpret_cast<void*>(shifted_clock_gettime));
    shift_s = seconds;
  });
}
