// Times the candidates for the packets' MAC, with one warm key and with 600 keys that have left the
// core's L1 and L2 caches. See journal/packet-authentication.md.
//
//   g++ -std=c++20 -O2 packet_macs.cc -lIPSec_MB -lgcrypt -lcrypto -lnettle
#include <gcrypt.h>
#include <intel-ipsec-mb.h>
#include <nettle/gcm.h>
#include <nettle/umac.h>
#include <openssl/evp.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <numeric>
#include <random>
#include <vector>

constexpr int kKeyCount = 600;
alignas(64) unsigned char packet[9000], key[32] = {1}, nonce[16], tag[16];
std::vector<char> filler(4 << 20);

double get_nanoseconds() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

template <typename Compute>
void measure(const char* name, Compute compute) {
  std::printf("%-28s", name);
  std::vector<int> order(kKeyCount);
  std::iota(order.begin(), order.end(), 0);
  std::mt19937 random;
  for (const bool is_cold : {false, true}) {
    for (const int size : {128, 1456, 4256}) {
      std::vector<double> times;
      for (int round = 0; round < 41; ++round) {
        std::ranges::shuffle(order, random);
        for (std::size_t index = 0; is_cold && index < filler.size(); index += 64) ++filler[index];
        const double start = get_nanoseconds();
        for (const int index : order) {
          nonce[0] =
              ++nonce[1] ^ tag[0];  // Each call depends on the last, so misses do not overlap.
          compute(is_cold ? (index + (tag[0] == 1 && tag[1] == 2 && tag[2] == 3)) % kKeyCount : 0,
                  size);
        }
        times.push_back((get_nanoseconds() - start) / kKeyCount);
      }
      std::ranges::sort(times);
      std::printf(" %6.0f", times[times.size() / 2]);
    }
  }
  std::puts("");
}

int main() {
  std::puts("ns                           warm: 128 1456 4256   cold: 128 1456 4256");
  for (const bool is_best : {true, false}) {
    IMB_MGR* const manager = alloc_mb_mgr(0);
    const double start = get_nanoseconds();
    is_best ? init_mb_mgr_auto(manager, nullptr) : init_mb_mgr_avx2(manager);
    std::printf("init %.0f us, manager %zu bytes\n", (get_nanoseconds() - start) / 1e3,
                imb_get_mb_mgr_size());
    std::vector<gcm_key_data> keys(kKeyCount);
    for (auto& entry : keys) IMB_AES128_GCM_PRE(manager, key, &entry);
    gcm_context_data context;
    measure(is_best ? "ipsec-mb GMAC" : "ipsec-mb GMAC, AVX2", [&](int index, int size) {
      IMB_AES128_GMAC_INIT(manager, &keys[index], &context, nonce, 12);
      IMB_AES128_GMAC_UPDATE(manager, &keys[index], &context, packet, size);
      IMB_AES128_GMAC_FINALIZE(manager, &keys[index], &context, tag, 16);
    });
    measure("  GCM, all additional data", [&](int index, int size) {
      IMB_AES128_GCM_ENC(manager, &keys[index], &context, packet, packet, 0, nonce, packet, size,
                         tag, 16);
    });
    measure("  GCM, encrypting", [&](int index, int size) {
      IMB_AES128_GCM_ENC(manager, &keys[index], &context, packet + 16, packet + 16, size - 16,
                         nonce, packet, 16, tag, 16);
    });
    measure("  GMAC, prefetched key", [&](int index, int size) {
      for (int offset = size > 256 ? 0 : 0; offset < 1024; offset += 64)
        __builtin_prefetch((char*)&keys[index] + offset);
      IMB_AES128_GMAC_INIT(manager, &keys[index], &context, nonce, 12);
      IMB_AES128_GMAC_UPDATE(manager, &keys[index], &context, packet, size);
      IMB_AES128_GMAC_FINALIZE(manager, &keys[index], &context, tag, 16);
    });
  }
  gcry_check_version(nullptr);
  for (const int algorithm : {GCRY_MAC_GMAC_AES, GCRY_MAC_POLY1305_AES}) {
    std::vector<gcry_mac_hd_t> handles(kKeyCount);
    const bool is_gmac = algorithm == GCRY_MAC_GMAC_AES;
    for (auto& handle : handles) {
      gcry_mac_open(&handle, algorithm, 0, nullptr);
      gcry_mac_setkey(handle, key, is_gmac ? 16 : 32);
    }
    measure(is_gmac ? "libgcrypt GMAC" : "libgcrypt Poly1305-AES", [&](int index, int size) {
      std::size_t tag_bytes = 16;
      gcry_mac_setiv(handles[index], nonce, is_gmac ? 12 : 16);
      gcry_mac_write(handles[index], packet, size);
      gcry_mac_read(handles[index], tag, &tag_bytes);
    });
  }
  std::vector<EVP_CIPHER_CTX*> contexts(kKeyCount);
  for (auto& context : contexts)
    EVP_EncryptInit_ex(context = EVP_CIPHER_CTX_new(), EVP_aes_128_gcm(), nullptr, key, nonce);
  measure("OpenSSL EVP GMAC", [&](int index, int size) {
    int length;
    EVP_EncryptInit_ex(contexts[index], nullptr, nullptr, nullptr, nonce);
    EVP_EncryptUpdate(contexts[index], nullptr, &length, packet, size);
    EVP_EncryptFinal_ex(contexts[index], tag, &length);
    EVP_CIPHER_CTX_ctrl(contexts[index], EVP_CTRL_GCM_GET_TAG, 16, tag);
  });
  std::vector<umac64_ctx> umacs(kKeyCount);
  for (auto& context : umacs) umac64_set_key(&context, key);
  measure("Nettle UMAC-64", [&](int index, int size) {
    umac64_set_nonce(&umacs[index], 8, nonce);
    umac64_update(&umacs[index], size, packet);
    umac64_digest(&umacs[index], 8, tag);
  });
  double start = get_nanoseconds();
  EVP_PKEY* pair = nullptr;
  for (int index = 0; index < 1000; ++index)
    pair = EVP_PKEY_new_raw_private_key(EVP_PKEY_X25519, nullptr, key, 32);
  std::printf("X25519 key %.1f us\n", (get_nanoseconds() - start) / 1e6);
  start = get_nanoseconds();
  for (int index = 0; index < 1000; ++index) {
    EVP_PKEY_CTX* const context = EVP_PKEY_CTX_new(pair, nullptr);
    std::size_t length = 32;
    EVP_PKEY_derive_init(context), EVP_PKEY_derive_set_peer(context, pair),
        EVP_PKEY_derive(context, packet, &length);
    EVP_PKEY_CTX_free(context);
  }
  std::printf("X25519 derive %.1f us\n", (get_nanoseconds() - start) / 1e6);
}
