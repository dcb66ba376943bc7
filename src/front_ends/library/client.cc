#include "keel/client.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/ip/host_name.hpp>
#include <future>
#include <mutex>
#include <utility>

#include "common/base/assert.h"
#include "common/config/client_config.h"
#include "common/logging/log.h"
#include "common/reactor/reactor.h"
#include "control_plane/api/control_client.h"
#include "control_plane/leases/lease_manager.h"
#include "front_ends/library/client_identity.h"
#include "front_ends/library/helper_cores.h"
#include "front_ends/library/pause_tracker.h"

namespace keel {
namespace {

using client::VolumeState;

// Concurrent attaches share etcd's commits.
constexpr std::size_t kAttachThreadCountMax = 8;
constexpr std::uint32_t kRequestCountMax = 1 << 20;
// Keeps the sum of a time and a caller's timeout from overflowing.
constexpr std::chrono::hours kTimeoutMax{24 * 365};
// How often a control operation checks a condition whose change does not wake the reactor.
constexpr Duration kConditionCheckInterval = 1ms;

// OpenSSL's exit handler would run before the destructors of a program's global objects, and while
// the library's threads still call the controllers. Only OpenSSL's first use can disable it.
[[gnu::constructor]] void disable_openssl_cleanup() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

template <typename Timeout>
Duration clamp_timeout(Timeout timeout) {
  return std::clamp<Timeout>(timeout, Timeout::zero(), kTimeoutMax);
}

client::VolumeOptions to_volume_options(const AttachOptions& options) {
  if (options.request_count_max == 0 || options.request_count_max > kRequestCountMax) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("request_count_max={} is out of range; expected 1 to {}",
                            options.request_count_max, kRequestCountMax));
  }
  return {.request_count_max = options.request_count_max,
          .queue_deadline = clamp_timeout(options.queue_deadline),
          .bounds_latency = true};
}

// The token of a single compute host may have no host_name. Controllers derive one from its name
// once a second host is added, and existing holders must already name that host.
std::optional<std::string> find_host_name(const api::TokenInfo& token) {
  if (token.host_name || token.roles != std::vector{api::Role::kHost} ||
      !token.name.starts_with(api::kHostTokenPrefix) || token.name == api::kHostTokenPrefix)
    return token.host_name;
  return token.name.substr(api::kHostTokenPrefix.size());
}

// Controllers take the part after "@" for the host, which assignments name as its token does.
std::string format_holder(const api::TokenInfo& token) {
  const std::string system_name = boost::asio::ip::host_name();
  const std::optional<std::string> host_name = find_host_name(token);
  // The containers of one host may have the same process identifiers.
  std::string holder = fmt::format("pid-{}.{}@{}", getpid(), system_name, host_name.value_or(""));
  if (host_name && host_name != system_name && holder.size() <= api::kNameBytesMax) return holder;
  return fmt::format("pid-{}@{}", getpid(), host_name.value_or(system_name));
}

// The name under which a client holds its leases. Thread-safe.
class HolderName {
 public:
  // An empty `name` stands for one that is derived from the token.
  explicit HolderName(std::string name) : name_(std::move(name)) {}

  // Asks a controller until one call has succeeded. Throws Error.
  std::string resolve_name(api::ControlClient& control_client) {
    std::unique_lock lock(mutex_);
    if (!name_.empty()) return name_;
    lock.unlock();
    std::string name = format_holder(control_client.get_own_token());
    lock.lock();
    return name_ = std::move(name);
  }

 private:
  std::mutex mutex_;
  std::string name_;
};

// Acquires the leases of several volumes on threads of its own, and stops at the first error.
class LeaseAcquisition {
 public:
  LeaseAcquisition(api::ControlClient& control_client, HolderName& holder_name,
                   std::span<const std::string> names, bool is_forced)
      : leases_(names.size()) {
    const auto acquire_leases = [=, this, &control_client, &holder_name] {
      try {
        const std::string holder = holder_name.resolve_name(control_client);
        for (std::size_t index = next_index_++; index < names.size(); index = next_index_++) {
          leases_[index] = control_client.attach_volume(
              {.volume_name = names[index], .holder = holder, .is_forced = is_forced});
        }
      } catch (const Error&) {
        next_index_ = names.size();
        throw;
      }
    };
    while (workers_.size() < std::min(names.size(), kAttachThreadCountMax)) {
      workers_.push_back(std::async(std::launch::async, acquire_leases));
    }
  }

  bool is_finished() const {
    return std::ranges::all_of(workers_, [](const std::future<void>& worker) {
      return worker.wait_for(0s) == std::future_status::ready;
    });
  }

  // Both require is_finished().
  const std::optional<wire::Lease>& get_lease(std::size_t index) const { return leases_[index]; }
  void rethrow_error() {
    for (std::future<void>& worker : workers_) worker.get();
  }

 private:
  std::vector<std::optional<wire::Lease>> leases_;
  std::atomic<std::size_t> next_index_ = 0;
  std::vector<std::future<void>> workers_;
};

}  // namespace

