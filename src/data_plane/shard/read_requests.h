#pragma once

#include "data_plane/shard/read_source.h"
#include "data_plane/shard/request.h"

namespace keel::shard {

// kRead, kReadTail and kPullBlocks.
class ReadRequest : public Request {
 public:
  using Request::Request;
  void start(const wire::Frame& frame) override;

 private:
  struct StoreRead final : store::ReadOperation {
    explicit StoreRead(ReadRequest& owner) : request(owner) {}
    void on_completion() override { request.send_blocks(); }
    ReadRequest& request;
  };

  bool parse_range(const wire::Frame& frame);
  bool parse_block_indexes(const wire::Frame& frame);
  void execute() override;
  void send_blocks();
  bool is_repair() const { return after_sequence_ == Sequence{UINT64_MAX}; }

  StoreRead read_{*this};
  ReadSource source_;
  Sequence after_sequence_{};
};

// kList and kPullList.
class ListRequest : public Request, private store::ListOperation {
 public:
  using Request::Request;
  void start(const wire::Frame& frame) override;

 private:
  // Lists the snapshot that kList compares with.
  struct BaseListing final : store::ListOperation {
    explicit BaseListing(ListRequest& owner) : request(owner) {}
    void on_completion() override { request.clip_trims_to_base(); }
    ListRequest& request;
  };

  void execute() override;
  void on_completion() override;
  // Returns false if the result needs no comparison, or the snapshot is not in this store.
  bool start_base_listing();
  // A trim changes only the blocks that have data in the snapshot.
  void clip_trims_to_base();
  void send_extents();

  BaseListing base_{*this};
  ReadSource source_;
  Sequence requested_layer_{};
  wire::ListReply reply_;
};

}  // namespace keel::shard
