#include "control_plane/controller/routes/image_api.h"

#include "control_plane/api/protocol.h"
#include "control_plane/controller/logic/volumes/images.h"

namespace keel::controller {
namespace {

// Well below the attempt_timeout of ControlClient, which repeats the request.
constexpr Duration kCompletionTimeout = 1s;

}  // namespace

std::vector<Route> ImageApi::get_routes() {
  using enum Route::Method;
  using enum api::Role;
  const auto bind = [this](auto method) { return std::bind_front(method, this); };
  return {
      {kPost, api::kImagesPath, bind(&ImageApi::publish_image)},
      {kGet, api::kImagesPath, bind(&ImageApi::show_images), kListingCost, {kAdmin, kTenant}},
      {kDelete, api::kImagePath, bind(&ImageApi::delete_image)},
  };
}

std::string ImageApi::publish_image(const ApiRequest& request) {
  const auto publication = decode_identified_request<api::PublishImageRequest>(request);
  api::ImageInfo image;
  const auto plan = [&](const Context& context) { return plan_publication(context, publication); };
  const auto read = [&](const Context& context) {
    image = describe_image(context, publication.name);
  };
  // Apart from the backup, only etcd has the image's key.
  database_.get_backup().check_writable();
  execute_plan(request, plan, read);
  database_.get_backup().wait_until_durable(kBackupTimeout);
  const auto has_ended = [&](const Context& context) {
    const VolumeRecord* volume = context.state.find_volume(image.volume_id);
    return volume == nullptr || volume->image->failure ||
           find_image_snapshot(context.state, *volume) != nullptr;
  };
  if (image.is_pending &&
      database_.wait_for_state(has_ended, request.start_time + kCompletionTimeout))
    execute_plan(request, plan, read, &Database::execute_poll);
  return api::encode_json(image);
}

std::string ImageApi::show_images(const ApiRequest& request) {
  return execute_request(request, {}, list_images);
}

std::string ImageApi::delete_image(const ApiRequest& request) {
  const VolumeId volume_id = get_volume_id_parameter(request);
  return execute_plan(request, [&](const Context& context) {
    Transaction transaction = plan_image_deletion(context.state, volume_id);
    if (!transaction.empty()) request.audit_object = context.state.find_volume(volume_id)->name;
    return transaction;
  });
}

}  // namespace keel::controller
