#include "front_ends/nvme/address.h"
#include "unit/nvme/export_fixture.h"

namespace keel::nvme {
namespace {

using enum CommandStatus;

class AssociationTest : public ExportFixture {
 protected:
  std::vector<std::byte> identify(Initiator& host, IdentifyType type) {
    Submission submission = make_admin_command(AdminOpcode::kIdentify, static_cast<int>(type));
    submission.namespace_id = kNamespaceId;
    return run_command(host, 0, submission, std::vector<std::byte>(4096)).data;
  }

  std::uint64_t get_reported_size(Initiator& host) {
    return load_object<std::uint64_t>(identify(host, IdentifyType::kNamespace)) * kSectorBytes;
  }

  void resize_volume(std::size_t size_bytes) {
    volume_.resize(size_bytes);
    disk_.nvme_export.on_volume_change();
    run_until_idle();
  }

  // Returns the last PDU that the export has sent.
  static Pdu get_last_pdu(const Channel& channel) {
    Pdu pdu;
    for (Bytes output = channel.output; !output.empty();) {
      const ParseResult result = parse_pdu(output, {}, kDataBytesMax);
      pdu = result.pdu.value();
      output = output.subspan(result.size_bytes);
    }
    return pdu;
  }

  Completion try_connect(const ConnectParameters& parameters) {
    Channel& channel = disk_.connect();
    write_handshake(channel, parameters);
    run_until_idle();
    const auto completion = get_last_pdu(channel).get_header<Completion>();
    EXPECT_EQ(channel.is_server_closed(), completion.get_status() != kSuccess);
    return completion;
  }

