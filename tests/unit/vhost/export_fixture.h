#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <future>
#include <optional>

#include "common/reactor/socket_setup.h"
#include "front_ends/vhost/export.h"
#include "front_ends/vhost/front_end.h"
#include "support/run_until.h"
#include "support/temporary_directory.h"
#include "unit/exports/memory_volume.h"

namespace keel::vhost {

struct GuestRequest final : Request {
  void on_completion(Status status) override {
    EXPECT_FALSE(code.has_value());
    code = status.code;
  }

  std::vector<std::byte> bytes;
  std::optional<StatusCode> code;
};

// An export of a MemoryVolume, whose core runs only while the test waits, and a connected guest.
class ExportFixture : public testing::Test {
 protected:
  static constexpr std::uint16_t kQueueSize = 16;

  explicit ExportFixture(bool keeps_descriptors = false) : has_service_manager(keeps_descriptors) {
    reactor.add_poller(scheduler);
    reactor.add_poller(volume);
    reactor.add_poller(poller);
    start_export();
    connect(*guest);
  }

  void start_export() {
    SessionStore store;
    auto saved_session = store.inherit_session(stored_descriptor);
    if (has_service_manager)
      stored_descriptor = reactor::FileDescriptor{dup(store.get_descriptor().get())};
    volume_export.emplace(server, poller, unmapper, "serial", volume,
                          reactor.adopt_listener(reactor::open_unix_listener(path)),
                          std::move(store), std::move(saved_session));
  }

  // Drops the export and its requests, as a crash does.
  void crash_export() {
    volume.requests.clear();
    volume_export.reset();
  }

  // Returns the result of `function`, which may wait for the export.
  auto run_front_end(auto function) {
    auto result = std::async(std::launch::async, function);
    while (result.wait_for(0s) != std::future_status::ready) reactor.run_once(1ms);
    return result.get();
  }
  std::uint64_t connect(FrontEnd& front_end) {
    return run_front_end([&] { return front_end.connect(path); });
  }
  Message call(Message message) {
    return run_front_end([&] { return guest->call(std::move(message)); });
  }

  // As QEMU does at a pause of its guest, and at the resumption.
  void stop_queues() {
    for (std::uint32_t index = 0; index < guest->get_queues().size(); ++index)
      call(make_message(MessageType::kGetQueueBase, vhost_vring_state{index, 0}));
  }
  void start_queues() {
    for (std::uint64_t index = 0; index < guest->get_queues().size(); ++index)
      call(make_message(MessageType::kSetQueueKick, index)
               .with_descriptor(get_queue(index).get_kick_event()));
  }

  DriverQueue& get_queue(std::size_t index = 0) { return guest->get_queues()[index]; }
  template <typename T>
  T* get_pointer(std::uint64_t guest_address) {
    return guest->get_memory().get_pointer<T>(guest_address);
  }

  // The data of a write is a pattern that depends on the number of earlier requests.
  GuestRequest& submit(Operation operation, std::uint64_t offset_bytes, std::uint64_t length_bytes,
                       std::size_t queue_index = 0) {
    GuestRequest& request = requests.emplace_back();
    request.bytes.resize(length_bytes);
    for (std::size_t index = 0; operation == Operation::kWrite && index < length_bytes; ++index)
      request.bytes[index] = static_cast<std::byte>(index % 251 + requests.size());
    request.operation = operation;
    request.offset_bytes = offset_bytes;
    request.length_bytes = length_bytes;
    request.data = request.bytes.data();
    get_queue(queue_index).submit(request);
    get_queue(queue_index).kick();
    return request;
  }

  StatusCode wait_for(const GuestRequest& request) {
    test::run_until(reactor, [&] {
      for (DriverQueue& queue : guest->get_queues()) {
        queue.run_completions();
        queue.kick();
      }
      return request.code.has_value();
    });
    return *request.code;
  }

  void run_until_idle() {
    while (reactor.run_once(0s) || scheduler.get_next_deadline() == kImmediately ||
           poller.get_next_deadline() == kImmediately) {
    }
  }

  bool is_stored(const GuestRequest& write) const {
    return std::ranges::equal(
        write.bytes, std::span{volume.bytes}.subspan(write.offset_bytes, write.length_bytes));
  }

  const bool has_service_manager;
  reactor::FileDescriptor stored_descriptor;
  test::TemporaryDirectory directory{"/tmp"};
  std::filesystem::path path = directory.get_path() / "socket";
  reactor::Reactor reactor;
  qos::CoreScheduler scheduler;
  exports::Server server{scheduler, {.preallocated_bytes = 0}};
  QueuePoller poller{reactor};
  Unmapper unmapper;
  exports::MemoryVolume volume{1 << 20};
  std::optional<Export> volume_export;
  std::unique_ptr<FrontEnd> guest = std::make_unique<FrontEnd>(2, kQueueSize);
  std::deque<GuestRequest> requests;
};

}  // namespace keel::vhost
