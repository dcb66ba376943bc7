// Times the candidates for sealing a packet on a CPU without AVX-512, with a warm key. See
// journal/packet-authentication.md.
//
//   g++ -std=c++20 -O2 -mavx2 -mvaes -maes packet_ciphers.cc -lIPSec_MB -lgcrypt
#include <gcrypt.h>
#include <immintrin.h>
#include <intel-ipsec-mb.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstring>

alignas(64) unsigned char packet[9000], output[9000], key[32] = {1}, nonce[32], tag[32];

template <typename Seal>
void measure_cipher(const char* name, Seal seal) {
  std::printf("%-32s", name);
  for (const int size : {128, 1456, 4256, 8936}) {
    double best_ns = 1e9;
    for (int round = 0; round < 20; ++round) {
      const auto start = std::chrono::steady_clock::now();
      for (int index = 0; index < 500; ++index) {
        nonce[0] = ++nonce[1] ^ tag[0];
        seal(size);
      }
      best_ns = std::min(best_ns, (std::chrono::steady_clock::now() - start).count() / 500.0);
    }
    std::printf(" %6.0f", best_ns);
  }
  std::puts("");
}

// The rounds of AEGIS-128X2 as a MAC, with a copy. It only models the time: the constants, the
// lengths and the last partial block are missing, so its tag is not that of the standard.
[[gnu::noinline]] void run_aegis_rounds(int size) {
  const auto load = [](const void* address) {
    return _mm256_loadu_si256(static_cast<const __m256i*>(address));
  };
  const __m256i k = load(key), n = load(nonce);
  __m256i s0 = k ^ n, s1 = k, s2 = n, s3 = k, s4 = s0, s5 = k, s6 = n, s7 = k;
  const auto update = [&](__m256i first, __m256i second) {
    const __m256i last = s7;
    s7 = _mm256_aesenc_epi128(s6, s7);
    s6 = _mm256_aesenc_epi128(s5, s6);
    s5 = _mm256_aesenc_epi128(s4, s5);
    s4 = _mm256_aesenc_epi128(s3, s4 ^ second);
    s3 = _mm256_aesenc_epi128(s2, s3);
    s2 = _mm256_aesenc_epi128(s1, s2);
    s1 = _mm256_aesenc_epi128(s0, s1);
    s0 = _mm256_aesenc_epi128(last, s0 ^ first);
  };
  for (int round = 0; round < 10; ++round) update(n, k);
  for (int offset = 0; offset < size; offset += 64) {
    const __m256i first = load(packet + offset), second = load(packet + offset + 32);
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(output + offset), first);
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(output + offset + 32), second);
    update(first, second);
  }
  const __m256i last = s2;
  for (int round = 0; round < 7; ++round) update(last, last);
  _mm256_storeu_si256(reinterpret_cast<__m256i*>(tag), s0 ^ s1 ^ s2 ^ s3 ^ s4 ^ s5 ^ s6);
}

int main() {
  std::puts("ns                                  128   1456   4256   8936");
  for (const bool is_best : {true, false}) {
    IMB_MGR* const manager = alloc_mb_mgr(0);
    is_best ? init_mb_mgr_auto(manager, nullptr) : init_mb_mgr_avx2(manager);
    static gcm_key_data expanded_key;
    IMB_AES128_GCM_PRE(manager, key, &expanded_key);
    measure_cipher(is_best ? "ipsec-mb GMAC" : "ipsec-mb GMAC, AVX2", [&](int size) {
      gcm_context_data context;
      IMB_AES128_GCM_ENC(manager, &expanded_key, &context, packet, packet, 0, nonce, packet, size,
                         tag, 16);
    });
  }
  gcry_check_version(nullptr);
  gcry_cipher_hd_t handle = nullptr;
  gcry_cipher_open(&handle, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_OCB, 0);
  gcry_cipher_setkey(handle, key, 16);
  for (const bool encrypts : {false, true}) {
    measure_cipher(encrypts ? "libgcrypt OCB, encrypting" : "libgcrypt OCB, associated data",
                   [&](int size) {
                     gcry_cipher_setiv(handle, nonce, 12);
                     if (!encrypts) gcry_cipher_authenticate(handle, packet, size);
                     gcry_cipher_final(handle);
                     gcry_cipher_encrypt(handle, output, size, packet, encrypts ? size : 0);
                     gcry_cipher_gettag(handle, tag, 16);
                   });
  }
  measure_cipher("AEGIS-128X2, copying", run_aegis_rounds);
}
