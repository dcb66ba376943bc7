#include "unit/store/state_description.h"

#include <fmt/core.h>

namespace keel::store {
namespace {

std::string describe_header(std::uint64_t generation, Revision revision) {
  return fmt::format("generation={} revision={}\n", generation, to_integer(revision));
}

std::string describe_member(MemberId member_id, MemberRole role, const MemberState& state) {
  return fmt::format("member={} role={} promised={} accepted={} settled={} delta_base={}\n",
                     to_integer(member_id), to_integer(role), to_integer(state.promised_view_id),
                     to_integer(state.accepted_view_id), to_integer(state.settled_through),
                     to_integer(state.delta_base));
}

// `get_block` receives an index into the extent.
template <typename GetBlock>
std::string describe_extent(const char* label, const Extent& extent, GetBlock get_block) {
  std::string text =
      fmt::format("  {} sequence={} kind={} snapshot_id={} blocks={}+{}", label,
                  to_integer(extent.sequence), to_integer(extent.kind),
                  to_integer(extent.snapshot_id), extent.first_block, extent.block_count);
  for (std::uint32_t index = 0; index < extent.get_data_block_count(); ++index) {
    text += " " + describe_block(get_block(index));
  }
  return text + "\n";
}

// Appends the snapshots to `text`, and returns the names of all layers.
std::vector<Sequence> describe_layers(const std::map<Sequence, SnapshotId>& snapshot_ids,
                                      std::string& text) {
  std::vector<Sequence> layers{kLiveLayer};
  for (const auto& [layer, snapshot_id] : snapshot_ids) {
    text +=
        fmt::format(" snapshot_id={} sequence={}\n", to_integer(snapshot_id), to_integer(layer));
    layers.push_back(layer);
  }
  return layers;
}

}  // namespace

std::string describe_block(const BlockInfo& block) {
  return fmt::format("{}:{}:{:x}", to_integer(block.sequence), to_integer(block.state),
                     block.checksum);
}

std::string describe_state(const ReferenceStore& reference) {
  std::string text = describe_header(reference.generation, reference.reconciled_revision);
  for (const auto& entry : reference.members) {
    const ReferenceMember& member = entry.second;
    text += describe_member(entry.first, member.get_role(), member.state);
    for (const ReferenceWrite& write : member.tail) {
      text += describe_extent("tail", write.extent, [&](std::uint32_t index) {
        return BlockInfo{write.extent.sequence,
                         get_content_checksum(write.content_seed, write.extent.first_block + index),
                         BlockState::kData};
      });
    }
    for (const Sequence layer : describe_layers(member.snapshot_ids, text)) {
      text += " layer\n";
      for (const Extent& extent : member.list_extents(layer, Sequence{})) {
        text += describe_extent("settled", extent, [&](std::uint32_t index) {
          return member.read_block(layer, extent.first_block + index);
        });
      }
    }
  }
  return text;
}

std::string describe_state(StoreDriver& driver, LayerExtents* layer_extents) {
  Store& store = driver.get_store();
  std::string text = describe_header(store.get_generation(), store.get_reconciled_revision());
  for (MemberStore* member : store.list_members()) {
    const MemberRecord& record = member->get_record();
    text += describe_member(record.member_id, record.role, member->get_state());
    for (std::size_t tail_index = 0; tail_index < member->get_tail_size(); ++tail_index) {
      Tracked<ReadOperation> operation;
      member->read_tail(tail_index, operation);
      driver.run_until([&] { return operation.is_complete; });
      text += describe_extent("tail", member->get_tail_extent(tail_index),
                              [&](std::uint32_t index) { return operation.blocks[index]; });
    }
    std::map<Sequence, SnapshotId> snapshot_ids;
    for (std::size_t index = 0; index < member->get_snapshot_count(); ++index) {
      const SnapshotSummary snapshot = member->describe_snapshot(index);
      snapshot_ids[snapshot.sequence] = snapshot.snapshot_id;
    }
    for (const Sequence layer : describe_layers(snapshot_ids, text)) {
      text += " layer\n";
      const std::vector<Extent> extents =
          join_extents(driver.list_extents(*member, Sequence{}, layer));
      if (layer_extents != nullptr) (*layer_extents)[{record.member_id, layer}] = extents;
      for (const Extent& extent : extents) {
        text += describe_extent("settled", extent, [&](std::uint32_t index) {
          return driver.read_block(*member, extent.first_block + index, layer);
        });
      }
    }
  }
  return text;
}

}  // namespace keel::store
