#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

int main(int argc, char** argv) {
  // As in the keel binary, spdlog's registry is created before any thread starts. It is a static
  // local variable of an uninstrumented library, so ThreadSanitizer misses its guard, and would
  // report its creation on one thread as a race with its use on another.
  spdlog::default_logger();
  testing::InitGoogleMock(&argc, argv);
  return RUN_ALL_TESTS();
}
