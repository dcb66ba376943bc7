// Measures a controller with synthetic nodes, which exist only as heartbeats. Link it with
// keel_controller, and use an etcd of its own.
//
//   controller_scale fill ETCD_URL NODES SHARDS_PER_NODE VOLUMES  # before the controller
//   controller_scale run CONTROLLER_URL NODES SHARDS_PER_NODE TOKEN

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <random>
#include <thread>

#include "control/control_client.h"
#include "controller/etcd_client.h"
#include "controller/logic/nodes.h"
#include "controller/logic/volumes.h"
#include "controller/record_codec.h"

namespace {

using namespace keel;

constexpr unsigned kHeartbeatThreadCount = 48;
constexpr Duration kMeasurementTime = 15s;

class Samples {
 public:
  void measure_call(const auto& call) {
    const TimePoint start = BootClock::now();
    call();
    const std::lock_guard lock(mutex_);
    milliseconds_.push_back((BootClock::now() - start) / 1.0ms);
  }

  void print_summary(std::string_view name) {
    const std::lock_guard lock(mutex_);
    std::sort(milliseconds_.begin(), milliseconds_.end());
    const std::size_t count = milliseconds_.size();
    fmt::print("{:10} count {:7} p50 {:7.2f} ms p90 {:7.2f} ms max {:8.2f} ms\n", name, count,
               milliseconds_[count / 2], milliseconds_[count * 9 / 10], milliseconds_.back());
  }

 private:
  std::mutex mutex_;
  std::vector<double> milliseconds_;
};

control::Heartbeat make_heartbeat(unsigned node_index, unsigned shard_count) {
  control::Heartbeat heartbeat{.node_name = fmt::format("node-{}", node_index), .instance_id = 1};
  for (unsigned index = 0; index < shard_count; ++index) {
    heartbeat.stores.push_back({.store_id = StoreId{1 + node_index * shard_count + index},
                                .endpoint = parse_endpoint("127.0.0.1:1"),
                                .capacity_iops = 200'000,
                                .capacity_bytes = std::uint64_t{8} << 40});
  }
  return heartbeat;
}

void send_heartbeats(const std::stop_token& stop, control::ControlClient& client,
                     std::span<control::Heartbeat> nodes, Samples& samples) {
  for (auto next = std::chrono::steady_clock::now(); !stop.stop_requested();) {
    for (control::Heartbeat& node : nodes) {
      ++node.heartbeat_number;
      control::HeartbeatReply reply;
      samples.measure_call([&] { reply = client.send_heartbeat(node); });
      for (std::size_t index = 0; index < node.stores.size(); ++index)
        if (const auto& members = reply.stores[index].members)
          node.stores[index].reconciled_revision = members->revision;
      std::this_thread::sleep_until(next += 1'000'000us / nodes.size());
    }
  }
}

// Plans the records in memory and writes them to etcd in bulk.
void fill_database(const std::string& url, unsigned node_count, unsigned shard_count,
                   unsigned volume_count) {
  using namespace controller;
  EtcdClient etcd({url});
  ClusterState state;
  const Policy policy;
  const wire::ClusterSecret secret{};
  const Context context{state, policy, secret, TimePoint{}, std::mt19937_64{}};
  std::vector<EtcdWrite> writes;
  const auto commit_transaction = [&](const Transaction& transaction) {
    state.apply_writes(get_successor(state.get_revision()), transaction, context.now);
    writes.push_back({"/keel/" + transaction[0].key, encode_record(transaction[0].record)});
    if (writes.size() == 100) etcd.commit_writes(std::exchange(writes, {}));
  };
  for (unsigned index = 0; index < node_count; ++index)
    commit_transaction(plan_heartbeat(context, make_heartbeat(index, shard_count)));
  Samples plans;
  for (unsigned index = 0; index < volume_count; ++index) {
    const control::CreateVolumeRequest request{
        .name = std::to_string(index), .size_bytes = 1 << 30, .stripe_count = 4, .request_id = "1"};
    Transaction transaction;
    plans.measure_call([&] { transaction = plan_create(context, request); });
    commit_transaction(transaction);
  }
  if (!writes.empty()) etcd.commit_writes(writes);
  plans.print_summary("plan");
}

void measure_requests(control::ControlClient& client, unsigned node_count, unsigned shard_count) {
  std::vector<std::vector<control::Heartbeat>> groups(std::min(node_count, kHeartbeatThreadCount));
  for (unsigned index = 0; index < node_count; ++index)
    groups[index % groups.size()].push_back(make_heartbeat(index, shard_count));

  Samples heartbeats, creates, attaches, detaches, deletes, statuses;
  std::vector<std::jthread> threads;
  for (auto& group : groups)
    threads.emplace_back(send_heartbeats, std::ref(client), std::span{group}, std::ref(heartbeats));
  std::this_thread::sleep_for(3s);

  const auto create_volume = [&](const std::string& name) {
    client.create_volume({.name = name, .size_bytes = 1 << 30, .stripe_count = 4});
  };
  for (const TimePoint end = BootClock::now() + kMeasurementTime; BootClock::now() < end;) {
    wire::Lease lease;
    creates.measure_call([&] { create_volume("sample"); });
    attaches.measure_call([&] { lease = client.attach_volume({"sample", "host"}); });
    detaches.measure_call([&] { client.detach_volume({lease.volume_id, lease.lease_epoch}); });
    deletes.measure_call([&] { client.delete_volume("sample"); });
    statuses.measure_call([&] { client.get_cluster_status(); });
  }
  creates.print_summary("create");
  attaches.print_summary("attach");
  detaches.print_summary("detach");
  deletes.print_summary("delete");
  statuses.print_summary("status");
  heartbeats.print_summary("heartbeat");
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 6) return 2;
  const unsigned node_count = std::stoul(arguments[3]);
  const unsigned shard_count = std::stoul(arguments[4]);
  if (std::string_view{arguments[1]} == "fill") {
    fill_database(arguments[2], node_count, shard_count, std::stoul(arguments[5]));
  } else {
    control::ControlClient client({{arguments[2]}, arguments[5], 10s, 60s});
    measure_requests(client, node_count, shard_count);
  }
}
