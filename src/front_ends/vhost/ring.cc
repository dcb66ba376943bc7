#include "front_ends/vhost/ring.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "front_ends/vhost/input_check.h"

// The indexes and flags are sequentially consistent. Each side stores its index and then loads the
// other's flags, or the reverse, and a weaker order would lose a kick or an interrupt.

namespace keel::vhost {
namespace {

constexpr std::size_t kPrefetchCountMax = 16;

std::byte* translate_area(const GuestMemory& memory, std::uint64_t address, std::size_t size_bytes,
                          std::size_t alignment) {
  const MutableBytes bytes = memory.translate_front_end_address(address);
  check_input(
      bytes.size() >= size_bytes && reinterpret_cast<std::uintptr_t>(bytes.data()) % alignment == 0,
      "a ring of {} bytes at address {:#x} is not in one memory region, or not aligned to {} bytes",
      size_bytes, address, alignment);
  return bytes.data();
}

}  // namespace

Ring::Ring(const GuestMemory& memory, std::uint32_t size, const vhost_vring_addr& addresses,
           InflightLog& log)
    : memory_(memory), size_(size), log_(log) {
  check_input(std::has_single_bit(size) && size <= kQueueSizeMax,
              "the queue size is {}; expected a power of 2 up to {}", size, kQueueSizeMax);
  translate_addresses(addresses);
  used_index_ = std::atomic_ref{used_->idx}.load();
  initial_guest_index_ = load_guest_index();
  taken_requests_.resize(size_);
  unmark_published_requests();
  recover_requests();
}

void Ring::recover_requests() {
  for (std::uint32_t head = 0; head < size_; ++head) {
    if (log_.is_in_flight[head] != 0) recovered_heads_.push_back(head);
  }
  // Each request that was ever taken is either in the used ring or in flight.
  prefetched_index_ = guest_index_ = available_index_ = used_index_ + recovered_heads_.size();
  // An earlier release published in any order, so the guest may have reused a request's entry.
  std::vector<std::uint32_t> ages(size_, size_);
  for (std::uint32_t age = size_; age-- > 0;) {
    const std::uint16_t head =
        std::atomic_ref{available_->ring[get_slot(available_index_ - 1 - age)]}.load();
    if (head < size_) ages[head] = age;
  }
  std::ranges::sort(recovered_heads_, {}, [&](std::uint16_t head) { return ages[head]; });
}

void Ring::translate_addresses(const vhost_vring_addr& addresses) {
  const std::size_t table_bytes = size_ * sizeof(vring_desc);
  descriptor_table_ = {
      translate_area(memory_, addresses.desc_user_addr, table_bytes, VRING_DESC_ALIGN_SIZE),
      table_bytes};
  available_ = reinterpret_cast<vring_avail*>(
      translate_area(memory_, addresses.avail_user_addr,
                     sizeof(vring_avail) + size_ * sizeof(std::uint16_t), VRING_AVAIL_ALIGN_SIZE));
  const std::size_t used_bytes = sizeof(vring_used) + size_ * sizeof(vring_used_elem);
  std::byte* const used_area = translate_area(
      memory_, addresses.used_user_addr, used_bytes + sizeof(MemoryState), VRING_USED_ALIGN_SIZE);
  used_ = reinterpret_cast<vring_used*>(used_area);
  memory_state_ = reinterpret_cast<MemoryState*>(used_area + used_bytes);
  used_guest_address_ = addresses.log_guest_addr;
}

std::optional<std::uint16_t> Ring::peek_request() {
  if (has_recovered_request()) return recovered_heads_.back();
  if (available_index_ == guest_index_) {
    guest_index_ = load_guest_index();
    const std::uint16_t request_count = guest_index_ - available_index_;
    const std::uint16_t taken_count = available_index_ - used_index_;
    check_input(request_count <= size_ - taken_count,
                "{} requests are available and {} are incomplete in a queue of size {}",
                request_count, taken_count, size_);
    if (request_count == 0) return std::nullopt;
  }
  if (available_index_ == prefetched_index_) prefetch_requests();
  const std::uint16_t head = std::atomic_ref{available_->ring[get_slot(available_index_)]}.load();
  check_input(head < size_, "a request has head {} in a queue of size {}", head, size_);
  return head;
}

// A request's descriptor, indirect table and header are in the cache of the guest's CPU, and each
// has the address of the next. Following several requests at once overlaps those misses.
void Ring::prefetch_requests() {
  const std::size_t count =
      std::min<std::uint16_t>(guest_index_ - available_index_, kPrefetchCountMax);
  prefetched_index_ += count;
  std::array<Bytes, kPrefetchCountMax> tables;
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint16_t head =
        std::atomic_ref{available_->ring[get_slot(available_index_ + index)]}.load();
    tables[index] = descriptor_table_.subspan(get_slot(head) * sizeof(vring_desc));
    __builtin_prefetch(tables[index].data());
  }
  for (int depth = 0; depth < 2; ++depth) {
    for (Bytes& table : std::span{tables}.first(count)) {
      if (table.size() < sizeof(vring_desc)) continue;
      vring_desc descriptor;
      copy_from_guest(&descriptor, table.data(), sizeof(descriptor));
      const Bytes target = memory_.translate(descriptor.addr);
      __builtin_prefetch(target.data());
      table = (descriptor.flags & VRING_DESC_F_INDIRECT) != 0 ? target : Bytes{};
      // The shortest table has a header, data and a status, and may span two cache lines.
      if (table.size() > 2 * sizeof(vring_desc)) __builtin_prefetch(&table[2 * sizeof(vring_desc)]);
    }
  }
}

