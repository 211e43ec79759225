#include "generation.h"

#include <pthread.h>

#include <algorithm>
#include <ranges>

namespace meshcut {
namespace {

constexpr int kWatchTickMs = 200;
constexpr int kMostInFlight = 16;  // Each is looked at whenever a channel is ready.

}  // namespace

Generation::Generation(GenerationOptions options, std::shared_ptr<const Schedules> schedules, Channels foreground, Channels background,
             std::shared_ptr<Status> status)
    : options_(options),
      schedules_(std::move(schedules)),
      status_(std::move(status)),
      foreground_({options.identity, options.rank, false, options.spin_ns}, std::move(foreground), alarm_, *status_),
      background_({options.identity, options.rank, true, 0}, std::move(background), alarm_, *status_) {
  auto is_remote = [](const auto& entry) { return !entry.second->worth_spinning(); };
  if (std::ranges::any_of(foreground_.channels(), is_remote) ||
      std::ranges::any_of(background_.channels(), is_remote)) {
    watcher_ = std::thread(&Generation::watch_links, this);
  }
}

Generation::~Generation() {
  abort({"aborted", "the transport was closed", std::nullopt});
  if (runner_.joinable()) runner_.join();
  if (watcher_.joinable()) watcher_.join();
}

void Generation::next_invocation() {
  foreground_.next_invocation();
  background_.next_invocation();
}

bool Generation::transfer(Call call, Buffers buffers) {
  const Schedule* schedule = find(call, buffers);
  return (schedule && foreground_.run(*schedule, call, buffers)) || stop();
}

bool Generation::begin(Call call, Buffers buffers, bool wanted) {
  const Schedule* schedule = find(call, buffers);
  if (!schedule || alarm_.raised()) return stop();
  std::lock_guard lock(mutex_);
  if (!runner_.joinable()) runner_ = std::thread(&Generation::run_background, this);
  if (spare_jobs_.empty()) spare_jobs_.emplace_back();
  Job& job = spare_jobs_.front();
  job.schedule = schedule;
  job.call = call;
  job.buffers.assign(buffers.begin(), buffers.end());
  job.launched = job.done = !wanted;
  jobs_.splice(jobs_.end(), spare_jobs_, spare_jobs_.begin());
  changed_.notify_all();
  eventfd_write(new_job_.fd(), 1);
  return true;
}

bool Generation::finish(Buffers buffers) {
  std::unique_lock lock(mutex_);
  auto job = std::ranges::find_if(jobs_, [&](const Job& job) { return same_memory(job.buffers, buffers); });
  if (job == jobs_.end()) {
    alarm_.raise({"diverged", "a background collective was finished with other buffers than it began with", {}});
  } else {
    int64_t start_ns = now_ns();
    finishing_ = true;
    changed_.wait(lock, [&] { return job->done || alarm_.raised(); });
    finishing_ = false;
    int64_t end_ns = now_ns();
    status_->stalled_ns += end_ns - start_ns;
    status_->spans.add({job->call.site, false, start_ns, end_ns, end_ns - start_ns, std::nullopt});
    if (job->done) spare_jobs_.splice(spare_jobs_.end(), jobs_, job);
  }
  lock.unlock();
  return !alarm_.raised() || stop();
}

void Generation::abort(Fault fault) {
  alarm_.raise(std::move(fault));
  stop();
}

Progress Generation::progress() const {
  Progress foreground = foreground_.progress(), background = background_.progress();
  Progress current = finishing_ ? background : foreground;
  current.sequence = foreground.sequence + background.sequence;
  current.waiting_since_ns = std::max(foreground.waiting_since_ns, background.waiting_since_ns);  // Either may move.
  return current;
}

const Schedule* Generation::find(Call call, Buffers buffers) {
  auto found = schedules_->find(call.key);
  if (found != schedules_->end() && found->second.accepts(buffers)) return &found->second;
  alarm_.raise({"diverged", "collective " + std::to_string(call.site) + " is not in the loaded plan", options_.rank});
  return nullptr;
}

// With the alarm raised. Returns false, for the callers' convenience.
bool Generation::stop() {
  foreground_.join();
  background_.join();
  std::lock_guard lock(mutex_);
  changed_.notify_all();
  return false;
}

void Generation::run_background() {
  pthread_setname_np(pthread_self(), "mc-net-lane");
  std::unique_lock lock(mutex_);
  while (!alarm_.raised()) {
    eventfd_t ignored;
    eventfd_read(new_job_.fd(), &ignored);
    auto unfinished = jobs_ | std::views::filter([](const Job& job) { return !job.done; });
    if (unfinished.empty()) {
      changed_.wait(lock);
      continue;
    }
    Job& oldest = unfinished.front();
    for (Job& job : unfinished | std::views::take(kMostInFlight)) {
      if (!std::exchange(job.launched, true)) background_.launch(*job.schedule, job.call, job.buffers);
    }
    lock.unlock();
    Lane::Outcome outcome = background_.fly(new_job_.fd());
    lock.lock();
    if (outcome == Lane::Outcome::kInterrupted) continue;
    oldest.done = true;
    changed_.notify_all();
  }
}

// Silence is counted in ticks, not by the clock, so that time in which we were paused ourselves blames nobody.
void Generation::watch_links() {
  pthread_setname_np(pthread_self(), "mc-net-watch");
  struct Link {
    const Channel* channel;
    std::optional<uint32_t> sign;
    int64_t silent_ns;
  };
  std::vector<Link> links;
  for (const Lane* lane : {&foreground_, &background_}) {
    for (const auto& [peer, channel] : lane->channels()) links.push_back({channel.get(), std::nullopt, 0});
  }
  status_->silence_ns = 0;
  for (pollfd alarm{alarm_.fd(), POLLIN, 0}; poll(&alarm, 1, kWatchTickMs) <= 0;) {
    int64_t longest_ns = 0;
    for (Link& link : links) {
      std::optional<uint32_t> sign = link.channel->sign_of_life();
      link.silent_ns = sign && sign == link.sign ? link.silent_ns + kWatchTickMs * kMillisecondNs : 0;
      link.sign = sign;
      longest_ns = std::max(longest_ns, link.silent_ns);
      if (link.silent_ns < options_.silence_ns) continue;
      int peer = link.channel->peer();
      std::string silence = std::to_string(link.silent_ns / kMillisecondNs) + " ms";
      return abort({"cut", "nothing came over the link from rank " + std::to_string(peer) + " for " + silence, peer});
    }
    status_->silence_ns = longest_ns;
  }
}

}  // namespace meshcut
