keel_add_library(reactor keel_io absl::any_invocable Threads::Threads)
