#include "front_ends/mapping/subprocess.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include "common/reactor/file_descriptor.h"
#include "keel/status.h"

namespace keel::mapping {
namespace {

constexpr std::size_t kOutputBytesMax = 1024;

}  // namespace

void run_subprocess(std::vector<std::string> arguments) {
  std::vector<char*> pointers(arguments.size() + 1);
  for (std::size_t index = 0; index < arguments.size(); ++index)
    pointers[index] = arguments[index].data();
  const reactor::FileDescriptor output{memfd_create("output", MFD_CLOEXEC)};
  if (!output.is_valid()) reactor::throw_system_error("run", arguments[0]);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO})
    posix_spawn_file_actions_adddup2(&actions, output.get(), descriptor);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, pointers[0], &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) reactor::throw_system_error("run", arguments[0], error);
  int status = 0;
  if (waitpid(pid, &status, 0) == pid && status == 0) return;
  std::string text(kOutputBytesMax, '\0');
  text.resize(std::max<ssize_t>(pread(output.get(), text.data(), text.size(), 0), 0));
  throw Error(StatusCode::kInternal, fmt::format("`{}` failed: {}", fmt::join(arguments, " "),
                                                 std::string{absl::StripAsciiWhitespace(text)}));
}

}  // namespace keel::mapping
