// Prints the figures of journal/scheduler.md. From the repository's root:
//   g++ -O2 -std=c++20 -Isrc -Itests -Iinclude journal/experiments/scheduler/model_figures.cc
//       tests/unit/qos/cluster_model.cc src/qos/*.cc src/base/assert.cc -lfmt

#include <fmt/format.h>

#include "unit/qos/cluster_model.h"

using namespace keel;
using namespace keel::qos;

namespace {

constexpr Settings kStandard{250, 3000, 125 * kMebibyte, 1};
constexpr Settings kPremium{8000, 64'000, 1000 * kMebibyte, 16};
constexpr Settings kUncapped{8000, 0, 0, 16};

struct Aggressors {
  const char* name;
  std::size_t count;
  Workload workload;
  bool is_bursty = false;
  bool is_on_one_shard = false;
};

void print_isolation(const Aggressors& scenario) {
  Duration p99{};
  Duration p999{};
  double total_iops = 0;
  for (unsigned seed = 1; seed <= 3; ++seed) {
    ClusterModel cluster(4, seed);
    std::vector<VolumeModel*> victims;
    for (std::size_t index = 0; index < 9; ++index) {
      const Settings settings = index < 8 ? kStandard : kPremium;
      victims.push_back(&cluster.add_volume({.settings = settings,
                                             .stripe_shares = {12, 6, 4, 3},
                                             .first_shard = index,
                                             .offered_iops = 0.8 * settings.reservation_iops}));
    }
    std::vector<VolumeModel*> aggressors;
    for (Workload workload = scenario.workload; aggressors.size() < scenario.count;) {
      aggressors.push_back(&cluster.add_volume(workload));
      workload.first_shard += scenario.is_on_one_shard ? 0 : 1;
    }
    for (int period = 0; period < 25; ++period) {
      for (VolumeModel* aggressor : aggressors) aggressor->set_depth(256);
      cluster.run_for(50ms);
      for (VolumeModel* aggressor : aggressors) aggressor->set_depth(scenario.is_bursty ? 0 : 256);
      cluster.run_for(150ms);
    }
    for (const VolumeModel* victim : victims) {
      p99 = std::max(p99, victim->get_latency_quantile(0.99));
      p999 = std::max(p999, victim->get_latency_quantile(0.999));
    }
    total_iops = cluster.get_total_iops();
  }
  fmt::print("{}: p99 {} us, p99.9 {} us, {:.0f} IOPS\n", scenario.name, p99 / 1us, p999 / 1us,
             total_iops);
}

void print_skew(std::uint64_t reservation_iops, double read_share) {
  ClusterModel cluster(4);
  for (std::size_t index = 0; index < 8; ++index) {
    cluster.add_volume({.settings = {.weight = kWeightMax}, .first_shard = index, .depth = 256});
  }
  VolumeModel& volume = cluster.add_volume({.settings = {.reservation_iops = reservation_iops},
                                            .depth = 256,
                                            .read_share = read_share,
                                            .is_read_balanced = false});
  cluster.run_for(1s);
  volume.set_stripe_shares({27, 1, 1, 1});
  cluster.run_for(2500ms);
  const double count = volume.get_completions().get_window_min(kImmediately, cluster.get_time());
  fmt::print("skew, reservation {}, read share {}: worst window {:.3f}\n", reservation_iops,
             read_share, count / reservation_iops);
}

void print_unpaced(std::uint64_t limit_iops, double read_share) {
  ClusterModel cluster(8);
  const VolumeModel& volume = cluster.add_volume({.settings = {limit_iops / 12, limit_iops},
                                                  .stripe_shares = std::vector<double>(8, 1),
                                                  .depth = 256,
                                                  .read_share = read_share,
                                                  .is_paced = false});
  cluster.run_for(5s);
  const Timeline& completions = volume.get_completions();
  fmt::print("unpaced, cap {}, read share {}: sustained {:.3f}, worst window {:.3f}\n", limit_iops,
             read_share,
             completions.count_between(kImmediately + 3s, cluster.get_time()) / 2.0 / limit_iops,
             completions.get_window_max() / static_cast<double>(limit_iops));
}

}  // namespace

int main() {
  print_isolation({"alone", 0});
  print_isolation({"deep queues", 24, {.settings = kUncapped}});
  print_isolation({"bulk writers", 8, {.settings = kUncapped, .read_share = 0, .block_count = 16}});
  print_isolation({"bursts", 24, {.settings = kUncapped}, true});
  print_isolation({.name = "overloaded shard",
                   .count = 8,
                   .workload = {.settings = {40'000, 0, 0, 16},
                                .stripe_shares = {1, 0, 0, 0, 0, 0, 0, 0},
                                .read_share = 1,
                                .is_read_balanced = false},
                   .is_on_one_shard = true});
  for (const double read_share : {1.0, 0.3}) {
    for (const std::uint64_t iops : {250, 8000, 40'000}) print_skew(iops, read_share);
    for (const std::uint64_t iops : {100, 3000, 64'000}) print_unpaced(iops, read_share);
  }
}
