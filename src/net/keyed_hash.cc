#include "net/keyed_hash.h"

#include <sodium.h>

namespace arenafs {

Key compute_keyed_hash(const Key& key,
                       std::initializer_list<std::string_view> fields) {
  static const int initialization_status = sodium_init();
  CHECK(initialization_status >= 0, "sodium_init failed");
  std::string input;
  for (const std::string_view field : fields) {
    input += fmt::format("{}:{}", field.size(), field);
  }
  Key hash;
  crypto_generichash(hash.data(), hash.size(),
                     reinterpret_cast<const unsigned char*>(input.data()),
                     input.size(), key.data(), key.size());
  return hash;
}

}  // namespace arenafs
