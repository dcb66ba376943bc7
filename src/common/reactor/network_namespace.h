#pragma once

#include <filesystem>
#include <future>

namespace keel::reactor {

// Moves the calling thread into the network namespace at `path`, such as /run/netns/NAME. Sockets
// stay in the namespace in which they were created. Throws Error.
void enter_network_namespace(const std::filesystem::path& path);

// Returns the result of `function`, which runs on another thread in the namespace at `path`.
template <typename Function>
auto run_in_network_namespace(const std::filesystem::path& path, Function function) {
  const auto run = [&] {
    enter_network_namespace(path);
    return function();
  };
  return std::async(std::launch::async, run).get();
}

}  // namespace keel::reactor
