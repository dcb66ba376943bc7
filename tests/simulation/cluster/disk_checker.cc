#include "simulation/cluster/disk_checker.h"

#include <algorithm>
#include <tuple>

#include "data_plane/replication/member.h"

namespace keel::simulation {

constexpr std::uint32_t kBlockRegisterCount = RegisterLayout::kBlockRegisterCount;
constexpr ContentId kGarbage{UINT64_MAX};  // No write has it.

bool DiskChecker::may_omit_trim(const TrackedVolume& volume, std::uint32_t register_index,
                                const BlockCopy& version, const TrimBound& bound) const {
  const RegisterRange block = RegisterLayout::get_block_registers(register_index);
  // The trim of a part of a block becomes a whole one if the rest is zero.
  const bool has_trim = std::ranges::any_of(volume.trims, [&](const TrackedVolume::Trim& trim) {
    return trim.range.first < block.end && block.first < trim.range.end;
  });
  if (!has_trim || version.state != BlockState::kZero || version.is_in_tail) return false;
  const VolumeId volume_id = cluster_.get_record(volume).volume_id;
  const BlockAddress address = locate_block(volume, register_index);
  const std::span writes{cluster_.get_context().settled_writes};
  return std::ranges::none_of(
      writes.first(std::min(writes.size(), bound.settled_write_count)), [&](const auto& write) {
        const auto& [write_volume_id, stripe_index, extent] = write;
        return write_volume_id == volume_id && stripe_index == address.stripe_index &&
               address.stripe_block - extent.first_block < extent.block_count &&
               version.sequence < extent.sequence && extent.sequence < bound.sequence;
      });
}

void DiskChecker::check_copies(const TrackedVolume& volume,
                               const HistoryChecker::Operation& write) {
  // The disks are recovered on demand, so those of the first block's members come first.
  std::vector<std::pair<HostId, const DiskImage*>> disks;
  const std::uint32_t stripe_index = locate_block(volume, write.range.first).stripe_index;
  for (const controller::Member& member :
       cluster_.get_record(volume).stripes[stripe_index].members) {
    if (member.store_id == controller::kMissingStoreId) continue;
    disks.emplace_back(cluster_.get_store_node(member.store_id).get_host(), nullptr);
  }
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    const std::pair<HostId, const DiskImage*> disk{node.get_host(), nullptr};
    if (std::ranges::count(disks, disk) == 0) disks.push_back(disk);
  }
  // A disk may be lost while its reply is on the way, so its last contents still count.
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    for (const DiskImage& image : node.get_lost_images())
      disks.emplace_back(node.get_host(), &image);
    if (const DiskImage* image = node.find_copied_image())
      disks.emplace_back(node.get_host(), image);
  }
  std::vector<std::unique_ptr<RecoveredStore>> stores(disks.size());
  const controller::VolumeRecord& record = cluster_.get_record(volume);
  // A former holder may not know of a conversion to three copies. A restored record may precede a
  // conversion to two, and then knows neither of that nor of the holder.
  const bool is_recorded_holder = write.order.lease_epoch == record.lease.epoch &&
                                  record.lease.holder_kind != controller::HolderKind::kNone &&
                                  record.provenance == controller::Provenance::kVerified;
  const std::uint32_t copy_count =
      is_recorded_holder
          ? record.get_copy_count()
          : std::min(record.get_copy_count(), cluster_.get_options().layout.get_copy_count());

  for (std::uint32_t first = write.range.first, end = 0; first < write.range.end; first = end) {
    const RegisterRange block = RegisterLayout::get_block_registers(first);
    end = std::min(block.end, write.range.end);
    // A trim of part of an unallocated block stores nothing.
    if (write.is_trim && !write.range.contains(block)) continue;
    std::set<HostId> hosts;
    for (std::size_t index = 0; index < disks.size() && hosts.size() < copy_count; ++index) {
      const auto [host, image] = disks[index];
      const SimulatedNode& node = cluster_.get_nodes()[to_integer(host)];
      if (!stores[index]) {
        stores[index] = recover_store(image != nullptr ? *image : node.draw_crash_image(random_));
      }
      if (has_copy(node, *stores[index], {volume, write, {first, end}})) hosts.insert(host);
    }
    if (hosts.size() < copy_count) {
      return cluster_.get_context().report_violation(fmt::format(
          "too few copies: register {} of request {} of volume {} is durable on {} nodes at its "
          "acknowledgement; expected {}",
          first, write.order.request_number, volume.name, hosts.size(), copy_count));
    }
  }
  cluster_.get_context().record_probe(Probe::kDurabilityChecked, kControllerHost);
}

