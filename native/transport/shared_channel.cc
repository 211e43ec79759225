// Inside a machine: a ring of shared memory each way, and a Unix socket that wakes a sleeper and reveals a death.
//
// A ring costs two copies. So a long run is lent instead: the ring says where it is, and the reader copies it
// straight out of the writer's memory with process_vm_readv. Where the kernel does not allow that, all goes by ring.
#include <sys/socket.h>
#include <sys/uio.h>

#include <algorithm>
#include <vector>

#include "channel.h"
#include "frame.h"

namespace meshcut {
namespace {

constexpr size_t kCacheLineBytes = 64, kPageBytes = 4096;
constexpr size_t kChunkBytes = 32 * 1024;         // Of a ring, published at a time, so that both ends work at once.
constexpr size_t kLoanBytes = 32 * 1024;          // A shorter run is not worth a system call.
constexpr size_t kLoanMessageBytes = 128 * 1024;  // A smaller message is not worth waiting for its reader.
constexpr size_t kBounceBytes = 128 * 1024;
constexpr size_t kDirectBytes = 16 * 1024;  // A loan goes straight into a run this long.
constexpr size_t kPullBytes = 4 << 20;      // At a time, so that an abort is noticed soon.
constexpr size_t kLoans = 32;

struct Loan {
  uint64_t position;  // It comes after this many bytes of the ring.
  uint64_t address;
  uint64_t bytes;
};

// Counters only grow. Each cache line has one regular writer.
struct Ring {
  alignas(kCacheLineBytes) std::atomic<uint64_t> written;
  std::atomic<uint64_t> lent;
  std::atomic<bool> withdrawn;
  alignas(kCacheLineBytes) std::atomic<uint64_t> consumed;
  std::atomic<uint64_t> returned;
  alignas(kCacheLineBytes) std::atomic<bool> reader_sleeps;
  std::atomic<bool> writer_sleeps;
  std::atomic<bool> reader_borrows;
  alignas(kCacheLineBytes) Loan loans[kLoans];
};

class SharedChannel final : public Channel {
 public:
  SharedChannel(int peer, File socket, std::shared_ptr<Mapping> memory, SharedOptions options)
      : Channel(peer),
        socket_(std::move(socket)),
        memory_(std::move(memory)),
        capacity_(memory_->size() / 2 - sizeof(Ring)),
        out_(reinterpret_cast<Ring*>(memory_->data() + (options.first ? 0 : memory_->size() / 2))),
        in_(reinterpret_cast<Ring*>(memory_->data() + (options.first ? memory_->size() / 2 : 0))),
        bounce_(options.budget_bytes - memory_->size()) {
    in_->reader_borrows = options.borrow && !bounce_.empty() && can_read_peer();
  }

  size_t write(Cursor& from) override {
    bool is_long = from.size() >= kLoanMessageBytes && from.run().size() >= kLoanBytes;
    if (is_long && out_->reader_borrows) return lend(from);
    size_t at = written_ % capacity_;
    size_t room = std::min({capacity_ - (written_ - out_->consumed), capacity_ - at, kChunkBytes});
    size_t bytes = from.gather({data(out_) + at, room});
    written_ += bytes;
    if (bytes == room) flush();
    return bytes;
  }

  bool flush() override {
    if (out_->written.load(std::memory_order_relaxed) == written_) return true;
    out_->written = written_;
    wake(out_->reader_sleeps);
    return true;
  }

  bool settled() override { return out_->returned == lent_; }
  void withdraw() override { out_->withdrawn = true; }

  ConstBytes peek(size_t at_least) override {
    if (bounced_.empty()) {
      Next next = look();
      if (!next.loan) return next.in_ring.size() < at_least ? ConstBytes() : next.in_ring;
      bounced_ = Bytes(bounce_).first(borrow(*next.loan, bounce_));
    }
    return bounced_;
  }

  void consume(size_t bytes) override {
    if (!bounced_.empty()) {
      bounced_ = bounced_.subspan(bytes);
      return;
    }
    in_->consumed = consumed_ += bytes;
    wake(in_->writer_sleeps);
  }

  size_t read(Cursor& into) override {
    const Loan* loan = bounced_.empty() && into.run().size() >= kDirectBytes ? look().loan : nullptr;
    if (!loan) return Channel::read(into);
    size_t bytes = borrow(*loan, into.run());
    into.advance(bytes);
    return bytes;
  }

