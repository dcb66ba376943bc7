#pragma once

#include <string>

namespace keel::api {

// Returns the OpenAPI 3.0 description of list_operations, as JSON.
std::string format_openapi_document();

}  // namespace keel::api