DiskChecker::Comparison DiskChecker::compare_replicas(const TrackedVolume& volume) {
  const std::vector<controller::StripeRecord>& stripes = cluster_.get_record(volume).stripes;
  for (std::uint32_t stripe_index = 0; stripe_index < stripes.size(); ++stripe_index) {
    std::vector<Replica> replicas(stripes[stripe_index].get_layout().get_copy_count());
    for (std::size_t slot = 0; slot < replicas.size(); ++slot) {
      const controller::Member& member = stripes[stripe_index].members[slot];
      Replica& replica = replicas[slot];
      replica.node = &cluster_.get_store_node(member.store_id);
      replica.store = recover_store(replica.node->draw_crash_image(random_));
      if (replica.store->is_ready()) {
        replica.member = replica.store->get_store().find_member(member.member_id);
      }
      if (replica.member == nullptr) return report_damage(replica, Comparison::kDamagedStore);
    }
    for (const Replica& other : std::span{replicas}.subspan(1)) {
      const Comparison comparison =
          compare_stripe(volume, stripe_index, {&replicas.front(), &other});
      if (comparison != Comparison::kIdentical) return comparison;
    }
  }
  cluster_.get_context().record_probe(Probe::kReplicasCompared, kControllerHost);
  return Comparison::kIdentical;
}

DiskChecker::Comparison DiskChecker::compare_stripe(const TrackedVolume& volume,
                                                    std::uint32_t stripe_index,
                                                    const std::array<const Replica*, 2>& replicas) {
  // A holder that detached with writes in flight may have left them in one tail only.
  Sequence sequence_max{UINT64_MAX};
  if (cluster_.get_record(volume).lease.holder_kind == controller::HolderKind::kNone) {
    for (const Replica* replica : replicas) {
      sequence_max =
          std::min(sequence_max, replication::Member{*replica->member}.get_status().last_sequence);
    }
  }
  for (std::uint32_t index = 0; index < volume.layout.get_register_count();
       index += kBlockRegisterCount) {
    const BlockAddress address = locate_block(volume, index);
    if (address.stripe_index != stripe_index) continue;
    std::array<BlockCopy, 2> copies;
    for (std::size_t slot = 0; slot < replicas.size(); ++slot) {
      const Replica& replica = *replicas[slot];
      auto versions = replica.store->read_versions(*replica.member, address.stripe_block);
      if (versions.empty()) return report_damage(replica, Comparison::kDamagedStore);
      std::erase_if(versions, [&](const BlockCopy& version) {
        return version.is_in_tail && version.sequence > sequence_max;
      });
      copies[slot] = *std::ranges::max_element(versions, {}, &BlockCopy::sequence);
      if (copies[slot].state == BlockState::kCorrupt) {
        return report_damage(replica, Comparison::kCorruptBlock);
      }
    }
    const BlockCopy& older = copies[copies[1].sequence < copies[0].sequence ? 1 : 0];
    const BlockCopy& newer = copies[copies[1].sequence < copies[0].sequence ? 0 : 1];
    // The repair of a map page gives its blocks the page's highest sequence.
    const auto has_raised_sequence = [&](const Extent& extent) {
      return extent.sequence == newer.sequence && extent.first_block <= address.stripe_block &&
             address.stripe_block < extent.get_end_block();
    };
    const bool has_valid_sequences =
        copies[0].sequence == copies[1].sequence ||
        may_omit_trim(volume, index, older, {.sequence = newer.sequence}) ||
        std::ranges::any_of(cluster_.get_context().repaired_extents, has_raised_sequence);
    if (!has_valid_sequences || std::tie(copies[0].state, copies[0].ciphertext) !=
                                    std::tie(copies[1].state, copies[1].ciphertext)) {
      cluster_.get_context().report_violation(
          fmt::format("replicas differ: register {} of {} has sequences {} and {}", index,
                      volume.name, show_id(copies[0].sequence), show_id(copies[1].sequence)));
    }
  }
  return Comparison::kIdentical;
}