struct Client::State {
  explicit State(const ClientIdentity& identity)
      : ping_timeout(identity.config.ping_timeout),
        helper_count(identity.helper_count),
        control_client(api::make_client_options(identity.config)),
        holder_name(identity.holder) {}
  ~State() { control_client.cancel_calls(); }

  Duration ping_timeout;
  std::uint32_t helper_count;
  api::ControlClient control_client;
  HolderName holder_name;
  leases::LeaseManager lease_manager{control_client};
};

struct IoContext::State {
  State(Client::State& client, const IoContextOptions& options)
      : client(client),
        reactor({.is_spinning = options.is_spinning}),
        helper_cores(client.helper_count, client.ping_timeout),
        engine(helper_cores.create_home_engine(reactor)) {}

  void check_outside_completion() const {
    if (!is_polling) return;
    throw Error(
        StatusCode::kInvalidArgument,
        "attach, detach, create_snapshot, poll and wait are not allowed inside a completion "
        "callback; call them after poll or wait has returned");
  }

  bool run_once(Duration max_wait) {
    is_polling = true;
    const bool has_work = reactor.run_once(max_wait);
    is_polling = false;
    return has_work;
  }

  // The start of the last run_once's work, which costs no reading of the clock.
  TimePoint get_poll_time() const { return engine->get_core_scheduler().get_time(); }

  // Polls until there is no work, for at most `catch_up_time`, and ends the program's call.
  void finish_call(Duration catch_up_time) {
    const TimePoint deadline = get_poll_time() + catch_up_time;
    while (get_poll_time() < deadline && run_once(Duration::zero())) {
    }
    pause_tracker.end_call(get_poll_time());
    engine->get_core_scheduler().record_pause(BootClock::now());
  }

  template <typename Condition>
  void poll_until(Condition is_true) {
    while (!is_true()) run_once(kConditionCheckInterval);
  }

  // Runs `call` on another thread, because it waits for this context's volumes.
  void poll_during_call(const std::function<void()>& call) {
    check_outside_completion();
    std::future<void> result = std::async(std::launch::async, call);
    poll_until([&] { return result.wait_for(0s) == std::future_status::ready; });
    result.get();
  }

  Client::State& client;
  reactor::Reactor reactor;
  library::HelperCores helper_cores;
  std::unique_ptr<client::Engine> engine;
  library::PauseTracker pause_tracker;
  bool is_polling = false;
  bool is_woken = false;  // A wake() has arrived, and no wait() has returned since.
};

struct Volume::State {
  State(IoContext::State& context, std::string name, const wire::Lease& lease,
        const client::VolumeOptions& options)
      : context(context),
        name(std::move(name)),
        volume_id(lease.volume_id),
        held_volume(context.client.lease_manager, context.reactor, *context.engine, lease,
                    options) {}

  ~State() {
    KEEL_ASSERT(!context.is_polling);
    start_detach(kDetachTimeout);
    if (const std::optional<Error> error = finish_detach()) {
      logging::log_warning("the detach failed", {{"error", error->what()}});
    }
  }

  // Throws unless the volume has become usable by `deadline`.
  void wait_until_attached(TimePoint deadline) {
    context.poll_until([&] {
      return held_volume.get_state() != VolumeState::kAttaching || BootClock::now() >= deadline;
    });
    if (held_volume.get_state() == VolumeState::kAttaching) {
      throw Error(StatusCode::kUnavailable,
                  fmt::format("cannot attach volume '{}': no majority of a stripe's members "
                              "answered before the timeout; check `keel cluster status`",
                              name));
    }
    if (held_volume.get_state() == VolumeState::kFenced) {
      throw Error(StatusCode::kConflict,
                  fmt::format("cannot attach volume '{}': its lease was taken meanwhile", name));
    }
  }

  void start_detach(std::chrono::milliseconds timeout) {
    if (std::exchange(is_detach_started, true)) return;
    held_volume.start_detach(clamp_timeout(timeout), [this](const std::optional<Error>& error) {
      is_detached = true;
      if (!error) return;
      detach_error.emplace(error->get_code(),
                           fmt::format("volume '{}' has stopped, but its lease may not be "
                                       "released; the next attach may need force: {}",
                                       name, error->what()));
    });
  }

  // Returns the error of the detach on the first call only.
  std::optional<Error> finish_detach() {
    context.poll_until([this] { return is_detached; });
    return std::exchange(detach_error, std::nullopt);
  }

  IoContext::State& context;
  std::string name;
  VolumeId volume_id;
  leases::HeldVolume held_volume;
  bool is_detach_started = false;
  bool is_detached = false;
  std::optional<Error> detach_error;
};

Client::Client(const std::filesystem::path& config_path)
    : Client(ClientIdentity{config_path.empty() ? config::load_client_config()
                                                : config::load_client_config(config_path)}) {}

Client::Client(const ClientIdentity& identity) : state_(std::make_unique<State>(identity)) {}

