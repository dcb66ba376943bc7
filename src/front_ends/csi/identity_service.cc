#include <csi.pb.h>

#include "common/model/release.h"
#include "front_ends/csi/services.h"

namespace keel::csi {
namespace {

constexpr char kDriverName[] = "csi.keel";

v1::Capabilities make_capabilities(std::initializer_list<int> types) {
  v1::Capabilities response;
  for (const int type : types) response.add_capabilities()->mutable_service()->set_type(type);
  return response;
}

template <typename Response>
void add_constant_method(Methods& methods, const std::string& name, const Response& response) {
  methods.add_method<v1::Empty>(name, [response](const v1::Empty&) { return response; });
}

}  // namespace

void add_identity_service(Methods& methods) {
  v1::GetPluginInfoResponse info;
  info.set_name(kDriverName);
  info.set_vendor_version(get_release().version);
  add_constant_method(methods, "Identity/GetPluginInfo", info);
  // It calls no daemon, because a restart of the plugin would not end their outage.
  add_constant_method(methods, "Identity/Probe", v1::Empty{});

  v1::Capabilities plugin = make_capabilities(
      {v1::PluginCapability::CONTROLLER_SERVICE, v1::PluginCapability::GROUP_CONTROLLER_SERVICE});
  plugin.add_capabilities()->mutable_volume_expansion()->set_type(v1::PluginCapability::ONLINE);
  add_constant_method(methods, "Identity/GetPluginCapabilities", plugin);

  using Controller = v1::ControllerCapability;
  add_constant_method(
      methods, "Controller/ControllerGetCapabilities",
      make_capabilities({Controller::CREATE_DELETE_VOLUME, Controller::PUBLISH_UNPUBLISH_VOLUME,
                         Controller::LIST_VOLUMES, Controller::GET_CAPACITY,
                         Controller::CREATE_DELETE_SNAPSHOT, Controller::LIST_SNAPSHOTS,
                         Controller::CLONE_VOLUME, Controller::EXPAND_VOLUME,
                         Controller::LIST_VOLUMES_PUBLISHED_NODES, Controller::GET_VOLUME,
                         Controller::SINGLE_NODE_MULTI_WRITER, Controller::MODIFY_VOLUME,
                         Controller::GET_SNAPSHOT}));
  add_constant_method(
      methods, "GroupController/GroupControllerGetCapabilities",
      make_capabilities({v1::GroupControllerCapability::CREATE_DELETE_GET_VOLUME_GROUP_SNAPSHOT}));
  using Node = v1::NodeCapability;
  add_constant_method(methods, "Node/NodeGetCapabilities",
                      make_capabilities({Node::STAGE_UNSTAGE_VOLUME, Node::GET_VOLUME_STATS,
                                         Node::EXPAND_VOLUME, Node::SINGLE_NODE_MULTI_WRITER}));
}

}  // namespace keel::csi
