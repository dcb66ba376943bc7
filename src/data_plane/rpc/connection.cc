#include "data_plane/rpc/connection.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

namespace keel::rpc {
namespace {

// A burst is the packets of one send with GSO. The kernel's time for a send, apart from that for
// its bytes, equals that for 60 KiB. See journal/bulk-transfers.md.
constexpr std::size_t kBurstBytesMax = 65'507;
constexpr std::size_t kBurstPacketCountMax = 64;
// Prompt messages of this total size stop waiting for others, because their packets are full.
constexpr std::size_t kSharedBytesMax = 16 << 10;

}  // namespace

Connection::Connection(Multiplexer& multiplexer, Role role)
    : multiplexer_(multiplexer),
      sender_(multiplexer.sender_pools_),
      role_(role),
      id_(multiplexer.add_connection(*this)),
      receiver_(multiplexer.receiver_pools_),
      cold_(std::make_unique<ColdState>(*this)) {}

Connection::ColdState::ColdState(Connection& connection)
    : slack_timer([&connection] {
        connection.waits_for_slack_ = false;
        connection.schedule_output();
      }),
      loss_timer([&connection] {
        connection.detect_losses();
        connection.schedule_output();
      }) {}

Connection::~Connection() { multiplexer_.remove_connection(id_); }

void Connection::start_session(const PacketKey::Secret& secret, std::uint32_t peer_id,
                               const Path& path) {
  key_.set_secret(secret);
  peer_id_ = peer_id;
  path_ = path;
  packet_bytes_ = kBasePacketBytes;
  next_packet_number_ = kFirstNumber;
}

void Connection::end_session() {
  unlink();
  sender_.clear();
  receiver_.clear();
  received_packets_ = {};
  end_slack();
  cold_->loss_timer.cancel();
  is_ack_due_ = has_unacknowledged_input_ = false;
  multiplexer_.remove_connection(id_);
  id_ = multiplexer_.add_connection(*this);
}

std::optional<std::uint64_t> Connection::open_packet(const PacketHeader& header,
                                                     MutableBytes packet) {
  const std::uint64_t number = expand_number(header.number, received_packets_.get_end());
  const Role peer_role = role_ == Role::kClient ? Role::kServer : Role::kClient;
  if (packet.size() < sizeof(header) + sizeof(Tag) || !key_.open_packet(packet, peer_role, number))
    return std::nullopt;
  return number;
}

ReceiveResult Connection::receive_packet(const PacketHeader& header, Bytes packet,
                                         const Path& source,
                                         std::optional<std::uint64_t> opened_number) {
  Statistics& statistics = multiplexer_.statistics_;
  if (!opened_number) {
    ++statistics.forged_packet_count;
    return ReceiveResult::kForged;
  }
  const std::uint64_t number = *opened_number;
  if (received_packets_.contains(number)) {
    ++statistics.replayed_packet_count;
    return ReceiveResult::kReplayed;
  }

  Arrival arrival{header, source, /*is_newest=*/number >= received_packets_.get_end(),
                  /*follows_gap=*/number > received_packets_.get_end()};
  Bytes body = packet.subspan(sizeof(header), packet.size() - sizeof(header) - sizeof(Tag));
  const std::uint64_t tracked_from = expand_number(header.tracked_from, number);
  if (tracked_from > number || !read_acknowledgment(header, body, arrival.ack)) {
    ++statistics.protocol_violation_count;
    return ReceiveResult::kViolation;
  }
  statistics.lost_packet_count += arrival.ack.lost_packet_count;
  if (!received_packets_.insert(number, tracked_from, get_time())) {
    request_ack();  // The peer will repeat this packet's fragments.
    return ReceiveResult::kAccepted;
  }

  is_ack_due_ |= (header.flags & kFlagAckRequested) != 0;
  const bool has_fragments = header.type == PacketType::kData && !body.empty();
  has_unacknowledged_input_ |= has_fragments;

  on_arrival(arrival);
  if (has_missing_packets()) detect_losses();
  // The answer has reported the gaps. A further packet, on another path, could make it a replay.
  if (header.type == PacketType::kProbe) is_ack_due_ = false;
  if (has_fragments && !receiver_.receive_fragments(body, *this)) {
    ++statistics.protocol_violation_count;
    return ReceiveResult::kViolation;
  }
  schedule_output();
  return ReceiveResult::kAccepted;
}

void Connection::detect_losses() {
  const std::uint64_t lost_count = received_packets_.detect_losses(get_time());
  multiplexer_.get_timers().schedule(cold_->loss_timer, received_packets_.get_loss_deadline());
  if (lost_count == 0) return;
  is_ack_due_ = true;
  on_missing_packets(lost_count);
}

bool Connection::read_acknowledgment(const PacketHeader& header, Bytes& body,
                                     MessageSender::AckResult& ack) {
  const std::uint64_t received_below = expand_number(header.received_below, next_packet_number_);
  std::uint64_t end = received_below;
  boost::container::static_vector<NumberSet::Range, kAckRangeCountMax> ranges;
  if ((header.flags & kFlagAckRanges) != 0) {
    std::uint32_t range_count = 0;
    if (!take_object(body, range_count) || range_count > kAckRangeCountMax) return false;
    for (AckRange range; ranges.size() < range_count; end = ranges.back().end) {
      if (!take_object(body, range)) return false;
      ranges.push_back({expand_number(range.begin, end), expand_number(range.end, end)});
      if (ranges.back().begin <= end || ranges.back().end <= ranges.back().begin) return false;
    }
  }
  if (end > next_packet_number_) return false;
  ack = sender_.record_acknowledgment(received_below, {ranges.data(), ranges.size()});
  return true;
}

MessageId Connection::send_message(HeadParts head, const Buffer& data, const SendOptions& options,
                                   Duration slack) {
  const bool is_first_unsent = sender_.get_unsent_bytes() == 0;
  if (is_first_unsent) PacketKey::prefetch_state(key_.get_state_address());
  const MessageId id = sender_.add_message(head, data, options);
  if (slack > Duration{} && (is_first_unsent || waits_for_slack_) &&
      sender_.get_unsent_prompt_bytes() < kSharedBytesMax) {
    cold_->slack = is_first_unsent ? slack : std::min(slack, cold_->slack);
    waits_for_slack_ = true;
    multiplexer_.get_timers().schedule(cold_->slack_timer, get_time() + slack);
  } else {
    end_slack();
  }
  schedule_output();
  return id;
}

void Connection::end_slack() {
  if (std::exchange(waits_for_slack_, false)) cold_->slack_timer.cancel();
}

void Connection::request_ack() {
  is_ack_due_ = true;
  schedule_output();
}

std::size_t Connection::get_burst_packet_count() const {
  return std::min(kBurstBytesMax / packet_bytes_, kBurstPacketCountMax);
}

bool Connection::has_full_burst() const {
  constexpr std::size_t kOverheadBytes =
      sizeof(PacketHeader) + sizeof(FragmentHeader) + sizeof(Tag);
  return sender_.get_unsent_bulk_bytes() >=
         get_burst_packet_count() * (packet_bytes_ - kOverheadBytes);
}

void Connection::schedule_output() {
  if (is_ack_due_ || sender_.has_lost_fragments() ||
      (sender_.has_prompt_output() && !waits_for_slack_)) {
    return multiplexer_.schedule_output(*this, OutputClass::kPrompt);
  }
  if (!sender_.has_bulk_output()) return;
  if (has_full_burst()) {
    multiplexer_.schedule_output(*this, OutputClass::kFull);
  } else if (!waits_for_slack_) {
    multiplexer_.schedule_output(*this, OutputClass::kPartial);
  }
}

std::size_t Connection::send_packets(bool includes_bulk) {
  const std::size_t burst_packet_count =
      includes_bulk && sender_.has_bulk_output() ? get_burst_packet_count() : 0;
  // The window is tested once a packet, because only full packets can share a burst. A large one is
  // tested once a burst, because it would otherwise cut most bursts short.
  const bool completes_burst = sender_.get_window_bytes() >= 2 * kBurstBytesMax;
  const std::size_t bulk_bytes = std::min<std::uint64_t>(
      sender_.get_unsent_bulk_bytes(), burst_packet_count > 0 ? sender_.get_window_bytes() : 0);
  path_.port->expect_packets((sender_.get_unsent_prompt_bytes() + bulk_bytes) / packet_bytes_ + 1);
  std::size_t byte_count = 0;
  for (std::size_t index = 0;; ++index) {
    const bool is_in_burst = index < burst_packet_count && sender_.get_unsent_bulk_bytes() > 0;
    const bool admits_bulk = !sender_.is_window_full() || (is_in_burst && completes_burst);
    if (!is_ack_due_ && !sender_.has_prompt_output() && !(is_in_burst && admits_bulk)) break;
    const MutableBytes buffer = path_.port->start_packet(path_.peer, packet_bytes_);
    PacketHeader header = start_header(PacketType::kData);
    MutableBytes space =
        buffer.subspan(sizeof(header), packet_bytes_ - sizeof(header) - sizeof(Tag));
    if (index == 0 && has_missing_packets())
      write_ack_ranges(received_packets_.get_ranges_after_losses(), header, space);
    is_ack_due_ = has_unacknowledged_input_ = false;
    DeferredCopies copies;
    space = space.subspan(
        sender_.write_fragments(space, admits_bulk, next_packet_number_, header.flags, copies));
    finish_packet(header, buffer.first(packet_bytes_ - space.size()), *path_.port, copies);
    byte_count += header.packet_bytes;
  }
  // The rest of the newest messages starts the next batch.
  if (waits_for_slack_) {
    cold_->slack_timer.cancel();
    waits_for_slack_ = sender_.get_unsent_bulk_bytes() > 0;
    if (waits_for_slack_)
      multiplexer_.get_timers().schedule(cold_->slack_timer, get_time() + cold_->slack);
  }
  schedule_output();
  return byte_count;
}

Tag Connection::send_control_packet(PacketType type, const Path& path, std::size_t packet_bytes,
                                    std::uint8_t flags) {
  const std::size_t bytes_max = std::max(packet_bytes, kBasePacketBytes);
  const MutableBytes buffer = path.port->start_packet(path.peer, bytes_max).first(bytes_max);
  PacketHeader header = start_header(type);
  header.flags = flags;
  MutableBytes space = buffer.subspan(sizeof(header), bytes_max - sizeof(header) - sizeof(Tag));
  // A timeout has already waited for the packets that are only late.
  write_ack_ranges(received_packets_.get_ranges(), header, space);

  const std::size_t used_bytes = bytes_max - space.size() + sizeof(id_);
  const MutableBytes packet = buffer.first(std::max(used_bytes, packet_bytes));
  const std::size_t padding_bytes = packet.size() - used_bytes;
  std::ranges::fill(space.first(padding_bytes), std::byte{});
  space = space.subspan(padding_bytes);
  put_object(space, id_);
  return finish_packet(header, packet, *path.port);
}

PacketHeader Connection::start_header(PacketType type) {
  return {.type = type,
          .connection_id = peer_id_,
          .number = static_cast<std::uint32_t>(next_packet_number_),
          .tracked_from = static_cast<std::uint32_t>(sender_.get_tracked_from(next_packet_number_)),
          .received_below = static_cast<std::uint32_t>(received_packets_.get_first_missing())};
}

// The lowest ranges alone are also a true report, only an older one.
void Connection::write_ack_ranges(std::span<const NumberSet::Range> ranges, PacketHeader& header,
                                  MutableBytes& space) {
  if (ranges.empty()) return;
  header.flags |= kFlagAckRanges;
  const std::uint32_t range_count = std::min(ranges.size(), kAckRangeCountMax);
  put_object(space, range_count);
  for (const NumberSet::Range& range : ranges.first(range_count)) {
    put_object(space, AckRange{static_cast<std::uint32_t>(range.begin),
                               static_cast<std::uint32_t>(range.end)});
  }
}

Tag Connection::finish_packet(PacketHeader& header, MutableBytes packet, io::PacketPort& port,
                              const DeferredCopies& copies) {
  header.packet_bytes = packet.size();
  complete_header(header);
  MutableBytes front = packet;
  put_object(front, header);
  const Tag tag = key_.seal_packet(packet, role_, next_packet_number_++, copies);
  port.queue_packet(packet.size());
  ++multiplexer_.statistics_.sent_packet_count;
  multiplexer_.schedule_flush();
  return tag;
}

}  // namespace keel::rpc
