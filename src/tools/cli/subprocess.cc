#include "tools/cli/subprocess.h"

#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>

#include "common/reactor/file_descriptor.h"
#include "keel/status.h"

namespace keel::cli {

void run_subprocess(std::vector<std::string> arguments) {
  std::vector<char*> pointers(arguments.size() + 1);
  for (std::size_t index = 0; index < arguments.size(); ++index)
    pointers[index] = arguments[index].data();
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, pointers[0], &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) reactor::throw_system_error("run", arguments[0], error);
  int status = 0;
  if (waitpid(pid, &status, 0) != pid || status != 0)
    throw Error(StatusCode::kInternal, fmt::format("`{}` failed", fmt::join(arguments, " ")));
}

}  // namespace keel::cli
