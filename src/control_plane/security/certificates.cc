#include "control_plane/security/certificates.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "control_plane/security/openssl.h"
#include "control_plane/security/secrets.h"
#include "keel/status.h"

namespace keel::security {
namespace {

using Certificate = OpensslPointer<X509, X509_free>;
using PrivateKey = OpensslPointer<EVP_PKEY, EVP_PKEY_free>;
// A name and a value of x509v3_config(5).
using Extensions = std::initializer_list<std::pair<const char*, std::string>>;

constexpr std::size_t kSerialNumberBytes = 16;

void check_success(bool is_successful) {
  if (is_successful) return;
  throw Error(StatusCode::kInvalidArgument,
              "cannot issue a certificate with the authority's certificate and key: " +
                  take_openssl_error());
}

std::string format_pem(const auto& write) {
  const BioChain output{BIO_new(BIO_s_mem())};
  check_success(write(output.get()) == 1);
  char* data = nullptr;
  const std::size_t size = BIO_get_mem_data(output.get(), &data);
  return {data, size};
}

auto* parse_pem(const std::string& text, const auto& read) {
  const BioChain input{BIO_new_mem_buf(text.data(), text.size())};
  return read(input.get(), nullptr, nullptr, nullptr);
}

Certificate create_certificate(const std::string& common_name, EVP_PKEY* key, int validity_days) {
  Certificate certificate{X509_new()};
  X509* const fields = certificate.get();
  const OpensslPointer<ASN1_INTEGER, ASN1_INTEGER_free> serial_number{
      s2i_ASN1_INTEGER(nullptr, ("0x" + generate_random_hex(kSerialNumberBytes)).c_str())};
  check_success(X509_set_version(fields, X509_VERSION_3) &&
                X509_set_serialNumber(fields, serial_number.get()) &&
                X509_set_pubkey(fields, key) &&
                // The validity starts one day early, for machines whose clocks are behind.
                X509_time_adj_ex(X509_getm_notBefore(fields), -1, 0, nullptr) &&
                X509_time_adj_ex(X509_getm_notAfter(fields), validity_days, 0, nullptr) &&
                X509_NAME_add_entry_by_NID(
                    X509_get_subject_name(fields), NID_commonName, MBSTRING_UTF8,
                    reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1, 0));
  return certificate;
}

void sign_certificate(X509* certificate, X509* issuer, EVP_PKEY* issuer_key,
                      Extensions extensions) {
  check_success(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [name, value] : extensions) {
    const OpensslPointer<X509_EXTENSION, X509_EXTENSION_free> extension{
        X509V3_EXT_nconf(nullptr, &context, name, value.c_str())};
    check_success(extension && X509_add_ext(certificate, extension.get(), -1));
  }
  check_success(X509_sign(certificate, issuer_key, EVP_sha256()) > 0);
}

KeyPair format_key_pair(const X509* certificate, const EVP_PKEY* key) {
  return {format_pem([&](BIO* output) { return PEM_write_bio_X509(output, certificate); }),
          format_pem([&](BIO* output) {
            return PEM_write_bio_PrivateKey(output, key, nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

}  // namespace

KeyPair create_authority() {
  const PrivateKey key{EVP_EC_gen("P-256")};
  // The random part tells two authorities apart while both are trusted.
  const Certificate certificate = create_certificate("Keel cluster " + generate_random_hex(4),
                                                     key.get(), kAuthorityValidityDays);
  sign_certificate(certificate.get(), certificate.get(), key.get(),
                   {{"basicConstraints", "critical,CA:TRUE,pathlen:0"},
                    {"keyUsage", "critical,keyCertSign"},
                    {"subjectKeyIdentifier", "hash"}});
  return format_key_pair(certificate.get(), key.get());
}

KeyPair issue_certificate(const KeyPair& authority, const std::string& address,
                          const std::string& host_name) {
  const Certificate issuer{parse_pem(authority.certificate, PEM_read_bio_X509)};
  const PrivateKey issuer_key{parse_pem(authority.private_key, PEM_read_bio_PrivateKey)};
  check_success(issuer && issuer_key && X509_check_private_key(issuer.get(), issuer_key.get()));
  const PrivateKey key{EVP_EC_gen("P-256")};
  const Certificate certificate = create_certificate(address, key.get(), kCertificateValidityDays);
  // etcd checks a peer's source address, which is 127.0.0.1 for all of 127.0.0.0/8.
  std::string names = "IP:" + address + (address.starts_with("127.") ? ",IP:127.0.0.1" : "");
  if (!host_name.empty()) names += ",DNS:" + host_name;
  sign_certificate(certificate.get(), issuer.get(), issuer_key.get(),
                   {{"basicConstraints", "critical,CA:FALSE"},
                    {"keyUsage", "critical,digitalSignature"},
                    {"extendedKeyUsage", "serverAuth,clientAuth"},
                    {"authorityKeyIdentifier", "keyid"},
                    {"subjectAltName", names}});
  return format_key_pair(certificate.get(), key.get());
}

}  // namespace keel::security
