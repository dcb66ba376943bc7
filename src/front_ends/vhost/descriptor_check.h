#pragma once

#include "front_ends/vhost/message.h"

namespace keel::vhost {

// Throws Error unless the descriptors of `message` have the number and the kind that its type
// allows. A close of such a descriptor does not block while the file has another reference.
void check_descriptors(const Message& message);

// Prepares the close of a back-end channel. Throws Error if it has unread input, which can carry
// descriptors.
void end_channel_input(const reactor::FileDescriptor& channel);

}  // namespace keel::vhost
