#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/base/geometry.h"
#include "common/config/units.h"
#include "tools/cli/arguments.h"
#include "tools/cli/clients.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace keel::cli {
namespace {

using api::ImageInfo;

std::string format_state(const ImageInfo& image) {
  if (image.failure) return "failed: " + *image.failure;
  return image.is_pending ? "pending" : std::string{to_string(image.health)};
}

void print_image_table(const std::vector<ImageInfo>& images) {
  std::vector<Row> rows{{"NAME", "SIZE", "ALLOCATED", "STRIPES", "COPIES", "CACHES", "STATE"}};
  for (const ImageInfo& image : images) {
    rows.push_back({image.name, config::format_size(image.size_bytes),
                    config::format_size(image.allocated_bytes), format_count(image.stripe_count),
                    format_count(image.copy_count), format_count(image.cache_count),
                    format_state(image)});
  }
  print_table(rows);
}

void publish_image(const api::PublishImageRequest& request, Format format) {
  api::ControlClient client = connect_to_controllers();
  ImageInfo image;
  call_with_progress("waiting for the controller to copy the snapshot",
                     [&] { image = client.publish_image(request); });
  if (image.failure) {
    client.delete_image(image.volume_id);
    throw Error(StatusCode::kInternal,
                fmt::format("\"{}\" could not be copied: {}", request.origin, *image.failure));
  }
  format == Format::kJson ? print_control_json(image) : print_image_table({image});
}

void add_publish_command(CLI::App& group) {
  const auto request = std::make_shared<api::PublishImageRequest>();
  CLI::App& command =
      add_command(group, "publish", "Copy a snapshot into an image that every tenant can clone",
                  [request](Format format) { publish_image(*request, format); });
  command.add_option("SNAPSHOT", request->origin, "VOLUME@SNAPSHOT")->required();
  command.add_option("NAME", request->name, "The image's name, without '@'")->required();
  add_integer_option(command, "--stripes", request->stripe_count, 1, kStripeCountMax,
                     "Clones with this many stripes need no further copy");
  add_integer_option(command, "--copies", request->copy_count, kCopyCountMin, kCopyCountMax,
                     "2, or 3 to survive two failures; the default is the default tier's");
  add_tenant_option(command, "The snapshot's tenant");
}

}  // namespace

void add_image_commands(CLI::App& app) {
  CLI::App& group = add_group(app, "image", "Publish, list and delete the images of all tenants");
  add_publish_command(group);
  add_command(group, "list", "Print the images that `keel volume clone` accepts",
              [](Format format) {
                const std::vector<ImageInfo> images = connect_to_controllers().list_images();
                format == Format::kJson ? print_control_json(images) : print_image_table(images);
              });
  const auto name = std::make_shared<std::string>();
  add_command(group, "delete", "Delete an image; its clones keep their data",
              [name](Format format) {
                api::ControlClient client = connect_to_controllers();
                client.delete_image(client.get_image(*name).volume_id);
                if (format == Format::kJson) print_json({{"deleted", *name}});
              })
      .add_option("NAME", *name, "The image's name")
      ->required();
}

}  // namespace keel::cli
