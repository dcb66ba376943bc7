// Reads a whole volume with 16 requests in flight, and counts its 4 KiB blocks that are all zeros.
// Usage: KEEL_CONFIG=client.toml count_zero_blocks VOLUME

#include <keel/client.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <iostream>
#include <utility>
#include <vector>

namespace {

constexpr std::size_t kBlockBytes = 4096;

using Clock = std::chrono::steady_clock;

class Reader;

struct Scan {
  keel::Volume volume;
  std::uint64_t next_offset_bytes = 0;
  std::uint64_t zero_block_count = 0;
  unsigned incomplete_count = 0;
  keel::StatusCode error_code = keel::StatusCode::kOk;
  std::vector<Reader*> busy_readers{};  // To be submitted again at retry_time.
  Clock::time_point retry_time{};
};

// Each completion submits the next read, so a Reader keeps one request in flight.
class Reader final : public keel::Request {
 public:
  void read_next_block(Scan& scan) {
    const std::uint64_t size_bytes = scan.volume.get_size_bytes();
    if (scan.next_offset_bytes == size_bytes || scan.error_code != keel::StatusCode::kOk) return;
    scan_ = &scan;
    operation = keel::Operation::kRead;
    offset_bytes = scan.next_offset_bytes;
    length_bytes = std::min(kBlockBytes, size_bytes - offset_bytes);
    data = buffer_.data();
    scan.next_offset_bytes += length_bytes;
    ++scan.incomplete_count;
    submit_read();
  }

  // Any request above the volume's reservation can get kBusy, for example while a node is slow.
  void submit_read() {
    const keel::Status status = scan_->volume.submit(*this);
    if (status.code == keel::StatusCode::kBusy) {
      scan_->busy_readers.push_back(this);
      scan_->retry_time = Clock::now() + status.retry_delay;
    } else if (!status.is_ok()) {
      on_completion(status);
    }
  }

 private:
  void on_completion(keel::Status status) override {
    --scan_->incomplete_count;
    if (!status.is_ok()) scan_->error_code = status.code;
    scan_->zero_block_count +=
        std::all_of(data, data + length_bytes, [](std::byte byte) { return byte == std::byte{}; });
    read_next_block(*scan_);
  }

  Scan* scan_ = nullptr;
  std::array<std::byte, kBlockBytes> buffer_{};
};

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2) {
    std::cerr << "usage: count_zero_blocks VOLUME\n";
    return 2;
  }
  keel::Client client;
  keel::IoContext context(client);
  Scan scan{context.attach(argv[1])};

  std::array<Reader, 16> readers;
  for (Reader& reader : readers) reader.read_next_block(scan);
  while (scan.incomplete_count > 0) {
    context.wait(scan.busy_readers.empty() ? std::chrono::seconds{1}
                                           : scan.retry_time - Clock::now());
    if (Clock::now() < scan.retry_time) continue;
    for (Reader* reader : std::exchange(scan.busy_readers, {})) reader->submit_read();
  }
  scan.volume.detach();

  if (scan.error_code != keel::StatusCode::kOk) {
    std::cerr << "read failed: " << keel::to_string(scan.error_code) << '\n';
    return 1;
  }
  std::cout << scan.zero_block_count << '\n';
  return 0;
} catch (const keel::Error& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
