// Measures the store alone, fully fragmented and in steady state, and prints each figure beside its
// target. See docs/design/store.md.

#include <fmt/core.h>
#include <malloc.h>

#include <CLI/CLI.hpp>

#include "data_plane/store/cost_model.h"
#include "store_runner.h"

namespace keel::bench {
namespace {

struct Arguments {
  std::uint64_t data_gib = 1024;
  std::uint64_t member_count = 64;
  double fullness = 0.6;
  std::uint64_t cache_mib = 0;
  std::string profile = "nvme";
  double warm_up_writes_per_leaf = 10;
  std::uint64_t request_count = 500'000;
  std::vector<std::string> parts{"reads",  "writes",    "restart", "sequential",
                                 "booked", "snapshots", "list"};
};

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

double divide(std::uint64_t dividend, std::uint64_t divisor) {
  return static_cast<double>(dividend) / static_cast<double>(divisor);
}

double get_rate(const Measurement& result) {
  return static_cast<double>(result.request_count) / to_seconds(result.elapsed_time);
}

double get_cpu_microseconds(const Measurement& result) {
  return divide(result.cpu_time.count(), 1000 * result.request_count);
}

double get_blocks_per_write(const Measurement& result) {
  return divide(result.counters.written_block_count, result.request_count);
}

void print_figure(std::string_view name, double value, std::string_view target = "") {
  fmt::print("{:<58}{:>12.{}f}  {}\n", name, value, value < 1000 ? 2 : 0, target);
  std::fflush(stdout);
}

class Benchmark {
 public:
  explicit Benchmark(const Arguments& arguments)
      : arguments_(arguments),
        leaf_count_(arguments.data_gib * 1024),
        device_block_count_(static_cast<std::uint64_t>(
            static_cast<double>(leaf_count_ * store::kLeafEntryCount) / arguments.fullness)),
        runner_(arguments.member_count, leaf_count_ / arguments.member_count, device_block_count_,
                make_options(arguments), make_profile(arguments)) {}

  void run_parts() {
    fmt::print("{:<58}{:>12}  {}\n", fmt::format("With {} GiB of data", arguments_.data_gib),
               "Measured", "Target");
    print_estimates();
    write_batches(static_cast<std::uint64_t>(arguments_.warm_up_writes_per_leaf *
                                             static_cast<double>(leaf_count_)));
    for (const std::string& part : arguments_.parts) {
      if (part == "reads") measure_reads();
      if (part == "writes") measure_writes();
      if (part == "restart") measure_restart("");
      if (part == "list") measure_listing();
      if (part == "sequential") measure_sequential_writes();
      if (part == "booked") measure_booked_load();
      if (part == "snapshots") measure_snapshots();
      if (part == "deletion") measure_deletion();
    }
  }

 private:
  static store::StoreOptions make_options(const Arguments& arguments) {
    store::StoreOptions options;
    if (arguments.cache_mib > 0) options.map_cache_bytes = arguments.cache_mib << 20;
    if (arguments.cache_mib == 0) options.map_cache_bytes_max = UINT64_MAX;
    return options;
  }

  static media::DeviceProfile make_profile(const Arguments& arguments) {
    media::DeviceProfile profile = media::kNvmeProfile;
    if (arguments.profile == "flash") profile.flash.emplace();
    return profile;
  }

  void print_estimates() const {
    const std::uint64_t default_bytes =
        std::max(store::StoreOptions{}.map_cache_bytes, leaf_count_ * store::kCacheBytesPerLeaf);
    const store::MapCosts costs = store::estimate_map_costs(
        leaf_count_ * store::kLeafEntryCount, device_block_count_,
        arguments_.cache_mib > 0 ? arguments_.cache_mib << 20 : default_bytes);
    print_figure("Estimate: device reads for a uniform read", 1 + costs.reads_per_read);
    print_figure("Estimate: device blocks for a lone write", 2 + costs.writes_per_write);
    print_figure("Estimate: device reads for a write", costs.reads_per_write);
  }

  Measurement write_batches(std::uint64_t request_count) {
    return runner_.run_load({.is_write = true,
                             .batch_size = 32,
                             .depth = 128,
                             .request_count = request_count,
                             .ends_with_checkpoint = true});
  }

