#pragma once

#include <concepts>
#include <memory>

#include "data_plane/shard/shard_context.h"

namespace keel::shard {

// A store::ReadOperation or store::ListOperation that the shard starts for itself, through the
// scheduler. Its owner must not be destroyed while is_pending(), unless the whole shard is.
template <typename Operation>
class BackgroundOperation final : private Task {
 public:
  // `timer` runs after each completion.
  BackgroundOperation(ShardContext& context, Timer& timer) : context_(context), timer_(timer) {}

  Operation& get_operation() { return operation_; }
  bool is_pending() const { return member_ != nullptr; }

  // The operation has no result if the member is deleted before it completes.
  void start(std::shared_ptr<HostedMember> member, qos::Flow& flow) {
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

  void run() override {
    if (member_->is_deleted()) return finish();
    if constexpr (kIsRead) {
      member_->get_store().read(operation_);
    } else {
      member_->get_store().list(operation_);
    }
  }

  void finish() {
    if constexpr (kIsRead) {
      if (!member_->is_deleted()) member_->corrupt_blocks.record_read(operation_);
      operation_.data = {};
    } else if (!member_->is_deleted()) {
      member_->corrupt_blocks.record_list(operation_);
    }
    context_.dispatcher.release(*this);
    member_.reset();
    context_.timers.schedule(timer_, kImmediately);
  }

  ShardContext& context_;
  Timer& timer_;
  std::shared_ptr<HostedMember> member_;
  ObservedOperation operation_{*this};
};

}  // namespace keel::shard
