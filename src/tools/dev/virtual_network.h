#pragma once

#include "tools/dev/layout.h"

// The network of a cluster with Settings::has_virtual_network. Each shard has a network namespace
// with one veth, whose peer is in the caller's namespace, which routes between them. Everything
// else stays on 127.0.0.1. The functions run `ip`, need root, and throw Error.

namespace keel::dev {

// Creates the namespaces and veths of `node`, unless they exist.
void create_virtual_network(const Layout& layout, const Service& node);
// Deletes whatever exists of the cluster's namespaces and veths.
void delete_virtual_network(const Layout& layout);

}  // namespace keel::dev
