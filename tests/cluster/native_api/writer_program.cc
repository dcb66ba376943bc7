// Attaches a volume. For each line "OFFSET NUMBER" of its input, it writes a block that starts with
// that number, and then prints a line. Usage: native_api_writer VOLUME

#include <array>
#include <cstdint>
#include <future>
#include <iostream>
#include <thread>

#include "keel/client.h"

namespace {

using namespace std::chrono_literals;

struct NumberWrite final : keel::Request {
  void on_completion(keel::Status status) override {
    std::cout << (status.is_ok() ? "written" : "failed") << std::endl;
  }

  std::array<std::uint64_t, 512> block{};
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  std::cin.tie(nullptr);
  keel::Client client;
  keel::IoContext context{client};
  keel::Volume volume = context.attach(argv[1]);
  NumberWrite write;
  write.operation = keel::Operation::kWrite;
  write.length_bytes = sizeof(write.block);
  write.data = reinterpret_cast<std::byte*>(write.block.data());
  while (true) {
    // The volume's holder makes progress only inside wait(), so another thread reads.
    std::promise<std::pair<std::uint64_t, std::uint64_t>> command;
    auto future = command.get_future();
    const std::jthread reader([&] {
      std::pair<std::uint64_t, std::uint64_t> fields;
      std::cin >> fields.first >> fields.second;
      command.set_value(fields);
      context.wake();
    });
    while (future.wait_for(0s) != std::future_status::ready) context.wait(1s);
    std::tie(write.offset_bytes, write.block.front()) = future.get();
    if (!std::cin) return 0;
    if (!volume.submit(write).is_ok()) return 1;
  }
}
