// Cuts what Gloo sends into frames with MACs, so that damage shows as it arrives, even inside a long message.
//
// The program's own checksums keep damage out of every result, but it compares them only now and then, between
// collectives. Gloo moves its messages with writev() and recv(), which are rebound. It copes with short counts from
// both, and goes on with the same bytes after one.
#pragma once

#include <cstdint>

#include "../common/mac.h"

namespace meshcut::frames {

// Rebinds the imports of the library that holds Gloo.
void install(const char* library);
// Starts framing both directions of a new connection, until the library closes it.
void begin(int socket, const LinkKeys& keys);
// Returns whether any frame has failed to match its MAC. Its connection then delivers nothing more.
bool found_damage();
// Returns the size of all the messages that Gloo has begun to send, without its headers or ours.
uint64_t payload_bytes();

// Shuts every connection down, which ends any collective with an error, and forgets the damage.
void cut();

}  // namespace meshcut::frames