Client::~Client() = default;

Volume::Volume(std::unique_ptr<State> state) : state_(std::move(state)) {}
Volume::Volume(Volume&& other) noexcept = default;
Volume& Volume::operator=(Volume&& other) noexcept = default;
Volume::~Volume() = default;

Status Volume::submit(Request& request) { return state_->held_volume.submit(request); }

void Volume::detach(std::chrono::milliseconds timeout) {
  state_->context.check_outside_completion();
  state_->start_detach(timeout);
  if (const std::optional<Error> error = state_->finish_detach()) throw Error(*error);
}

void Volume::create_snapshot(const std::string& name) {
  IoContext::State& context = state_->context;
  context.poll_during_call([&] {
    context.client.control_client.create_snapshot(
        {.volume_name = state_->name, .name = name, .volume_id = state_->volume_id});
  });
}

const std::string& Volume::get_name() const { return state_->name; }

bool Volume::is_read_only() const { return state_->held_volume.is_read_only(); }

const std::vector<Snapshot>& Volume::get_base_snapshots() const {
  return state_->held_volume.get_base_snapshots();
}

std::uint64_t Volume::get_size_bytes() const { return state_->held_volume.get_size_bytes(); }

VolumeQos Volume::get_qos() const {
  const qos::Settings& settings = state_->held_volume.get_qos();
  return {.reservation_iops = settings.reservation_iops,
          .limit_iops = settings.limit_iops,
          .limit_bytes_per_second = settings.limit_bytes_per_second,
          .weight = settings.weight};
}

VolumeStatistics Volume::get_statistics() const { return state_->held_volume.get_statistics(); }

IoContext::IoContext(Client& client, const IoContextOptions& options)
    : state_(std::make_unique<State>(*client.state_, options)) {}

IoContext::~IoContext() = default;

Volume IoContext::attach(const std::string& name, const AttachOptions& options) {
  return std::move(attach_all({&name, 1}, options).front());
}

std::vector<Volume> IoContext::attach_all(std::span<const std::string> names,
                                          const AttachOptions& options) {
  state_->check_outside_completion();
  const client::VolumeOptions volume_options = to_volume_options(options);
  LeaseAcquisition acquisition(state_->client.control_client, state_->client.holder_name, names,
                               options.is_forced);
  state_->poll_until([&] { return acquisition.is_finished(); });

  std::vector<Volume> volumes;
  volumes.reserve(names.size());
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (const std::optional<wire::Lease>& lease = acquisition.get_lease(index)) {
      volumes.push_back(
          Volume(std::make_unique<Volume::State>(*state_, names[index], *lease, volume_options)));
    }
  }
  try {
    acquisition.rethrow_error();
    const TimePoint deadline = BootClock::now() + clamp_timeout(options.timeout);
    for (Volume& volume : volumes) volume.state_->wait_until_attached(deadline);
  } catch (const Error&) {
    for (Volume& volume : volumes) volume.state_->start_detach(0ms);  // Destructors finish them.
    throw;
  }
  return volumes;
}

void IoContext::detach_all(std::span<Volume> volumes, std::chrono::milliseconds timeout) {
  state_->check_outside_completion();
  for (Volume& volume : volumes) volume.state_->start_detach(timeout);
  std::optional<Error> first_error;
  for (Volume& volume : volumes) {
    std::optional<Error> error = volume.state_->finish_detach();
    if (!first_error) first_error = std::move(error);
  }
  if (first_error) throw Error(*first_error);
}

void IoContext::create_snapshot_group(const std::string& name,
                                      std::span<const std::string> volume_names) {
  state_->poll_during_call([&] {
    state_->client.control_client.create_snapshot_group(
        {name, {volume_names.begin(), volume_names.end()}});
  });
}

bool IoContext::poll() {
  state_->check_outside_completion();
  const bool has_work = state_->run_once(Duration::zero());
  const Duration catch_up_time = state_->pause_tracker.start_call(state_->get_poll_time());
  state_->finish_call(has_work ? catch_up_time : Duration::zero());
  return has_work;
}

bool IoContext::wait(std::chrono::nanoseconds timeout) {
  state_->check_outside_completion();
  Duration remaining = clamp_timeout(timeout);
  const TimePoint now = BootClock::now();
  const TimePoint deadline = now + remaining;
  const Duration catch_up_time = state_->pause_tracker.start_call(now);
  do {
    const bool has_work = state_->run_once(state_->is_woken ? Duration::zero() : remaining);
    // For the thread's other contexts, a sleep in this one is a pause.
    library::PauseTracker::detect_pause(state_->get_poll_time());
    state_->finish_call(has_work ? catch_up_time : Duration::zero());
    if (std::exchange(state_->is_woken, false) || has_work) return true;
    remaining = deadline - BootClock::now();
  } while (remaining > Duration::zero());
  return false;
}

void IoContext::wake() {
  state_->reactor.post([state = state_.get()] { state->is_woken = true; });
}

}  // namespace keel