  // Returns an I/O queue without an Initiator.
  Channel& connect_raw_queue(const Initiator& host, std::uint16_t queue_id,
                             const Initialization& initialization = {}) {
    Channel& channel = disk_.connect();
    write_handshake(channel, {.queue_id = queue_id,
                              .controller_id = host.get_controller_id(),
                              .initialization = initialization});
    run_until_idle();
    channel.output.clear();
    return channel;
  }
};

TEST_F(AssociationTest, ControllerShowsOnlyThePublicNqn) {
  const std::vector<std::byte> page =
      identify(connect_host({.subsystem_nqn = "secret"}), IdentifyType::kController);
  const std::string_view text{reinterpret_cast<const char*>(page.data()), page.size()};
  EXPECT_EQ(text.substr(4, 25), "serial              Keel ");
  EXPECT_EQ(text.substr(768, 7), std::string_view("public\0", 7));
  EXPECT_EQ(text.find("secret"), std::string_view::npos);
}

TEST_F(AssociationTest, ResizeCompletesAnEventRequestOnceTheSizeIsRecorded) {
  Initiator& host = connect_host();
  run_command(host, 0,
              make_admin_command(AdminOpcode::kSetFeatures, static_cast<int>(Feature::kAsyncEvents),
                                 kNamespaceNotices));
  const TestCommand& first =
      run_command(host, 0, make_admin_command(AdminOpcode::kAsyncEventRequest));
  volume_.has_recorded_size = false;
  resize_volume(2 * kVolumeBytes);
  EXPECT_EQ(first.get_status(), std::nullopt);
  EXPECT_EQ(get_reported_size(host), kVolumeBytes);

  volume_.has_recorded_size = true;
  resize_volume(2 * kVolumeBytes);
  ASSERT_EQ(first.get_status(), kSuccess);
  EXPECT_EQ(first.completion->result, kNamespaceChangeEvent);
  EXPECT_EQ(get_reported_size(host), 2 * kVolumeBytes);

  const TestCommand& second =
      run_command(host, 0, make_admin_command(AdminOpcode::kAsyncEventRequest));
  const Submission get_log =
      make_admin_command(AdminOpcode::kGetLogPage, static_cast<int>(LogPage::kChangedNamespaces));
  EXPECT_EQ(
      load_object<std::uint32_t>(run_command(host, 0, get_log, std::vector<std::byte>(4)).data),
      kNamespaceId);
  EXPECT_EQ(second.get_status(), std::nullopt);
  resize_volume(3 * kVolumeBytes);
  EXPECT_EQ(second.get_status(), kSuccess);
}

TEST_F(AssociationTest, ReplacedHostsGetErrorsBesideTheCurrentHost) {
  Initiator& first = connect_host({.host_nqn = "replaced 1"});
  Initiator& host = connect_host();
  Initiator& second = connect_host({.host_nqn = "replaced 2"});
  const TestCommand& write = start_write(host, 0, 1, 1);
  for (Initiator* replaced_host : {&first, &second}) {
    EXPECT_GE(replaced_host->get_controller_id(), kFencedControllerIdMin);
    const TestCommand& late_write = start_write(*replaced_host, 0, 1, 2);
    const TestCommand& read = start_read(*replaced_host, 0, 1);
    run_until_idle();
    EXPECT_EQ(late_write.get_status(), kOperationDenied);
    EXPECT_EQ(read.get_status(), kOperationDenied);
    EXPECT_EQ(read.data, make_sectors(1, 0xee));
  }
  EXPECT_EQ(write.get_status(), kSuccess);
  EXPECT_EQ(get_first_byte(0), 1);
  EXPECT_LT(host.get_controller_id(), kFencedControllerIdMin);
  EXPECT_EQ(disk_.nvme_export.get_connection_count(), host.get_queues().size());
  EXPECT_EQ(
      try_connect(
          {.queue_id = 2, .controller_id = host.get_controller_id(), .host_nqn = "replaced 1"})
          .get_status(),
      kControllerBusy);
}

TEST_F(AssociationTest, ReplacedHostsCannotTakeTheConnectionsOfTheCurrentHost) {
  for (std::size_t index = 0; index < kOptions.export_connection_count_max; ++index)
    ASSERT_EQ(try_connect({.host_nqn = "replaced " + std::to_string(index)}).get_status(),
              kSuccess);
  EXPECT_EQ(try_connect({.host_nqn = "replaced last"}).get_status(), kControllerBusy);
  const TestCommand& write = start_write(connect_host(), 0, 1, 1);
  run_until_idle();
  EXPECT_EQ(write.get_status(), kSuccess);
}

TEST_F(AssociationTest, OldCommandsNeverFollowThoseOfTheNextAssociation) {
  Initiator& old_host = connect_host({.io_queue_count = 2});
  volume_.is_paused = true;
  volume_.request_count_max = 1;
  start_write(old_host, 0, 1, 1);  // The volume accepts it.
  start_write(old_host, 1, 1, 1);  // It waits for the volume.
  run_until_idle();
  Initiator& new_host = connect_host();
  write_command(*channels_[2], make_io_command(IoOpcode::kWrite, 2, 1), make_sectors(1, 1));
  const TestCommand& write = start_write(new_host, 0, 1, 2);
  run_until_idle();
  volume_.is_paused = false;
  advance_time(1s);

  EXPECT_EQ(write.get_status(), kSuccess);
  EXPECT_EQ(get_first_byte(0), 2);
  EXPECT_EQ(get_first_byte(1), 0);
  EXPECT_EQ(get_first_byte(2), 0);
  EXPECT_EQ(commands_[0].get_status(), kHostPathError);
  EXPECT_EQ(disk_.nvme_export.get_connection_count(), 2);
}

TEST_F(AssociationTest, OldDeallocationStopsBeforeItsNextRange) {
  const std::array<SectorRange, 2> ranges{{{0, 1, 0}, {0, 1, 1}}};
  connect_host();
  volume_.is_paused = true;
  write_command(*channels_[1], make_deallocation(2), std::as_bytes(std::span{ranges}));
  run_until_idle();
  start_write(connect_host(), 1, 1, 2);
  run_until_idle();
  volume_.is_paused = false;
  run_until_idle();
  EXPECT_EQ(get_first_byte(1), 2);
}

TEST_F(AssociationTest, IoQueueJoinsOnlyItsOwnEnabledController) {
  EXPECT_EQ(try_connect({.queue_id = 1, .controller_id = 1}).get_status(), kControllerBusy);
  const auto old_id = static_cast<std::uint16_t>(try_connect({}).result);
  EXPECT_EQ(try_connect({.queue_id = 1, .controller_id = old_id}).get_status(), kControllerBusy);
  const std::uint16_t id = connect_host().get_controller_id();
  for (const ConnectParameters& parameters :
       {ConnectParameters{2, old_id},
        {1, id},
        {.queue_id = 2, .controller_id = id, .host_nqn = "b"}}) {
    EXPECT_EQ(try_connect(parameters).get_status(), kControllerBusy);
  }
  EXPECT_EQ(try_connect({2, id}).get_status(), kSuccess);
}

TEST_F(AssociationTest, InvalidConnectLeavesTheAssociationAlone) {
  Initiator& host = connect_host();
  EXPECT_EQ(try_connect({.queue_id = kIoQueueCountMax + 1}).result, kInvalidQueueId);
  EXPECT_EQ(try_connect({.controller_id = 1}).result, kInvalidControllerId);
  for (const std::uint32_t depth : {1, kQueueDepthMax + 1, 65536})
    EXPECT_EQ(try_connect({.queue_depth = depth}).result, kInvalidQueueDepth);
  for (const char* host_nqn : {"", "a\nb"})
    EXPECT_EQ(try_connect({.host_nqn = host_nqn}).result, kInvalidHost);
  EXPECT_FALSE(host.get_queues()[0].is_closed());
}

TEST_F(AssociationTest, SilentHostLosesItsAssociation) {
  Initiator& host = connect_host({.keep_alive_timeout_ms = 5000});
  for (int index = 0; index < 3; ++index) {
    advance_time(5s);
    EXPECT_EQ(run_command(host, 0, make_admin_command(AdminOpcode::kKeepAlive)).get_status(),
              kSuccess);
  }
  advance_time(6s);
  EXPECT_EQ(disk_.nvme_export.get_connection_count(), 0);
}

TEST_F(AssociationTest, ResetAndShutdownEndTheIoQueues) {
  for (const std::uint32_t configuration : {0U, kEnable | 1U << 14}) {
    Initiator& host = connect_host();
    EXPECT_EQ(run_command(host, 0, make_configuration(configuration)).get_status(), kSuccess);
    EXPECT_EQ(disk_.nvme_export.get_connection_count(), 1);
  }
}

TEST_F(AssociationTest, HostSeesTheCloseOnlyAfterItsLastWriteHasEnded) {
  Initiator& host = connect_host();
  volume_.is_paused = true;
  const TestCommand& write = start_write(host, 0, 1, 1);
  run_until_idle();
  disk_.nvme_export.close();
  run_until_idle();
  EXPECT_FALSE(host.get_queues()[0].is_closed());
  volume_.is_paused = false;
  run_until_idle();
  EXPECT_EQ(write.get_status(), kHostPathError);
  EXPECT_THROW(connect_host(), Error);
}

TEST_F(AssociationTest, MalformedPduEndsOnlyItsConnection) {
  Initiator& host = connect_host();
  const auto expect_termination = [&](Channel& channel, FatalError expected) {
    run_until_idle();
    EXPECT_TRUE(channel.is_server_closed());
    EXPECT_EQ(parse_pdu(Bytes{channel.output}.last(24), {}, 0)
                  .pdu.value()
                  .get_header<Termination>()
                  .error,
              expected);
  };
  for (const auto& [header, error] :
       {std::pair{CommonHeader{PduType{0x55}, 0, 72, 0, 72}, FatalError::kInvalidHeader},
        {{PduType::kCommand, 0, 24, 0, 72}, FatalError::kInvalidHeader},
        {{PduType::kCommand, 0, 72, 0, 8}, FatalError::kInvalidHeader},
        {{PduType::kCommand, 0, 72, 8, 80}, FatalError::kInvalidHeader},
        {{PduType::kCommand, 0, 72, 72, UINT32_MAX}, FatalError::kDataLimitExceeded},
        {{PduType::kHostData, 0, 24, 24, 28}, FatalError::kInvalidHeader},
        {{PduType::kResponse, 0, 24, 0, 24}, FatalError::kSequenceError}}) {
    Channel& channel = connect_raw_queue(host, 2);
    channel.write_object(header);
    channel.write(make_sectors(1));
    expect_termination(channel, error);
  }

  constexpr std::uint8_t kDigests = kHasHeaderDigest | kHasDataDigest;
  for (const std::size_t offset_from_end : {20U, 4 + kSectorBytes + 20}) {
    Channel& channel = connect_raw_queue(host, 2, {.digests = kDigests});
    write_command(channel, make_io_command(IoOpcode::kWrite, 0, 1), make_sectors(1, 1), {kDigests});
    channel.input[channel.input.size() - offset_from_end] ^= std::byte{1};
    expect_termination(channel, FatalError::kDigestError);
  }

  Channel& channel = connect_raw_queue(host, 2);
  Submission write = make_io_command(IoOpcode::kWrite, 0, 1);
  write.data.length_bytes = kSectorBytes;
  write_command(channel, write);
  write_pdu(channel, PduType::kHostData, DataHeader{.length_bytes = 1024}, make_sectors(2, 1));
  expect_termination(channel, FatalError::kDataOutOfRange);

  EXPECT_EQ(volume_.submission_count, 0);
  const TestCommand& read = start_read(host, 0, 1);
  run_until_idle();
  EXPECT_EQ(read.get_status(), kSuccess);
}

TEST_F(AssociationTest, DataHasTheHostsAlignmentAndResponsesTheQueueHead) {
  Channel& channel = connect_raw_queue(connect_host(), 2, {.data_alignment = 31});
  Submission read = make_io_command(IoOpcode::kRead, 0, 1);
  read.data.length_bytes = kSectorBytes;
  for (std::uint16_t count = 2; count < 40; ++count) {
    channel.output.clear();
    write_command(channel, read);
    run_until_idle();
    EXPECT_EQ(load_object<CommonHeader>(channel.output).data_offset_bytes, 128);
    EXPECT_EQ(get_last_pdu(channel).get_header<Completion>().queue_head, count % 16);
  }
}

TEST(AddressTest, UriHasTheEndpointAndTheNqn) {
  const std::string nqn = generate_secret_nqn();
  EXPECT_THAT(nqn, testing::MatchesRegex("nqn.2014-08.org.nvmexpress:uuid:[0-9a-f-]{36}"));
  EXPECT_NE(nqn, generate_secret_nqn());
  EXPECT_NE(nqn, get_public_nqn(nqn));
  const Address address = parse_uri(format_uri({parse_endpoint("[::1]:420"), nqn}));
  EXPECT_EQ(to_string(address.endpoint), "[::1]:420");
  EXPECT_EQ(address.nqn, nqn);
  for (const char* uri : {"", "nbd://127.0.0.1:1/a", "nvme+tcp://127.0.0.1:1", "nvme+tcp://a/b"})
    EXPECT_THROW(parse_uri(uri), Error);
}

}  // namespace
}  // namespace keel::nvme