std::vector<std::vector<ContentId>> DiskChecker::read_snapshot(
    const TrackedVolume& volume, const controller::SnapshotRecord& snapshot) {
  std::map<StoreId, std::unique_ptr<RecoveredStore>> stores;
  std::vector<std::vector<ContentId>> copies(volume.layout.get_register_count());
  for (std::uint32_t first = 0; first < copies.size(); first += kBlockRegisterCount) {
    const auto [stripe_index, stripe_block] = locate_block(volume, first);
    const std::uint64_t volume_block = volume.layout.get_volume_block(first);
    const controller::StripeRecord& stripe = cluster_.get_record(volume).stripes[stripe_index];
    for (const std::uint32_t slot : stripe.get_layout().get_replicas()) {
      const controller::Member& member = stripe.members[slot];
      std::unique_ptr<RecoveredStore>& store = stores[member.store_id];
      if (!store)
        store = recover_store(cluster_.get_store_node(member.store_id).draw_crash_image(random_));
      const std::optional<BlockCopy> copy = store->read_snapshot_block(
          member.member_id, snapshot.stripes[stripe_index].sequence, stripe_block);
      if (!copy || copy->state == BlockState::kCorrupt) continue;
      const auto plaintext = decrypt_block(volume, volume_block, *copy);
      for (std::uint32_t index = first; index < first + kBlockRegisterCount; ++index) {
        const auto content_id =
            volume.layout.decode_content(index, volume_block * kBlockBytes, plaintext);
        copies[index].push_back(content_id.value_or(kGarbage));
      }
    }
  }
  return copies;
}

DiskChecker::Comparison DiskChecker::report_damage(const Replica& replica, Comparison damage) {
  if (!replica.node->has_bit_rot()) {
    cluster_.get_context().report_violation(
        fmt::format("unreadable replica: {} has no bit rot", replica.node->get_options().name));
  }
  return damage;
}

std::unique_ptr<RecoveredStore> DiskChecker::recover_store(const DiskImage& image) {
  return std::make_unique<RecoveredStore>(image, cluster_.get_options().node.store, buffer_pool_);
}

DiskChecker::BlockAddress DiskChecker::locate_block(const TrackedVolume& volume,
                                                    std::uint32_t register_index) const {
  const StripeLayout layout{static_cast<std::uint32_t>(cluster_.get_record(volume).stripes.size())};
  const std::uint64_t volume_block = volume.layout.get_volume_block(register_index);
  const std::uint32_t stripe_index = layout.get_stripe_index(volume_block);
  return {stripe_index, layout.count_stripe_blocks(stripe_index, volume_block)};
}

bool DiskChecker::has_copy(const SimulatedNode& node, RecoveredStore& store,
                           const WrittenBlock& block) {
  const bool has_bit_rot = node.has_bit_rot();
  if (!store.is_ready()) return has_bit_rot;
  const VolumeId volume_id = cluster_.get_record(block.volume).volume_id;
  const BlockAddress address = locate_block(block.volume, block.registers.first);
  for (store::MemberStore* const member : store.get_store().list_members()) {
    const MemberRecord& record = member->get_record();
    if (record.volume_id != volume_id || record.stripe_index != address.stripe_index) continue;
    const std::vector<BlockCopy> versions = store.read_versions(*member, address.stripe_block);
    if (versions.empty()) return has_bit_rot;
    for (const BlockCopy& version : versions) {
      if (version.state == BlockState::kCorrupt ? has_bit_rot : is_copy(version, block))
        return true;
    }
  }
  return false;
}

std::array<std::byte, kBlockBytes> DiskChecker::decrypt_block(const TrackedVolume& volume,
                                                              std::uint64_t volume_block,
                                                              const BlockCopy& version) {
  std::array<std::byte, kBlockBytes> plaintext{};
  if (version.state == BlockState::kData) {
    const controller::VolumeRecord& record = cluster_.get_record(volume);
    if (!ciphers_.contains(record.volume_id))
      ciphers_.try_emplace(record.volume_id, cluster_.get_control_plane().get_volume_key(record));
    ciphers_.at(record.volume_id)
        .decrypt(volume_block, version.ciphertext.data(), plaintext.data());
  }
  return plaintext;
}

bool DiskChecker::is_copy(const BlockCopy& version, const WrittenBlock& block) {
  const auto trim =
      std::ranges::find(block.volume.trims, block.write.order, &TrackedVolume::Trim::order);
  if (block.write.is_trim && may_omit_trim(block.volume, block.registers.first, version,
                                           {.settled_write_count = trim->settled_write_count}))
    return true;
  if (get_epoch(version.sequence) < block.write.order.lease_epoch) return false;
  const RegisterLayout& layout = block.volume.layout;
  const std::uint64_t volume_block = layout.get_volume_block(block.registers.first);
  const auto plaintext = decrypt_block(block.volume, volume_block, version);
  const ContentId written =
      block.write.is_trim ? ContentId::kZeros : HistoryChecker::get_content_id(block.write);
  for (std::uint32_t index = block.registers.first; index < block.registers.end; ++index) {
    const auto content_id = layout.decode_content(index, volume_block * kBlockBytes, plaintext);
    // A later write in a tail may still be discarded, so it does not stand in for this one.
    if (content_id != written &&
        (!content_id || version.is_in_tail ||
         !block.volume.history.is_at_least(block.write, index, *content_id))) {
      return false;
    }
  }
  return true;
}

}  // namespace keel::simulation
