#pragma once

#include <list>
#include <memory>

#include "common/base/time.h"

namespace keel::http {

// Owns a bounded number of a server's connections. Only the server's I/O thread may use it.
class ConnectionSet {
 public:
  class Entry {
   public:
    virtual ~Entry() = default;

    // Closes the socket and leaves the set, which may destroy this object.
    void close_connection();

   protected:
    bool is_open() const { return set_ != nullptr; }
    void set_timeout(Duration timeout) { deadline_ = BootClock::now() + timeout; }
    virtual void close_socket() = 0;

   private:
    friend class ConnectionSet;

    ConnectionSet* set_ = nullptr;
    std::list<std::shared_ptr<Entry>>::iterator position_;
    TimePoint deadline_ = kNever;
  };

  explicit ConnectionSet(std::size_t entry_count_max) : entry_count_max_(entry_count_max) {}

  // Makes `entry` the newest of this set, and removes it from its previous one. Above
  // entry_count_max, it closes the oldest entry, so idle clients cannot keep a new one out.
  void insert_entry(const std::shared_ptr<Entry>& entry);

  // Closes the entries whose deadline is not after `time`. kNever closes all.
  void close_expired_entries(TimePoint time);

 private:
  const std::size_t entry_count_max_;
  std::list<std::shared_ptr<Entry>> entries_;
};

}  // namespace keel::http
