#include "control_plane/http/connection_set.h"

#include <utility>

namespace keel::http {

void ConnectionSet::Entry::close_connection() {
  if (!is_open()) return;
  close_socket();
  std::exchange(set_, nullptr)->entries_.erase(position_);
}

void ConnectionSet::insert_entry(const std::shared_ptr<Entry>& entry) {
  if (entry->is_open()) entry->set_->entries_.erase(entry->position_);
  entry->set_ = this;
  entry->position_ = entries_.insert(entries_.end(), entry);
  if (entries_.size() > entry_count_max_) entries_.front()->close_connection();
}

void ConnectionSet::close_expired_entries(TimePoint time) {
  for (auto position = entries_.begin(); position != entries_.end();) {
    Entry& entry = **position++;
    if (entry.deadline_ <= time) entry.close_connection();
  }
}

}  // namespace keel::http
