// How a generation ends. The first fault wins, wakes every thread that waits, and is never cleared.
#pragma once

#include <sys/eventfd.h>

#include <atomic>
#include <mutex>
#include <optional>
#include <string>
#include <system_error>

#include "system.h"

namespace meshcut {

// Thrown inside a lane, and never beyond it. The kinds are those of engines.native.transport.Fault.
struct Fault {
  std::string kind;
  std::string reason;
  std::optional<int> suspect;
};

class Alarm {
 public:
  Alarm() : event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
    if (event_.fd() < 0) throw std::system_error(errno, std::generic_category(), "eventfd");
  }

  void raise(Fault fault) {
    std::lock_guard lock(mutex_);
    if (fault_) return;
    fault_ = std::move(fault);
    raised_ = true;
    eventfd_write(event_.fd(), 1);
  }

  bool raised() const { return raised_; }
  std::optional<Fault> fault() const {
    std::lock_guard lock(mutex_);
    return fault_;
  }
  // Readable from the first fault on.
  int fd() const { return event_.fd(); }

 private:
  File event_;
  std::atomic<bool> raised_ = false;
  mutable std::mutex mutex_;
  std::optional<Fault> fault_;
};

}  // namespace meshcut
