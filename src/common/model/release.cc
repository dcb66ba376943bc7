#include "common/model/release.h"

namespace keel {

const Release& get_release() {
  static const auto& release = *new Release{KEEL_VERSION, 1, 1};
  return release;
}

}  // namespace keel
