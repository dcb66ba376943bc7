#include "control_plane/controller/database/etcd_client.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "control_plane/controller/server/http_server.h"
#include "keel/status.h"
#include "unit/controller/etcd_server.h"

namespace keel::controller {
namespace {

constexpr char kRefusal[] = "grpc: received message larger than max (4550593 vs. 4194304)";

// Puts a gateway with a limit on replies, as in etcd 3.4.16, before an etcd.
class EtcdClientTest : public testing::Test {
 protected:
  std::string forward_range(const ApiRequest& request) const {
    const api::HttpResponse response = api::HttpClient({{etcd.get_url()}, "", {}, 60s})
                                           .send_request({"POST", "/v3/kv/range", request.body});
    if (response.body.size() > 10'000) throw Error(StatusCode::kInvalidArgument, kRefusal);
    return response.body;
  }

  static std::string refuse_watch(const ApiRequest&) {
    return fmt::format(R"({{"result":{{"created":true}}}}{}{{"error":{{"message":"{}"}}}})", '\n',
                       kRefusal);
  }

  EtcdServer etcd;
  AuditLog audit_log{""};
  const HttpServer gateway{
      {parse_endpoint("127.0.0.1:0"),
       [](std::string_view, TokenSource) { return api::TokenInfo{.roles = {api::Role::kAdmin}}; }},
      {{Route::Method::kPost, "/v3/kv/range", std::bind_front(&EtcdClientTest::forward_range, this),
        kExemptCost},
       {Route::Method::kPost, "/v3/watch", refuse_watch, kExemptCost}},
      audit_log};
  EtcdClient client{{gateway.get_url()}};
};

TEST_F(EtcdClientTest, PagesShrinkUntilTheGatewayAcceptsThem) {
  std::vector<EtcdWrite> writes;
  std::vector<std::string> expected_keys;
  for (int index = 100; index < 200; ++index)
    writes.push_back(
        {expected_keys.emplace_back(fmt::format("/a/{}", index)), std::string(500, 1)});
  wait_until([&] { return EtcdClient({etcd.get_url()}).commit_writes(writes).has_value(); });
  std::vector<std::string> keys;
  client.read_prefix("/a/", [&](const EtcdEntry& entry) { keys.push_back(entry.key); });
  EXPECT_EQ(keys, expected_keys);
}

// A repeated watch would get the same message.
TEST_F(EtcdClientTest, WatchWithAnOversizedMessageIsRejected) {
  EXPECT_EQ(client.watch_range("/a/", "/a0", Revision{1}, [](const auto&) { return true; }),
            EtcdClient::WatchEnd::kRejected);
}

}  // namespace
}  // namespace keel::controller
