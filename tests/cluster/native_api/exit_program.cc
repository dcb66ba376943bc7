// Returns from main with an attached volume. Usage: native_api_exit VOLUME global|abandon

#include <chrono>
#include <cstdlib>
#include <optional>
#include <string_view>
#include <thread>

#include "keel/client.h"

namespace {

// Runs after the exit handlers that main has caused, and uses the library once more.
struct LastDestructor {
  ~LastDestructor() {
    std::this_thread::sleep_for(delay);
    const keel::Client client;
    // ThreadSanitizer cannot order the abandoned threads with the destructors of other libraries.
    if (delay > std::chrono::seconds::zero()) std::_Exit(0);
  }

  std::chrono::seconds delay{};
} last_destructor;

struct Attachment {
  explicit Attachment(const char* volume_name) : volume(context.attach(volume_name)) {}

  keel::Client client;
  keel::IoContext context{client};
  keel::Volume volume;
};

std::optional<Attachment> global_attachment;
Attachment* volatile abandoned_attachment = nullptr;  // Reachable, so that it is not a leak.

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  if (std::string_view{argv[2]} == "global") {
    global_attachment.emplace(argv[1]);
  } else {
    abandoned_attachment = new Attachment(argv[1]);
    last_destructor.delay = std::chrono::seconds{2};  // The library reports its leases meanwhile.
  }
}
