// The fault that ends a generation, and the flag through which all of the generation's threads learn of it.
#pragma once

#include <sys/eventfd.h>

#include <atomic>
#include <mutex>
#include <optional>
#include <string>
#include <system_error>

#include "system.h"

namespace meshcut {

// The reason why a generation ended. A queue throws it internally, but never to its caller. The kinds are those of
// TransportFault in backends/native/transport/transport.py.
struct Fault {
  std::string kind;
  std::string reason;
  std::optional<int> suspect;
};

// Holds a generation's first fault. Raising it wakes every thread that polls fd(), and it is never cleared.
class AbortFlag {
 public:
  AbortFlag() : event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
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
  // Returns a descriptor that is readable from the first fault on.
  int fd() const { return event_.fd(); }

 private:
  File event_;
  std::atomic<bool> raised_ = false;
  mutable std::mutex mutex_;
  std::optional<Fault> fault_;
};

}  // namespace meshcut
