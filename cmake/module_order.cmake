# Fails the configuration if a file of src/ includes a module that follows its own in this list, or
# one of the modules that it must not know.
set(modules
    common/base common/model common/io common/logging common/config common/reactor common/xdp
    data_plane/qos data_plane/wire data_plane/store data_plane/rpc data_plane/transport
    data_plane/replication data_plane/shard data_plane/client data_plane/media
    control_plane/security control_plane/http control_plane/api control_plane/metrics
    control_plane/leases control_plane/controller
    node
    front_ends/exports front_ends/nbd front_ends/nvme front_ends/vhost
    front_ends/library front_ends/agent front_ends/mapping front_ends/csi
    backup
    tools/setup tools/dev tools/bench tools/cli)
# The two ends of a protocol share only its messages.
set(forbidden_in_data_plane/client data_plane/shard)
set(forbidden_in_control_plane/api data_plane/store data_plane/shard data_plane/client)

set(later_modules ${modules})
foreach(module IN LISTS modules)
  list(POP_FRONT later_modules)
  set(forbidden_modules ${later_modules} ${forbidden_in_${module}})
  list(JOIN forbidden_modules "|" pattern)
  file(GLOB_RECURSE sources src/${module}/*.cc src/${module}/*.h)
  foreach(source IN LISTS sources)
    file(STRINGS ${source} includes REGEX "^#include \"(${pattern})/")
    if(includes)
      message(SEND_ERROR "${source} breaks the order of cmake/module_order.cmake: ${includes}")
    endif()
  endforeach()
endforeach()
