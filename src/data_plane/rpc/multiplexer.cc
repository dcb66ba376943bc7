#include "data_plane/rpc/multiplexer.h"

#include <algorithm>

#include "common/base/assert.h"
#include "data_plane/rpc/connection.h"

namespace keel::rpc {
namespace {

using qos::CoreScheduler;

// Once a step has sent this much prompt output, no bulk output joins it.
constexpr std::size_t kPromptStepBytes = 32 << 10;
// The kernel's time for a send, apart from that for its bytes.
constexpr Duration kSendCost = 4us;
constexpr std::size_t kSweepStepConnectionCount = 64;
// A receive step takes in more requests than a shard starts in an iteration, but ends in a flood.
constexpr int kStepBatchCountMax = 4;

// The estimated CPU time of a packet in the kernel and here, for the CoreScheduler.
Duration get_packet_cost(std::size_t packet_count, std::size_t byte_count) {
  return packet_count * 500ns + Duration{byte_count / 4};
}

}  // namespace

Multiplexer::Port::Port(Multiplexer& owner, std::unique_ptr<io::PacketPort> packet_port)
    : multiplexer(owner),
      port(std::move(packet_port)),
      receive_job([this] { return multiplexer.receive_packets(*this); }) {
  port->set_observer(*this);
}

// A packet's urgency is known only once it has been read. But on a busy core one is always waiting,
// so the requests of the last batch first get some time to finish.
void Multiplexer::Port::on_readable() {
  CoreScheduler& scheduler = multiplexer.scheduler_;
  // The requests of a burst that are still to be sent are more urgent than its first replies.
  const int step_count = scheduler.get_bursts().get_burst_count() > 0 ? 4 : 1;
  if (scheduler.get_time() >= receive_time + step_count * CoreScheduler::kStepCost) {
    scheduler.schedule(receive_job, qos::Priority::kHighest);
  } else {
    scheduler.schedule(receive_job, qos::Priority::kLowestTier, CoreScheduler::kStepCost);
  }
}

Multiplexer::Multiplexer(CoreScheduler& scheduler, BufferPool& buffers,
                         std::unique_ptr<StreamPort> stream_port, const Offer& offer)
    : scheduler_(scheduler),
      key_exchange_(offer),
      stream_port_(*stream_port),
      receiver_pools_{.buffers = buffers} {
  initialize_cipher_library();
  add_port(std::move(stream_port));
}

Multiplexer::~Multiplexer() {
  KEEL_ASSERT(get_connection_count() == 0);
  flush_ports();
}

io::PacketPort& Multiplexer::add_port(std::unique_ptr<io::PacketPort> port) {
  return *ports_.emplace_back(*this, std::move(port)).port;
}

bool Multiplexer::has_unread_input() const {
  return std::ranges::any_of(ports_, [](const Port& port) { return port.receive_job.is_linked(); });
}

std::uint32_t Multiplexer::add_connection(Connection& connection) {
  if (free_indexes_.empty()) {
    KEEL_ASSERT(connections_.size() < kConnectionCountMax);
    free_indexes_.push_back(connections_.size());
    connections_.emplace_back();
    key_addresses_.emplace_back();
  }
  const std::uint32_t index = free_indexes_.back();
  free_indexes_.pop_back();
  connections_[index] = &connection;
  key_addresses_[index] = connection.key_.get_state_address();
  get_timers().schedule(sweep_timer_, get_time() + kSweepInterval);
  std::uint32_t random_bits = 0;
  draw_secret_bytes(std::as_writable_bytes(std::span{&random_bits, 1}));
  return random_bits * static_cast<std::uint32_t>(kConnectionCountMax) + index;
}

void Multiplexer::remove_connection(std::uint32_t connection_id) {
  connections_[connection_id % kConnectionCountMax] = nullptr;
  free_indexes_.push_back(connection_id % kConnectionCountMax);
}

Connection* Multiplexer::find_connection(std::uint32_t connection_id) const {
  const std::size_t index = connection_id % kConnectionCountMax;
  Connection* const connection = index < connections_.size() ? connections_[index] : nullptr;
  return connection != nullptr && connection->get_id() == connection_id ? connection : nullptr;
}

void Multiplexer::send_handshake_packet(const Path& path, PacketType type,
                                        std::uint32_t connection_id, Bytes body,
                                        std::size_t packet_bytes, PacketKey* key) {
  const MutableBytes packet = path.port->start_packet(path.peer, packet_bytes).first(packet_bytes);
  std::ranges::fill(packet, std::byte{});
  MutableBytes space = packet;
  put_object(space, PacketHeader{.type = type,
                                 .packet_bytes = static_cast<std::uint16_t>(packet_bytes),
                                 .connection_id = connection_id});
  std::ranges::copy(body, space.begin());
  if (key != nullptr) key->seal_packet(packet, Role::kServer, 0);
  path.port->queue_packet(packet_bytes);
  ++statistics_.sent_packet_count;
  schedule_flush();
}

void Multiplexer::schedule_flush() {
  has_queued_packets_ = true;
  if (!is_in_job_) schedule_jobs();
}

void Multiplexer::flush_ports() {
  if (!std::exchange(has_queued_packets_, false)) return;
  for (const Port& port : ports_) port.port->flush_packets();
}

Duration Multiplexer::receive_packets(Port& port) {
  scheduler_.end_poll();
  port.receive_time = get_time();
  if (port.port.get() == &stream_port_)
    get_timers().schedule(sweep_timer_, get_time() + kSweepInterval);
  is_in_job_ = true;
  Duration cost{};
  for (int batch_count = 0; batch_count < kStepBatchCountMax; ++batch_count) {
    cost += read_batch(port);
    if (!on_packets(incoming_packets_)) break;
  }
  return cost + send_prompt_output();
}

Duration Multiplexer::read_batch(Port& port) {
  const std::span packets = port.port->receive_packets();
  batch_packet_count_ = packets.size();
  incoming_packets_.clear();
  std::size_t byte_count = 0;
  std::size_t previous_index = kConnectionCountMax;
  for (const io::ReceivedPacket& packet : packets) {
    byte_count += packet.bytes.size();
    PacketHeader header;
    if (Bytes bytes = packet.bytes;
        !take_object(bytes, header) || header.packet_bytes != packet.bytes.size()) {
      ++statistics_.truncated_packet_count;
      continue;
    }
    incoming_packets_.push_back({header, packet.bytes, {port.port.get(), packet.source}});
    // With hundreds of peers no connection is in the cache. This overlaps all their misses.
    const std::size_t index = header.connection_id % kConnectionCountMax;
    if (index != std::exchange(previous_index, index) && index < connections_.size() &&
        connections_[index] != nullptr) {
      connections_[index]->prefetch();
      PacketKey::prefetch_state(key_addresses_[index]);
    }
  }
  statistics_.received_packet_count += packets.size();
  return get_packet_cost(packets.size(), byte_count);
}

void Multiplexer::schedule_output(Connection& connection, OutputClass output_class) {
  if (connection.is_linked() && connection.output_class_ <= output_class) return;
  connection.unlink();
  connection.output_class_ = output_class;
  get_output_list(output_class).push_back(connection);
  if (!is_in_job_) schedule_jobs();
}

// The steps that produce prompt messages bound them. Were they to queue here, they would starve
// bulk.
Duration Multiplexer::send_prompt_output() {
  is_in_job_ = true;
  const std::uint64_t previous_packet_count = statistics_.sent_packet_count;
  std::size_t byte_count = 0;
  for (OutputList& list = get_output_list(OutputClass::kPrompt); !list.empty();)
    byte_count += take_front(list).send_packets(/*includes_bulk=*/byte_count < kPromptStepBytes);
  flush_ports();
  is_in_job_ = false;
  schedule_jobs();
  return get_packet_cost(statistics_.sent_packet_count - previous_packet_count, byte_count);
}

// The connections take turns. A flush after each burst keeps the port's buffer in the cache.
Duration Multiplexer::send_bulk_output(OutputClass output_class, qos::Job& job) {
  is_in_job_ = true;
  OutputList& list = get_output_list(output_class);
  Duration cost{};
  while (!list.empty() && cost < scheduler_.get_step_scale() * CoreScheduler::kStepCost / 2) {
    cost += kSendCost + Duration{take_front(list).send_packets(/*includes_bulk=*/true) / 8};
    flush_ports();
  }
  is_in_job_ = false;
  if (!list.empty()) scheduler_.schedule(job, qos::Priority::kBulk);
  schedule_jobs();
  return cost;
}

void Multiplexer::schedule_jobs() {
  using enum OutputClass;
  if (!get_output_list(kPrompt).empty() || has_queued_packets_)
    scheduler_.schedule(prompt_job_, qos::Priority::kHighest);
  // Full bursts go ahead of the steps that produce more, while their data is in the cache.
  if (!get_output_list(kFull).empty())
    scheduler_.schedule(full_job_, qos::Priority::kBulk, -CoreScheduler::kBatchDelay);
  if (!get_output_list(kPartial).empty())
    scheduler_.schedule(partial_job_, qos::Priority::kBulk, CoreScheduler::kBatchDelay);
}

// Visits each connection once in kSweepInterval, in steps that delay no request.
void Multiplexer::sweep_connections() {
  stream_port_.close_idle_streams();
  if (sweep_index_ >= connections_.size()) sweep_index_ = 0;
  const std::size_t end = std::min(sweep_index_ + kSweepStepConnectionCount, connections_.size());
  for (; sweep_index_ < end; ++sweep_index_) {
    if (connections_[sweep_index_] != nullptr) connections_[sweep_index_]->on_sweep();
  }
  if (get_connection_count() == 0 && !stream_port_.has_streams()) return;
  const Duration::rep step_count = connections_.size() / kSweepStepConnectionCount + 1;
  get_timers().schedule(sweep_timer_, get_time() + kSweepInterval / step_count);
}

}  // namespace keel::rpc
