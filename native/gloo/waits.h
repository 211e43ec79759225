// Makes Gloo's threads wake regularly while they wait, so that one that has blocked differs from one that waits.
//
// A collective waits for its peers on a condition variable, which may always wake for no reason. So that wait is cut
// into short ones. Gloo's own thread polls its sockets with a short timeout already. Before either kind of sleep, the
// thread notes when it is due to wake.
#pragma once

#include <cstdint>
#include <vector>

namespace meshcut::waits {

// Rebinds the imports of the library that holds Gloo. A collective that waits then wakes every `wakeup_ns`.
void install(const char* library, int64_t wakeup_ns);
// Until the next `install`, makes a collective that waits in vain throw, as it would at Gloo's own timeout. A closed
// connection ends all of Gloo's waits but that for the message which it was in the middle of receiving.
void cut();
// Returns the ids of the threads that are in such a sleep, or have woken from it and have yet to get a core.
std::vector<int> sleeping_threads();
// Returns the ids of the threads that should have woken at least `wakeup_ns` ago.
std::vector<int> overdue_threads();

}  // namespace meshcut::waits
