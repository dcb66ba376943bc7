#pragma once

#include <vector>

#include "control_plane/api/json_schema.h"

namespace keel::api {

struct QueryParameter {
  const char* name;
  const char* description;
  bool is_required = false;
  const char* type = "string";
};

// A request of the HTTP API, as the OpenAPI document describes it.
struct Operation {
  const char* method;  // In lower case.
  const char* path;
  const char* name;  // The name of the function in a generated client.
  const char* summary;
  DescribeFunction describe_request;   // Null without a body.
  DescribeFunction describe_response;  // Null for an object without a struct, such as {}.
  std::vector<QueryParameter> parameters;
};

// tests/cluster/test_openapi.py compares the result with a running controller.
std::vector<Operation> list_operations();

}  // namespace keel::api
