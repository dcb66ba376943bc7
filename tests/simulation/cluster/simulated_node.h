#pragma once

#include <map>
#include <memory>
#include <vector>

#include "simulation/cluster/node_process.h"

namespace keel::simulation {

enum class CrashKind : std::uint8_t {
  kKill,       // The kernel closes the process's sockets.
  kPowerLoss,  // The host is silent until it starts again.
};

// A storage host: a disk, and a process that may be down. Call it only between steps of the loop.
class SimulatedNode final : private NodeProcess::Observer {
 public:
  SimulatedNode(Context& context, ControlPlane& control_plane, HostId host, NodeOptions options,
                DiskImage image);

  HostId get_host() const { return host_; }
  const NodeOptions& get_options() const { return options_; }
  DiskImage& get_image() { return image_; }
  // What the disk held each time before it was replaced or formatted.
  const std::vector<DiskImage>& get_lost_images() const { return lost_images_; }
  // Returns what a power loss could leave on the disk now.
  DiskImage draw_crash_image(Random& random) const;
  // Returns null unless the shard serves.
  store::Store* find_serving_store() const;

  bool is_running() const { return process_ != nullptr; }
  bool has_restarted() const { return start_count_ > 1; }
  bool is_member_confirmed(MemberId member_id) const {
    return process_ && process_->is_member_confirmed(member_id);
  }
  // Does nothing if the node is running.
  void start();
  // Does nothing if it is not. Both kinds tear the incomplete device writes.
  void crash(CrashKind kind);
  // Starts a second process on another port, with a copy of the disk. It is a violation if both
  // start to serve the store. The node must not be running.
  void start_with_copy();
  // Ends that process, as a crash does too, and discards its disk. The node then has to find out
  // that it lacks the copy's writes.
  void discard_copy();
  void forget_served_stores() { is_served_by_copy_.clear(); }
  // Returns the disk of that process, or null.
  const DiskImage* find_copied_image() const { return copy_ ? &copy_->image : nullptr; }
  // The next start listens on another port.
  void change_port() { ++port_; }

  // Both require that the node is not running.
  void replace_disk(DiskImage image);
  void wipe_disk();
  // Unreadable blocks outlive a format, so they can cost the node its next store too.
  bool can_repeat_loss() const {
    return has_repeated_loss_ || copy_ != nullptr || image_.has_unreadable_blocks();
  }
  // Without bit rot or a replaced disk, it is a violation if the node discards its store.
  void record_bit_rot() { has_bit_rot_ = true; }
  bool has_bit_rot() const { return has_bit_rot_; }

  // These last until the next call or crash.
  void set_unmounted(bool is_unmounted);
  void set_paused(bool is_paused);
  void pause_with_clock() { process_->get_process().pause_with_clock(); }
  void set_device_hung(bool is_hung);
  void set_device_options(const DeviceOptions& options);

 private:
  struct Copy final : NodeProcess::Observer {
    explicit Copy(SimulatedNode& original);

    void on_format() override;
    void on_serving(StoreId store_id) override { node.record_service(store_id, /*is_copy=*/true); }
    void on_store_failure() override { on_format(); }

    SimulatedNode& node;
    DiskImage image;
    NodeProcess process;
  };

  void record_service(StoreId store_id, bool is_copy);
  void on_format() override;
  void on_serving(StoreId store_id) override { record_service(store_id, /*is_copy=*/false); }
  void on_store_failure() override;

  Context& context_;
  ControlPlane& control_plane_;
  const HostId host_;
  const NodeOptions options_;
  std::uint16_t port_ = 7500;
  DiskImage image_;
  std::vector<DiskImage> lost_images_;
  bool has_bit_rot_ = false;
  bool has_repeated_loss_ = false;
  std::uint64_t start_count_ = 0;
  std::unique_ptr<NodeProcess> process_;
  std::unique_ptr<Copy> copy_;
  std::map<StoreId, bool> is_served_by_copy_;  // Since the last copy was made.
};

}  // namespace keel::simulation
