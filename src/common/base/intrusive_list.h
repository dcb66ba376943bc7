#pragma once

#include <boost/intrusive/list.hpp>

namespace keel {

// Derive from ListNode<Tag> to be a member of one IntrusiveList<T, Tag> at a time. A node leaves
// its list when it is destroyed.
template <typename Tag = void>
using ListNode =
    boost::intrusive::list_base_hook<boost::intrusive::tag<Tag>,
                                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

template <typename T, typename Tag = void>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::base_hook<ListNode<Tag>>,
                                             boost::intrusive::constant_time_size<false>>;

template <typename List>
typename List::reference take_front(List& list) {
  auto& front = list.front();
  list.pop_front();
  return front;
}

// Appends `item`, unless it is already in a list of this kind.
template <typename List>
void link_once(List& list, typename List::reference item) {
  const auto node = List::value_traits::to_node_ptr(item);
  if (List::node_algorithms::inited(node)) list.push_back(item);
}

}  // namespace keel
