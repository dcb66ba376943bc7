#pragma once

#include <array>
#include <optional>
#include <vector>

#include "front_ends/vhost/guest_memory.h"

namespace keel::vhost {

// The requests that a ring has taken and not yet returned. The front end keeps it for the next
// agent, which may be of a later version, so its layout must not change.
struct InflightLog {
  // The used ring's entries before this index are no longer marked in is_in_flight.
  std::atomic<std::uint16_t> used_index;
  std::array<std::atomic<std::uint8_t>, kQueueSizeMax> is_in_flight;  // By head.
};
static_assert(sizeof(InflightLog) == 1026);

// Tells a migration's destination whether the guest's memory is complete. It is in the used ring's
// avail_event, which a driver zeroes and otherwise ignores without VIRTIO_RING_F_EVENT_IDX. QEMU
// sends the used ring again at the end of a connection, although it discards the dirty log.
enum class MemoryState : std::uint16_t {
  kComplete = 0,
  kLogged = 0x4b4c,  // Only a dirty log may show the buffers of some completed reads.
  kStale = 0x4b53,   // The memory may have migrated without that log.
};

// The device's side of a split virtqueue. A request is named by its head, the index of its first
// descriptor. The guest may write anything to the rings at any time, and harms only its own I/O.
//
// Requests are published in the order of their submission. So the used index alone says which are
// complete, and a migration needs no state but the guest's memory.
class Ring {
 public:
  struct Completion {
    std::uint32_t written_bytes = 0;
    std::optional<std::uint32_t> capped_bytes{};  // Set if the volume's caps count the request.
  };

  // Continues where `log` and the used ring say that the previous Ring ended, even if its process
  // crashed. Throws Error for an invalid size or address. `memory` and `log` must outlive the ring.
  Ring(const GuestMemory& memory, std::uint32_t size, const vhost_vring_addr& addresses,
       InflightLog& log);

  // Call it when the addresses or the memory's regions have changed. After an Error, only
  // destruction may follow.
  void translate_addresses(const vhost_vring_addr& addresses);
  Bytes get_descriptor_table() const { return descriptor_table_; }
  std::uint16_t get_available_index() const { return available_index_; }

  bool has_request() const {
    return has_recovered_request() || load_guest_index() != available_index_;
  }
  // Whether the guest has added a request since the construction of this Ring.
  bool has_guest_advanced() const { return load_guest_index() != initial_guest_index_; }
  // Whether a request remains that the previous Ring had taken. Those come first.
  bool has_recovered_request() const { return !recovered_heads_.empty(); }
  // Returns the head of the next request. Throws Error if the available ring is malformed.
  std::optional<std::uint16_t> peek_request();
  // Consumes the result of peek_request(). Returns the request's index in the used ring.
  std::uint16_t take_request(std::uint16_t head);

  void complete_request(std::uint16_t index, const Completion& completion);
  // Returns the completion of the oldest request that is not in the used ring, or null.
  const Completion* find_next_completion() const;
  // Adds that completion to the used ring, so the next publish_completions() includes it.
  void use_next_completion();
  // Returns whether the guest asks for an interrupt.
  bool publish_completions();

  // A request that arrived while kicks were disabled has none, so check has_request() afterwards.
  void set_kicks_enabled(bool is_enabled);

  MemoryState get_memory_state() const { return std::atomic_ref{*memory_state_}.load(); }
  void set_memory_state(MemoryState state);

 private:
  struct TakenRequest {
    std::uint16_t head = 0;
    std::optional<Completion> completion{};
  };

  std::uint16_t load_guest_index() const { return std::atomic_ref{available_->idx}.load(); }
  std::size_t get_slot(std::uint16_t index) const { return index & (size_ - 1); }
  void recover_requests();
  void prefetch_requests();
  void unmark_published_requests();
  template <typename T>
  void mark_used_field_dirty(const T& field) const;

  const GuestMemory& memory_;
  const std::uint32_t size_;
  InflightLog& log_;
  Bytes descriptor_table_;
  vring_avail* available_ = nullptr;
  vring_used* used_ = nullptr;
  MemoryState* memory_state_ = nullptr;
  std::uint64_t used_guest_address_ = 0;

  std::vector<TakenRequest> taken_requests_;    // By the slot of the used ring.
  std::vector<std::uint16_t> recovered_heads_;  // The oldest is the last.
  std::uint16_t available_index_ = 0;           // Of the next request.
  std::uint16_t guest_index_ = 0;               // A validated result of load_guest_index().
  std::uint16_t initial_guest_index_ = 0;
  std::uint16_t prefetched_index_ = 0;  // The end of the last prefetch_requests().
  std::uint16_t used_index_ = 0;        // Of the next completion.
};

}  // namespace keel::vhost