std::uint16_t Ring::take_request(std::uint16_t head) {
  const std::uint16_t index = available_index_ - recovered_heads_.size();
  taken_requests_[get_slot(index)] = {.head = head};
  if (has_recovered_request()) {
    recovered_heads_.pop_back();
  } else {
    log_.is_in_flight[head].store(1, std::memory_order_release);
    ++available_index_;
  }
  return index;
}

template <typename T>
void Ring::mark_used_field_dirty(const T& field) const {
  const auto offset_bytes =
      reinterpret_cast<const std::byte*>(&field) - reinterpret_cast<const std::byte*>(used_);
  memory_.mark_dirty(used_guest_address_ + offset_bytes, sizeof(field));
}

void Ring::complete_request(std::uint16_t index, const Completion& completion) {
  taken_requests_[get_slot(index)].completion = completion;
}

const Ring::Completion* Ring::find_next_completion() const {
  const std::optional<Completion>& completion = taken_requests_[get_slot(used_index_)].completion;
  return completion ? &*completion : nullptr;
}

void Ring::use_next_completion() {
  TakenRequest& request = taken_requests_[get_slot(used_index_)];
  vring_used_elem& entry = used_->ring[get_slot(used_index_++)];
  entry = {.id = request.head, .len = request.completion.value().written_bytes};
  request.completion.reset();
  mark_used_field_dirty(entry);
}

bool Ring::publish_completions() {
  std::atomic_ref{used_->idx}.store(used_index_);
  mark_used_field_dirty(used_->idx);
  unmark_published_requests();
  return (std::atomic_ref{available_->flags}.load() & VRING_AVAIL_F_NO_INTERRUPT) == 0;
}

// No request is taken between a publication and the end of this function. So after a crash at any
// point of it, the next Ring can repeat it.
void Ring::unmark_published_requests() {
  const auto count = std::min<std::uint16_t>(used_index_ - log_.used_index, size_);
  for (std::uint16_t index = used_index_ - count; index != used_index_; ++index) {
    const std::uint32_t head = std::atomic_ref{used_->ring[get_slot(index)].id}.load();
    if (head < size_) log_.is_in_flight[head].store(0, std::memory_order_release);
  }
  log_.used_index.store(used_index_, std::memory_order_release);
}

void Ring::set_kicks_enabled(bool is_enabled) {
  std::atomic_ref{used_->flags}.store(is_enabled ? 0 : VRING_USED_F_NO_NOTIFY);
  mark_used_field_dirty(used_->flags);
}

void Ring::set_memory_state(MemoryState state) {
  std::atomic_ref{*memory_state_}.store(state);
  mark_used_field_dirty(*memory_state_);
}

}  // namespace keel::vhost
