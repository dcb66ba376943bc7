keel_add_library(reactor keel_io keel_logging absl::any_invocable Threads::Threads)
