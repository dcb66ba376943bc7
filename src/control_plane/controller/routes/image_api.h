#pragma once

#include <vector>

#include "control_plane/controller/server/request_executor.h"

namespace keel::controller {

// The requests about published images. A clone of one is created like any other volume.
class ImageApi : RequestExecutor {
 public:
  // `database` must outlive this object.
  explicit ImageApi(Database& database) : RequestExecutor(database) {}

  std::vector<Route> get_routes();

 private:
  std::string publish_image(const ApiRequest& request);
  std::string show_images(const ApiRequest& request);
  std::string delete_image(const ApiRequest& request);
};

}  // namespace keel::controller
