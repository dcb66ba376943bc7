#include "front_ends/vhost/descriptor_closer.h"

#include <sys/socket.h>

#include <system_error>

#include "common/logging/log.h"

namespace keel::vhost {

// A thread that the core started would inherit the core's CPU.
void DescriptorCloser::start_closing(reactor::FileDescriptor connection,
                                     std::vector<reactor::FileDescriptor> descriptors) {
  if (!connection.is_valid()) return;
  shutdown(connection.get(), SHUT_RDWR);
  descriptors.push_back(std::move(connection));
  unmapper_.post_task([descriptors = std::move(descriptors), token = token_]() mutable {
    try {
      std::thread([descriptors = std::move(descriptors), token = std::move(token)]() mutable {
        descriptors.clear();
      }).detach();
    } catch (const std::system_error& error) {
      logging::log_warning("closed a front end's descriptors without a thread of their own",
                           {{"error", error.what()}});
    }
  });
}

}  // namespace keel::vhost