  bool worth_spinning() const override { return true; }

  pollfd prepare_wait(Need need) override {
    // All that the peer wrote before it went has been looked at since.
    if (peer_gone_) throw closed();
    (need == Need::kData ? in_->reader_sleeps : out_->writer_sleeps) = true;
    return {socket_.fd(), POLLIN, 0};
  }

  void end_wait(short events) override {
    in_->reader_sleeps = out_->writer_sleeps = false;
    if (events == 0) return;
    char bells[64];
    ssize_t result = recv(socket_.fd(), bells, sizeof bells, MSG_DONTWAIT);
    peer_gone_ |= result == 0 || (result < 0 && errno != EAGAIN && errno != EINTR);
  }

 private:
  struct Next {
    ConstBytes in_ring;
    const Loan* loan;
  };

  static std::byte* data(Ring* ring) { return reinterpret_cast<std::byte*>(ring + 1); }

  void wake(std::atomic<bool>& sleeps) {
    if (sleeps && sleeps.exchange(false)) send(socket_.fd(), "!", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
  }

  // Reading address zero fails either way, but with EFAULT only if we were allowed to try.
  bool can_read_peer() {
    ucred credentials{};
    socklen_t length = sizeof credentials;
    getsockopt(socket_.fd(), SOL_SOCKET, SO_PEERCRED, &credentials, &length);
    peer_pid_ = credentials.pid;
    iovec local{bounce_.data(), 1}, remote{nullptr, 1};
    return process_vm_readv(peer_pid_, &local, 1, &remote, 1, 0) < 0 && errno == EFAULT;
  }

  size_t lend(Cursor& from) {
    flush();
    if (lent_ - out_->returned == kLoans) return 0;
    size_t bytes = from.run().size() / kAlignmentBytes * kAlignmentBytes;  // Keeps the ring aligned.
    out_->loans[lent_ % kLoans] = {written_, reinterpret_cast<uint64_t>(from.run().data()), bytes};
    out_->lent = ++lent_;
    wake(out_->reader_sleeps);
    from.advance(bytes);
    return bytes;
  }

  Next look() const {
    uint64_t written = in_->written;  // First: a loan that comes before these bytes is then sure to be seen.
    if (in_->lent != returned_) {
      const Loan& loan = in_->loans[returned_ % kLoans];
      if (loan.position == consumed_) return {{}, in_->withdrawn ? nullptr : &loan};
      written = loan.position;
    }
    size_t at = consumed_ % capacity_;
    return {{data(in_) + at, std::min<size_t>(written - consumed_, capacity_ - at)}, nullptr};
  }

  size_t borrow(const Loan& loan, Bytes into) {
    size_t bytes = std::min({into.size(), loan.bytes - borrowed_bytes_, kPullBytes});
    iovec local{into.data(), bytes}, remote{reinterpret_cast<void*>(loan.address + borrowed_bytes_), bytes};
    bool copied = process_vm_readv(peer_pid_, &local, 1, &remote, 1, 0) == static_cast<ssize_t>(bytes);
    // A writer withdraws before it frees anything, so the copy is good if it has not done so by now. If it has,
    // it is just silent, like any peer that has aborted.
    if (in_->withdrawn) return 0;
    if (!copied) throw closed();
    borrowed_bytes_ += bytes;
    if (borrowed_bytes_ == loan.bytes) {
      borrowed_bytes_ = 0;
      in_->returned = ++returned_;
      wake(in_->writer_sleeps);
    }
    return bytes;
  }

  File socket_;
  pid_t peer_pid_ = 0;
  bool peer_gone_ = false;
  std::shared_ptr<Mapping> memory_;
  size_t capacity_;
  Ring *out_, *in_;
  uint64_t written_ = 0, lent_ = 0;
  uint64_t consumed_ = 0, returned_ = 0, borrowed_bytes_ = 0;
  std::vector<std::byte> bounce_;  // Holds part of a loan that is to be combined or scattered.
  ConstBytes bounced_;
};

}  // namespace

size_t shared_bytes(size_t budget_bytes) {
  return budget_bytes - std::min(budget_bytes / 4, kBounceBytes) / kPageBytes * kPageBytes;
}

std::unique_ptr<Channel> shared_channel(int peer, File socket, std::shared_ptr<Mapping> memory, SharedOptions options) {
  return std::make_unique<SharedChannel>(peer, std::move(socket), std::move(memory), options);
}

}  // namespace meshcut
