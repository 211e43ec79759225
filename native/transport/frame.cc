#include "frame.h"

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

}  // namespace

std::string describe_difference(const Header& expected, const Header& found, int receiver) {
  std::string sender = "rank " + to_string(expected.sender), self = "rank " + to_string(receiver);
  if (found.magic != expected.magic || found.sender != expected.sender) return sender + " sent a damaged message";
  if (found.identity.run != expected.identity.run) return sender + " belongs to another run than " + self;
  if (found.identity.plan != expected.identity.plan) return sender + " runs another plan than " + self;
  if (found.identity.epoch != expected.identity.epoch) {
    return sender + " is in epoch " + to_string(found.identity.epoch) + ", but " + self + " is in epoch " +
           to_string(expected.identity.epoch);
  }
  if (found.invocation != expected.invocation) {
    return sender + " is in call " + to_string(found.invocation) + " of this epoch, but " + self + " is in call " +
           to_string(expected.invocation) + ", so they issued different numbers of collectives";
  }
  if (found.sequence != expected.sequence || found.site != expected.site) {
    return sender + " issued " + position(found) + ", but " + self + " is in " + position(expected);
  }
  if (found.key != expected.key) return sender + " moves other arrays than " + self + " in " + position(expected);
  return sender + " sent " + shape(found) + " of " + position(found) + ", but " + self + " expects " + shape(expected);
}

}  // namespace meshcut
