#include "simulation/cluster/simulated_node.h"

#include <utility>

#include "common/base/assert.h"

namespace keel::simulation {

constexpr std::uint16_t kCopyPort = 7000;

SimulatedNode::SimulatedNode(Context& context, ControlPlane& control_plane, HostId host,
                             NodeOptions options, DiskImage image)
    : context_(context),
      control_plane_(control_plane),
      host_(host),
      options_(std::move(options)),
      image_(std::move(image)) {}

DiskImage SimulatedNode::draw_crash_image(Random& random) const {
  return process_ ? process_->get_device().draw_crash_image(random) : image_;
}

store::Store* SimulatedNode::find_serving_store() const {
  return process_ ? process_->find_serving_store() : nullptr;
}

void SimulatedNode::start() {
  if (process_) return;
  context_.trace("{}: start", options_.name);
  context_.network.power_on(host_);
  ++start_count_;
  NodeProcess::Observer& observer = *this;
  process_ = std::make_unique<NodeProcess>(context_, control_plane_, host_, port_, image_, options_,
                                           observer);
}

void SimulatedNode::crash(CrashKind kind) {
  if (!process_) return;
  context_.trace("{}: {}", options_.name, kind == CrashKind::kKill ? "killed" : "power loss");
  if (process_->get_device().get_outstanding_write_count() > 0) {
    context_.record_probe(Probe::kTornWrites, host_);
  }
  if (kind == CrashKind::kPowerLoss) context_.network.power_off(host_);
  process_.reset();
  discard_copy();
}

SimulatedNode::Copy::Copy(SimulatedNode& original)
    : node(original),
      image(node.image_),
      process(node.context_, node.control_plane_, node.host_, kCopyPort, image, node.options_,
              *this) {}

// A copy that is refused ends before it writes anything.
void SimulatedNode::Copy::on_format() { process.get_process().set_paused(true); }

void SimulatedNode::start_with_copy() {
  KEEL_ASSERT(!is_running());
  start();
  context_.trace("{}: a copy starts too", options_.name);
  forget_served_stores();
  copy_ = std::make_unique<Copy>(*this);
}

void SimulatedNode::discard_copy() {
  if (!copy_) return;
  context_.trace("{}: the copy is discarded", options_.name);
  lost_images_.push_back(copy_->image);
  copy_.reset();
}

void SimulatedNode::record_service(StoreId store_id, bool is_copy) {
  if (is_served_by_copy_.try_emplace(store_id, is_copy).first->second != is_copy)
    context_.report_violation(
        fmt::format("forked store: {} and its copy have both served", options_.name));
}

void SimulatedNode::replace_disk(DiskImage image) {
  KEEL_ASSERT(!is_running());
  lost_images_.push_back(std::exchange(image_, std::move(image)));
}

void SimulatedNode::wipe_disk() {
  context_.trace("{}: disk wiped", options_.name);
  DiskImage image = image_;
  image.wipe();
  replace_disk(std::move(image));
}

void SimulatedNode::on_format() {
  if (!has_bit_rot_ && lost_images_.empty() && !copy_) {
    context_.report_violation(fmt::format("store lost: {} had no disk fault", options_.name));
  }
  lost_images_.push_back(image_);
}

// The daemon exits and is restarted. If its device has unreadable blocks, an operator replaces it.
void SimulatedNode::on_store_failure() {
  context_.loop.schedule({}, [this, start_number = start_count_] {
    if (!is_running() || start_count_ != start_number) return;
    crash(CrashKind::kKill);
    if (image_.has_unreadable_blocks()) {
      has_repeated_loss_ |= !lost_images_.empty();
      wipe_disk();
    }
    start();
  });
}

void SimulatedNode::set_unmounted(bool is_unmounted) {
  if (process_) process_->set_unmounted(is_unmounted);
}

void SimulatedNode::set_paused(bool is_paused) {
  if (process_) process_->get_process().set_paused(is_paused);
}

void SimulatedNode::set_device_hung(bool is_hung) {
  if (process_) process_->get_device().set_hung(is_hung);
}

void SimulatedNode::set_device_options(const DeviceOptions& options) {
  if (process_) process_->get_device().set_options(options);
}

}  // namespace keel::simulation
