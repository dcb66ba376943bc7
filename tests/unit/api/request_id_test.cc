#include "control_plane/api/request_id.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>

namespace keel::api {
namespace {

std::string generate_in_child_process() {
  std::array<int, 2> descriptors{};
  EXPECT_EQ(pipe(descriptors.data()), 0);
  const pid_t process_id = fork();
  if (process_id == 0) {
    const std::string id = generate_request_id();
    _exit(write(descriptors[1], id.data(), id.size()) < 0 ? 1 : 0);
  }
  close(descriptors[1]);
  std::string id(32, ' ');
  EXPECT_EQ(read(descriptors[0], id.data(), id.size()), std::ssize(id));
  close(descriptors[0]);
  waitpid(process_id, nullptr, 0);
  return id;
}

TEST(RequestIdTest, ForkedProcessesGenerateDifferentValues) {
  generate_request_id();  // Seeds the generator.
  EXPECT_NE(generate_in_child_process(), generate_in_child_process());
}

}  // namespace
}  // namespace keel::api
