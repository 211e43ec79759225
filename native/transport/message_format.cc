#include "message_format.h"

#include "../common/checksum.h"

namespace meshcut {
namespace {

using std::to_string;

std::string position(const Header& header) {
  return "collective " + to_string(header.site) + " of the program (sequence number " + to_string(header.sequence) +
         ")";
}

std::string shape(const Header& header) {
  return to_string(header.payload_bytes) + " bytes in round " + to_string(header.round);
}

std::string describe_difference(const Header& expected, const Header& found, int receiver) {
  std::string sender = "rank " + to_string(expected.sender), self = "rank " + to_string(receiver);
  if (found.sender != expected.sender) return sender + " calls itself rank " + to_string(found.sender);
  if (found.identity.run != expected.identity.run) return sender + " belongs to another run than " + self;
  if (found.identity.plan != expected.identity.plan) return sender + " runs another plan than " + self;
  if (found.identity.generation != expected.identity.generation) {
    return sender + " is in generation " + to_string(found.identity.generation) + ", but " + self +
           " is in generation " + to_string(expected.identity.generation);
  }
  if (found.invocation != expected.invocation) {
    return sender + " is in call " + to_string(found.invocation) + " of this generation, but " + self + " is in call " +
           to_string(expected.invocation) + ", so they issued different numbers of collectives";
  }
  if (found.sequence != expected.sequence || found.site != expected.site) {
    return sender + " issued " + position(found) + ", but " + self + " is in " + position(expected);
  }
  if (found.key != expected.key) return sender + " moves other arrays than " + self + " in " + position(expected);
  return sender + " sent " + shape(found) + " of " + position(found) + ", but " + self + " expects " + shape(expected);
}

}  // namespace

Header Header::sealed() const {
  Header copy = *this;
  copy.checksum = 0;
  copy.checksum = static_cast<uint32_t>(hash_functions.hash(&copy, sizeof copy));
  return copy;
}

Fault corrupt_message(int sender, int receiver) {
  std::string route = "rank " + to_string(sender) + " sent a message to rank " + to_string(receiver);
  return {"corrupt", route + " that was damaged on the way: its checksum does not match", sender};
}

Fault unexpected_header(const Header& expected, const Header& found, int receiver) {
  if (!found.is_intact()) return corrupt_message(expected.sender, receiver);
  return {"diverged", describe_difference(expected, found, receiver), expected.sender};
}

}  // namespace meshcut