  Measurement write_alone() {
    Load load{.is_write = true, .request_count = 100'000, .ends_with_checkpoint = true};
    runner_.run_load(load);
    load.request_count = arguments_.request_count;
    return runner_.run_load(load);
  }

  void measure_reads() {
    for (const Pattern pattern : {Pattern::kUniform, Pattern::kZipf}) {
      const bool is_uniform = pattern == Pattern::kUniform;
      runner_.run_load(
          {.pattern = pattern, .depth = 32, .request_count = (is_uniform ? 1 : 4) * leaf_count_});
      const std::uint64_t miss_count = runner_.get_store().get_map_miss_count();
      const Measurement result = runner_.run_load(
          {.pattern = pattern, .depth = 32, .request_count = arguments_.request_count});
      print_figure(
          fmt::format("Device reads for a read, {}", is_uniform ? "uniform" : "Zipf 0.99"),
          1 + divide(runner_.get_store().get_map_miss_count() - miss_count, result.request_count),
          is_uniform ? "1.75" : "1.45");
      print_figure("  With those of the merges of earlier writes",
                   divide(result.counters.read_request_count, result.request_count));
      if (is_uniform) print_figure("CPU time of a read, us", get_cpu_microseconds(result), "1.5");
    }
  }

  void measure_writes() {
    write_batches(100'000);
    const Measurement batched = write_batches(2 * arguments_.request_count);
    print_figure("Device blocks for a write, in batches of 32", get_blocks_per_write(batched),
                 "1.3");
    print_figure("Batched writes a second", get_rate(batched), "235000");
    print_figure("CPU time of a batched write, us", get_cpu_microseconds(batched));
    const Measurement lone = write_alone();
    print_figure("Device blocks for a lone write", get_blocks_per_write(lone), "2.25");
    print_figure("Device reads for a lone write",
                 divide(lone.counters.read_request_count, lone.request_count));
    print_figure("CPU time of a lone write, us", get_cpu_microseconds(lone), "5");
  }

  void measure_restart(std::string_view suffix) {
    runner_.run_load({.is_write = true, .batch_size = 32, .depth = 128, .request_count = 30'000});
    // With the blocks that only snapshots have.
    std::uint64_t block_count = 0;
    for (std::uint64_t index = 0; index < arguments_.member_count; ++index)
      block_count += runner_.get_member(index).get_allocated_block_count();
    const std::uint64_t data_mib =
        suffix.empty() ? leaf_count_ : block_count / store::kLeafEntryCount;
    print_figure(fmt::format("Memory, MiB for each TiB{}", suffix),
                 divide(runner_.crash(), data_mib), "1024");
    const Measurement result = runner_.measure([&] {
      runner_.open();
      return 1;
    });
    print_figure(fmt::format("Serving again after a crash, s{}", suffix),
                 to_seconds(result.elapsed_time), "5");
  }

  void measure_listing() {
    const Sequence after_sequence = runner_.get_last_sequence(0);
    write_batches(arguments_.request_count);
    print_figure("Scattered changes listed a second: recent ones",
                 get_rate(list_changes(after_sequence)), "200000");
    runner_.get_store().reclaim_space();
    runner_.run_until_idle();
    const Measurement merged = list_changes(after_sequence);
    print_figure("  Once all are merged into their leaves", get_rate(merged), "200000");
    print_figure("  Device reads for such a change",
                 divide(merged.counters.read_request_count, merged.request_count));
    print_figure("  CPU time of such a change, us", get_cpu_microseconds(merged));
  }

  Measurement list_changes(Sequence after_sequence) {
    struct Listing : store::ListOperation {
      void on_completion() override { is_complete = true; }
      bool is_complete = false;
    } listing;
    listing.after_sequence = after_sequence;
    listing.end_block = kStripeBlockCountMax;
    return runner_.measure([&] {
      std::uint64_t extent_count = 0;
      for (; listing.first_block < listing.end_block; listing.first_block = listing.next_block) {
        runner_.get_member(0).list(listing);
        while (!std::exchange(listing.is_complete, false)) runner_.run_step();
        extent_count += listing.extents.size();
      }
      return extent_count;
    });
  }

  void measure_sequential_writes() {
    Load load{.is_write = true,
              .pattern = Pattern::kSequential,
              .block_count = kChunkBlockCount,
              .batch_size = 2,
              .depth = 16,
              .request_count = arguments_.request_count / 8,
              .ends_with_checkpoint = true};
    runner_.run_load(load);
    const Measurement result = runner_.run_load(load);
    print_figure("Device requests for a MiB of sequential writes",
                 divide(16 * result.counters.write_request_count, result.request_count), "32");
  }

  // The rates of one of four fully booked flash shards at 30% reads, while another is down.
  void print_booked_p99(std::string_view name, double witness_share, Duration duration) {
    std::vector<Duration> latencies = runner_.run_mixed_load({1600, 7500, witness_share, duration});
    const auto p99 = latencies.end() - std::ssize(latencies) / 100;
    std::ranges::nth_element(latencies, p99);
    print_figure(name, 1e6 * to_seconds(*p99), "1000");
  }

  void measure_booked_load() {
    runner_.run_mixed_load({1600, 7500, 0, 10s});
    print_booked_p99("p99 of reads beside 7,500 lone writes a second, us", 0, 30s);
    print_booked_p99("  If a quarter of those go to witnesses", 0.25, 30s);
  }

  void create_snapshots() {
    ++snapshot_count_;
    for (std::uint64_t index = 0; index < arguments_.member_count; ++index) {
      runner_.get_member(index).advance_to_snapshot(
          make_snapshot_marker(SnapshotId{snapshot_count_}, runner_.take_sequence(index)));
    }
  }

  void delete_snapshots() {
    for (std::uint64_t index = 0; index < arguments_.member_count; ++index)
      runner_.get_member(index).set_retention({.last_snapshot_id = SnapshotId{snapshot_count_}});
  }

  // The first round has the backlogs of the aged store, and leaves none for the others.
  void measure_deletion() {
    for (const std::string_view state : {"full backlogs", "only these updates", "no backlogs"}) {
      create_snapshots();
      runner_.run_load({.is_write = true,
                        .batch_size = 32,
                        .depth = 128,
                        .request_count = arguments_.request_count});
      if (state == "no backlogs") runner_.run_until_idle();
      const std::uint64_t free_count = runner_.get_store().get_usage().free_block_count;
      const Measurement result = runner_.measure([&] {
        delete_snapshots();
        runner_.run_until_idle();
        return runner_.get_store().get_usage().free_block_count - free_count;
      });
      print_figure(fmt::format("Blocks freed by deleting all snapshots, {}", state),
                   static_cast<double>(result.request_count));
      print_figure("  Device reads", static_cast<double>(result.counters.read_request_count));
      print_figure("  Device blocks written",
                   static_cast<double>(result.counters.written_block_count));
      print_figure("  Busy, s", to_seconds(result.elapsed_time));
      print_figure("  With the pauses between checkpoints, s",
                   to_seconds(result.elapsed_time + result.timer_time));
      print_figure("  CPU time, s", to_seconds(result.cpu_time));
    }
  }

  void measure_snapshots() {
    create_snapshots();
    const Measurement first = write_batches(100'000);
    print_figure("The first 100,000 writes after the snapshots, s", to_seconds(first.elapsed_time));
    print_figure("Device blocks for a lone write, just after the snapshots",
                 get_blocks_per_write(write_alone()), "2.4");
    // By then the snapshots have all their updates, and most merged leaves are copied from them.
    write_batches(4 * leaf_count_);
    const Measurement lone = write_alone();
    print_figure("  After 4 writes for each MiB", get_blocks_per_write(lone), "2.4");
    print_figure("  Its CPU time, us", get_cpu_microseconds(lone));
    measure_restart(", with snapshots");
    print_booked_p99("p99 of reads beside lone writes, with snapshots, us", 0, 10s);
    delete_snapshots();
    print_booked_p99("  While all snapshots are deleted", 0, 10s);
    const Measurement result = runner_.measure([&] {
      const std::uint64_t free_count = runner_.get_store().get_usage().free_block_count;
      runner_.run_until_idle();
      return runner_.get_store().get_usage().free_block_count - free_count;
    });
    print_figure("The rest of that, and merging all updates, busy s",
                 to_seconds(result.elapsed_time));
    print_figure("  Blocks that this frees a second", get_rate(result));
  }

  Arguments arguments_;
  std::uint64_t leaf_count_;
  std::uint64_t device_block_count_;
  StoreRunner runner_;
  std::uint32_t snapshot_count_ = 0;
};

int run_benchmark(int argument_count, char** argument_values) {
  Arguments arguments;
  CLI::App application("Measures the store alone on an aged device with a device profile");
  application.option_defaults()->always_capture_default();
  application.add_option("--data-gib", arguments.data_gib)->check(CLI::Range(1, 15'000));
  application.add_option("--members", arguments.member_count)->check(CLI::Range(1, 1024));
  application.add_option("--fullness", arguments.fullness, "The data's share of the device")
      ->check(CLI::Range(0.01, 0.95));
  application.add_option("--cache-mib", arguments.cache_mib, "The map cache; 0 is the default");
  application.add_option("--profile", arguments.profile)->check(CLI::IsMember({"nvme", "flash"}));
  application.add_option("--warm-up", arguments.warm_up_writes_per_leaf,
                         "Uniform writes for each MiB of data that precede all measurements");
  application.add_option("--requests", arguments.request_count, "Of one measurement");
  std::vector<std::string> part_names = arguments.parts;
  part_names.emplace_back("deletion");  // It needs the backlogs that "list" merges.
  application.add_option("--parts", arguments.parts)->check(CLI::IsMember(part_names));
  CLI11_PARSE(application, argument_count, argument_values);
  // Freed memory stays in the process, so the restart does not include page faults.
  mallopt(M_TRIM_THRESHOLD, -1);
  mallopt(M_MMAP_MAX, 0);
  Benchmark{arguments}.run_parts();
  return 0;
}

}  // namespace
}  // namespace keel::bench

int main(int argument_count, char** argument_values) {
  try {
    return keel::bench::run_benchmark(argument_count, argument_values);
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
    std::fputc('\n', stderr);
    return 1;
  }
}
