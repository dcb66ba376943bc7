#include "control_plane/controller/image_builder.h"

#include "common/logging/log.h"
#include "control_plane/controller/repeated_task.h"
#include "control_plane/controller/volume_copy.h"
#include "control_plane/security/secrets.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

constexpr Duration kRetryDelay = 1s;

// The other errors come from the control plane, or from the loss of a lease.
bool is_permanent(const Error& error) {
  using enum StatusCode;
  return std::ranges::count(std::array{kNotFound, kCorrupt, kNoSpace, kInternal},
                            error.get_code()) > 0;
}

}  // namespace

ImageBuilder::ImageBuilder(Database& database, std::string controller_name,
                           api::ControlClientOptions client_options)
    : database_(database),
      controller_name_(std::move(controller_name)),
      client_options_(std::move(client_options)),
      thread_(repeat_task, "the image builder", std::ref(signal_),
              [this] { return update_jobs(); }) {}

bool ImageBuilder::update_jobs() {
  // A job's writes precede is_finished, so the state below has those of every job that is erased.
  std::erase_if(jobs_, [](const auto& entry) { return entry.second.is_finished.load(); });
  std::vector<VolumeId> volume_ids;
  bool has_work = false;
  database_.read_cached_state([&](const ClusterState& state) {
    has_work = state.get_leader() && state.get_leader()->name == controller_name_ &&
               !state.is_restoring() && has_image_records(state);
    if (!has_work) return;
    for (const VolumeRecord* volume : list_unfilled_volumes(state))
      volume_ids.push_back(volume->volume_id);
  });
  for (auto& [volume_id, job] : jobs_)
    if (std::ranges::count(volume_ids, volume_id) == 0) job.thread.request_stop();
  for (const VolumeId volume_id : volume_ids) {
    if (jobs_.size() >= kConcurrentCopyCountMax || jobs_.contains(volume_id)) continue;
    Job& job = jobs_[volume_id];
    job.thread = std::jthread([this, volume_id, &job](const std::stop_token& stop) {
      run_job(stop, volume_id);
      job.is_finished = true;
    });
  }
  if (!has_work) return false;
  bool has_garbage = false;
  database_.read_recent_state(
      [&](const Context& context) { has_garbage = !collector_.plan_collection(context).empty(); });
  return has_garbage &&
         database_.try_commit_plan(std::bind_front(&CacheCollector::plan_collection, &collector_));
}

void ImageBuilder::run_job(const std::stop_token& stop, VolumeId volume_id) {
  try {
    try {
      fill_volume(stop, volume_id);
    } catch (const Error& error) {
      if (!is_permanent(error)) throw;
      logging::log_warning("the copy of a snapshot has failed",
                           {{"volume_id", volume_id}, {"error", error.what()}});
      database_.execute_request(
          [&](const Context& context) {
            return plan_copy_failure(context.state, volume_id, error.what());
          },
          {});
    }
  } catch (const Error& error) {
    if (stop.stop_requested()) return;
    logging::log_info("the copy of a snapshot was interrupted",
                      {{"volume_id", volume_id}, {"error", error.what()}});
    WakeSignal{}.wait_for(stop, kRetryDelay);
  }
}

void ImageBuilder::fill_volume(const std::stop_token& stop, VolumeId volume_id) {
  const std::string holder = "image-copy#" + security::generate_random_hex(8);
  const TimePoint start_time = BootClock::now();
  CopyLeases leases;
  database_.execute_request(
      [&](const Context& context) { return plan_copy_attachments(context, volume_id, holder); },
      [&](const Context& context) { leases = build_copy_leases(context, volume_id); });
  copy_volume(client_options_, leases.source, leases.destination, stop);
  const std::uint64_t time_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  database_.execute_request(
      [&](const Context& context) { return plan_copy_completion(context, volume_id, time_ms); },
      {});
  logging::log_info("a snapshot has been copied for its clones",
                    {{"volume_id", volume_id},
                     {"volume", leases.destination.volume_name},
                     {"duration_ms", (BootClock::now() - start_time) / 1ms}});
}

}  // namespace keel::controller
