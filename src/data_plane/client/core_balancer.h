#pragma once

#include <functional>
#include <vector>

#include "data_plane/client/stripe_set.h"

namespace keel::client {

// Chooses the helpers of one volume from its load, and moves its stripes to them. Only the thread
// of the volume's home core may use it. See journal/several-cores.md.
class CoreBalancer {
 public:
  // `set_paused` stops and resumes the issue of pieces. Without a CoreGroup, it does nothing.
  CoreBalancer(EngineContext& context, StripeSet& stripes, std::function<void(bool)> set_paused)
      : context_(context), stripes_(stripes), set_paused_(std::move(set_paused)) {}
  ~CoreBalancer() { stop(); }

  // Adds the estimated cost of slices that the volume has issued, wherever they run.
  void record_cost(Duration cost);
  // See AttachedVolume::set_booked_helpers.
  void set_booked_helpers(std::span<const std::uint32_t> core_indexes);
  // Releases all claims, and moves no further stripe.
  void stop();

 private:
  void start_interval();
  void finish_interval();
  void set_large(bool is_large);
  // `demand` is the volume's estimated cost in the last interval, in cores.
  std::size_t choose_helper_count(double demand);
  void release_contended_helpers();
  // Gives the home as many stripes as it has time for beside the export and the pipeline.
  void balance_home();
  // Claims or releases helpers. It keeps the booked ones, and takes only idle cores.
  void set_helper_count(std::size_t helper_count);
  // Returns the core of each stripe.
  std::vector<std::uint32_t> assign_stripes() const;
  // Returns the stripes that are not on their core of assign_stripes().
  std::vector<std::uint32_t> list_misplaced_stripes() const;
  // Returns whether a stripe is misplaced.
  bool place_stripes();
  void start_move();
  void continue_move();

  EngineContext& context_;
  StripeSet& stripes_;
  const std::function<void(bool)> set_paused_;
  std::vector<std::uint32_t> helpers_;  // The claimed cores. The booked ones are first.
  std::size_t booked_count_ = 0;
  std::uint32_t home_stripe_count_ = 0;  // While the volume has helpers.
  // The sums of the utilizations in the intervals since the last change of the placement.
  double home_utilization_sum_ = 0;
  double helper_utilization_sum_ = 0;
  unsigned sample_count_ = 0;
  bool is_large_ = false;  // See CoreGroup::add_large_volumes.
  bool is_stopped_ = false;
  Duration interval_cost_{};
  TimePoint interval_start_;
  TimePoint growth_time_;           // The earliest.
  TimePoint shrink_time_ = kNever;  // kNever unless the helpers have too little to do.
  TimePoint move_time_;             // The earliest.
  TimePoint pause_deadline_;        // Of the present move.
  Duration move_retry_delay_{};
  Timer interval_timer_{[this] { finish_interval(); }};
  Timer move_timer_{[this] { continue_move(); }};  // Scheduled while the issue is paused.
};

}  // namespace keel::client
