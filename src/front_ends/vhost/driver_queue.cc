#include "front_ends/vhost/driver_queue.h"

#include <sys/eventfd.h>

#include <bit>
#include <cstring>
#include <numeric>

#include "common/base/geometry.h"
#include "common/base/prefetch.h"
#include "front_ends/vhost/input_check.h"

namespace keel::vhost {
namespace {

std::size_t get_size_class(std::size_t size_bytes) {
  return std::bit_width(std::max(size_bytes, kCacheLineBytes) - 1);
}

reactor::FileDescriptor create_event() {
  reactor::FileDescriptor event{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  if (!event.is_valid()) reactor::throw_system_error("create", "an eventfd");
  return event;
}

std::size_t get_data_bytes(const Request& request) {
  return request.operation == Operation::kTrim ? 0 : request.length_bytes;
}

}  // namespace

std::uint64_t DriverMemory::allocate(std::size_t size_bytes) {
  const std::lock_guard lock(mutex_);
  const std::size_t size_class = get_size_class(size_bytes);
  std::vector<std::uint64_t>& free_list = free_lists_[size_class];
  if (free_list.empty()) {
    const std::uint64_t class_bytes = std::uint64_t{1} << size_class;
    const std::uint64_t address = divide_rounding_up(used_bytes_, class_bytes) * class_bytes;
    check_input(is_within(address, class_bytes, kSizeBytes),
                "the requests in flight on one volume exceed {} bytes", kSizeBytes);
    used_bytes_ = address + class_bytes;
    return address;
  }
  const std::uint64_t address = free_list.back();
  free_list.pop_back();
  return address;
}

void DriverMemory::release(std::uint64_t address, std::size_t size_bytes) {
  const std::lock_guard lock(mutex_);
  free_lists_[get_size_class(size_bytes)].push_back(address);
}

std::optional<std::uint64_t> DriverMemory::find_address(const std::byte* pointer) const {
  const std::uint64_t address =
      reinterpret_cast<std::uintptr_t>(pointer) - reinterpret_cast<std::uintptr_t>(get_pointer(0));
  return address < kSizeBytes ? std::optional{address} : std::nullopt;
}

DriverQueue::DriverQueue(DriverMemory& memory, std::uint16_t size)
    : memory_(memory),
      size_(size),
      table_address_(memory.allocate(size * sizeof(vring_desc))),
      available_address_(memory.allocate(sizeof(vring_avail) + size * sizeof(std::uint16_t))),
      used_address_(memory.allocate(sizeof(vring_used) + size * sizeof(vring_used_elem) +
                                    sizeof(std::uint16_t))),
      kick_event_(create_event()),
      call_event_(create_event()),
      slots_(size),
      free_heads_(size) {
  std::iota(free_heads_.rbegin(), free_heads_.rend(), 0);
}

vhost_vring_addr DriverQueue::get_addresses(std::uint32_t queue_index) const {
  return {.index = queue_index,
          .desc_user_addr = table_address_,
          .used_user_addr = used_address_,
          .avail_user_addr = available_address_,
          .log_guest_addr = used_address_};
}

void DriverQueue::submit(Request& request) {
  if (free_heads_.empty()) return waiting_requests_.push_back(&request);
  start_request(request);
}

void DriverQueue::start_request(Request& request) {
  const std::size_t data_bytes = get_data_bytes(request);
  const std::size_t table_bytes =
      (2 + divide_rounding_up(data_bytes, segment_bytes)) * sizeof(vring_desc);
  const std::uint16_t head = free_heads_.back();
  Slot& slot = slots_[head];
  if (const std::size_t command_bytes = sizeof(Command) + table_bytes;
      slot.command_bytes < command_bytes) {
    if (slot.command_bytes > 0) memory_.release(slot.command_address, slot.command_bytes);
    slot.command_address = memory_.allocate(command_bytes);
    slot.command_bytes = command_bytes;
  }
  const std::optional<std::uint64_t> shared_address = memory_.find_address(request.data);
  slot.data_address = shared_address ? *shared_address : memory_.allocate(data_bytes);
  slot.request = &request;

  Command command{
      .header = {.type = VIRTIO_BLK_T_IN, .sector = request.offset_bytes / kSectorBytes},
      .status = VIRTIO_BLK_S_IOERR};
  std::uint32_t header_bytes = sizeof(command.header);
  if (request.operation == Operation::kWrite) {
    command.header.type = VIRTIO_BLK_T_OUT;
    if (!shared_address)
      std::memcpy(memory_.get_pointer(slot.data_address), request.data, data_bytes);
  } else if (request.operation == Operation::kTrim) {
    command.header.type = VIRTIO_BLK_T_WRITE_ZEROES;
    command.range = {.sector = command.header.sector,
                     .num_sectors = static_cast<std::uint32_t>(request.length_bytes / kSectorBytes),
                     .flags = VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP};
    header_bytes += sizeof(command.range);
  }
  *memory_.get_pointer<Command>(slot.command_address) = command;

  const std::uint64_t indirect_address = slot.command_address + sizeof(Command);
  std::uint16_t descriptor_count = 0;
  const auto add_descriptor = [&](std::uint64_t address, std::uint32_t size_bytes,
                                  std::uint16_t flags) {
    vring_desc& descriptor = memory_.get_pointer<vring_desc>(indirect_address)[descriptor_count++];
    descriptor = {address, size_bytes, flags, descriptor_count};
  };
  add_descriptor(slot.command_address, header_bytes, VRING_DESC_F_NEXT);
  for (std::size_t offset = 0; offset < data_bytes; offset += segment_bytes) {
    add_descriptor(
        slot.data_address + offset, std::min(segment_bytes, data_bytes - offset),
        VRING_DESC_F_NEXT | (request.operation == Operation::kRead ? VRING_DESC_F_WRITE : 0));
  }
  add_descriptor(slot.command_address + offsetof(Command, status), 1, VRING_DESC_F_WRITE);

  free_heads_.pop_back();
  memory_.get_pointer<vring_desc>(table_address_)[head] = {
      indirect_address, static_cast<std::uint32_t>(table_bytes), VRING_DESC_F_INDIRECT, 0};
  available_.ring[available_index_++ & (size_ - 1)] = head;
  std::atomic_ref{available_.idx}.store(available_index_, std::memory_order_release);
}

void DriverQueue::kick() {
  if (std::exchange(kicked_index_, available_index_) == available_index_) return;
  // This store is sequentially consistent, so the load cannot precede it.
  std::atomic_ref{available_.idx}.store(available_index_);
  if ((std::atomic_ref{used_.flags}.load() & VRING_USED_F_NO_NOTIFY) == 0)
    eventfd_write(kick_event_.get(), 1);
}

bool DriverQueue::run_completions() {
  const std::uint16_t end_index = load_used_index();
  if (used_index_ == end_index) return false;
  while (used_index_ != end_index) {
    const std::uint32_t head = used_.ring[used_index_++ & (size_ - 1)].id;
    check_input(head < size_ && slots_[head].request != nullptr,
                "the device completed head {}, which is not in flight", head);
    finish_request(head);
  }
  return true;
}

void DriverQueue::finish_request(std::uint16_t head) {
  Slot& slot = slots_[head];
  Request& request = *std::exchange(slot.request, nullptr);
  const bool is_ok = memory_.get_pointer<Command>(slot.command_address)->status == VIRTIO_BLK_S_OK;
  if (!memory_.find_address(request.data)) {
    if (is_ok && request.operation == Operation::kRead)
      std::memcpy(request.data, memory_.get_pointer(slot.data_address), request.length_bytes);
    memory_.release(slot.data_address, get_data_bytes(request));
  }
  free_heads_.push_back(head);
  if (!waiting_requests_.empty()) {
    start_request(*waiting_requests_.front());
    waiting_requests_.pop_front();
  }
  request.on_completion({is_ok ? StatusCode::kOk : StatusCode::kUnavailable});
}

void DriverQueue::set_interrupts_enabled(bool is_enabled) {
  std::atomic_ref{available_.flags}.store(is_enabled ? 0 : VRING_AVAIL_F_NO_INTERRUPT);
}

}  // namespace keel::vhost
