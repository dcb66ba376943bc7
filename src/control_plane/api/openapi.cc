#include "control_plane/api/openapi.h"

#include <nlohmann/json.hpp>

#include "common/model/release.h"
#include "control_plane/api/operations.h"
#include "control_plane/api/protocol.h"

namespace keel::api {
namespace {

using Json = nlohmann::json;

constexpr char kErrorDescription[] =
    "The code is invalid_argument (400), permission_denied (401 for the token, 403 for its role or "
    "tenant), not_found (404), conflict (409), "
    "insufficient_capacity (422), busy (429), internal (500) or unavailable (503). After busy, "
    "wait for retry_delay_ms. After unavailable or a lost reply, repeat the request at any "
    "controller, with the same request_id if it takes one.";

constexpr QueryParameter kTenant{
    kTenantParameter,
    "Whose volumes the request names. The default is the token's tenant, or else \"default\""};

Json describe_content(DescribeFunction describe_body, Json& schemas) {
  Json content;
  content["application/json"]["schema"] =
      describe_body == nullptr ? Json{{"type", "object"}} : describe_body(schemas);
  return content;
}

Json describe_operation(const Operation& operation, Json& schemas) {
  Json result{{"operationId", operation.name}, {"summary", operation.summary}};
  std::vector<QueryParameter> parameters = operation.parameters;
  parameters.push_back(kTenant);
  for (const QueryParameter& parameter : parameters) {
    result["parameters"].push_back({{"in", "query"},
                                    {"name", parameter.name},
                                    {"description", parameter.description},
                                    {"required", parameter.is_required},
                                    {"schema", {{"type", parameter.type}}}});
  }
  if (operation.describe_request != nullptr) {
    result["requestBody"] = {{"required", true},
                             {"content", describe_content(operation.describe_request, schemas)}};
  }
  result["responses"]["200"] = {
      {"description", "Success"},
      {"content", describe_content(operation.describe_response, schemas)}};
  result["responses"]["default"]["$ref"] = "#/components/responses/Error";
  return result;
}

}  // namespace

std::string format_openapi_document() {
  Json document{{"openapi", "3.0.3"},
                {"info", {{"title", "Keel control API"}, {"version", get_release().version}}}};
  Json& components = document["components"];
  Json& schemas = components["schemas"];
  for (const Operation& operation : list_operations())
    document["paths"][operation.path][operation.method] = describe_operation(operation, schemas);
  components["responses"]["Error"] = {
      {"description", kErrorDescription},
      {"content", describe_content(describe_json<ErrorBody>, schemas)}};
  components["securitySchemes"]["token"] = {{"type", "http"}, {"scheme", "bearer"}};
  document["security"][0]["token"] = Json::array();
  return document.dump(2);
}

}  // namespace keel::api
