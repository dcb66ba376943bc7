// The XDP program. It redirects whole UDP datagrams for a queue's endpoint to that queue's AF_XDP
// socket, and passes every other frame to the kernel: ARP, TCP, other ports, IP fragments, and
// datagrams with IP options or extension headers.

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/udp.h>
// These two need the types of the headers above.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

enum {
  kQueueCountMax = 1024,   // Equals Program::kQueueCountMax.
  kFragmentMask = 0x3fff,  // The flag "more fragments" and the fragment offset.
};

// In network byte order. Program::redirect_endpoint writes it.
struct endpoint {
  __u32 address[4];  // IPv6, or an IPv4-mapped IPv6 address.
  __u32 port;
};

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(max_entries, kQueueCountMax);
  __type(key, __u32);
  __type(value, struct endpoint);
} endpoints SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_XSKMAP);
  __uint(max_entries, kQueueCountMax);
  __type(key, __u32);
  __type(value, __u32);
} sockets SEC(".maps");

static __always_inline int matches_ipv4(const struct iphdr* header, const void* end,
                                        const struct endpoint* endpoint) {
  const struct udphdr* udp = (const void*)(header + 1);
  return (const void*)(udp + 1) <= end && header->ihl == sizeof *header / 4 &&
         header->protocol == IPPROTO_UDP && (header->frag_off & bpf_htons(kFragmentMask)) == 0 &&
         udp->dest == endpoint->port && endpoint->address[2] == bpf_htonl(0xffff) &&
         header->daddr == endpoint->address[3];
}

static __always_inline int matches_ipv6(const struct ipv6hdr* header, const void* end,
                                        const struct endpoint* endpoint) {
  const struct udphdr* udp = (const void*)(header + 1);
  const __u32* address = header->daddr.in6_u.u6_addr32;
  return (const void*)(udp + 1) <= end && header->nexthdr == IPPROTO_UDP &&
         udp->dest == endpoint->port && address[0] == endpoint->address[0] &&
         address[1] == endpoint->address[1] && address[2] == endpoint->address[2] &&
         address[3] == endpoint->address[3];
}

SEC("xdp.frags")
int keel_redirect(struct xdp_md* context) {
  const struct ethhdr* ethernet = (const void*)(long)context->data;
  const void* end = (const void*)(long)context->data_end;
  const void* ip = ethernet + 1;
  const __u32 queue_index = context->rx_queue_index;
  const struct endpoint* endpoint = bpf_map_lookup_elem(&endpoints, &queue_index);
  if (!endpoint || ip > end) return XDP_PASS;
  if ((ethernet->h_proto == bpf_htons(ETH_P_IP) && matches_ipv4(ip, end, endpoint)) ||
      (ethernet->h_proto == bpf_htons(ETH_P_IPV6) && matches_ipv6(ip, end, endpoint))) {
    return bpf_redirect_map(&sockets, queue_index, XDP_PASS);
  }
  return XDP_PASS;
}
