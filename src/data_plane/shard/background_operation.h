#pragma once

#include <concepts>
#include <memory>
#include <optional>

#include "data_plane/shard/damage_report.h"

namespace keel::shard {

// A store::ReadOperation or store::ListOperation that the shard starts for itself, through the
// scheduler. Its owner must not be destroyed while is_pending(), unless the whole shard is.
template <typename Operation>
class BackgroundOperation final : private Task {
 public:
  // `timer` runs after each completion.
  BackgroundOperation(ShardContext& context, Timer& timer, Finder finder = Finder::kBackground)
      : context_(context), timer_(timer), finder_(finder) {}

  Operation& get_operation() { return operation_; }
  bool is_pending() const { return member_ != nullptr; }

  // The operation has no result if the member is deleted before it completes.
  // With `tail_sequence`, it reads that write of the tail, if the tail still has it by then.
  void start(std::shared_ptr<HostedMember> member, qos::Flow& flow,
             std::optional<Sequence> tail_sequence = std::nullopt) {
    tail_sequence_ = tail_sequence;
    member_ = std::move(member);
    if constexpr (kIsRead) {
      cost = context_.get_read_cost(operation_);
      block_count = operation_.block_count;
    } else {
      cost = context_.get_list_cost();
    }
    context_.enqueue_background(*member_, flow, *this);
  }

 private:
  static constexpr bool kIsRead = std::same_as<Operation, store::ReadOperation>;

  struct ObservedOperation final : Operation {
    explicit ObservedOperation(BackgroundOperation& parent) : owner(parent) {}
    void on_completion() override { owner.finish(); }
    BackgroundOperation& owner;
  };

  void start_work() override {
    if (member_->is_deleted()) return finish();
    if constexpr (kIsRead) {
      if (!tail_sequence_) return member_->get_store().read(operation_);
      const auto tail_index = member_->get_protocol().find_tail_index(*tail_sequence_);
      if (tail_index) return member_->get_store().read_tail(*tail_index, operation_);
      operation_.block_count = 0;
      finish();
    } else {
      member_->get_store().list(operation_);
    }
  }

  void finish() {
    if constexpr (kIsRead) {
      if (!member_->is_deleted() && tail_sequence_) {
        report_tail_damage(context_, *member_, operation_, *tail_sequence_);
      } else if (!member_->is_deleted()) {
        report_damage(context_, *member_, operation_, finder_);
      }
      operation_.data = {};
    } else if (!member_->is_deleted()) {
      report_damage(context_, *member_, operation_, finder_);
    }
    context_.dispatcher.release(*this);
    member_.reset();
    context_.timers.schedule(timer_, kImmediately);
  }

  ShardContext& context_;
  Timer& timer_;
  const Finder finder_;
  std::shared_ptr<HostedMember> member_;
  std::optional<Sequence> tail_sequence_;
  ObservedOperation operation_{*this};
};

}  // namespace keel::shard
