#include "metadata_server/coherence/key_digest.h"

#include <sodium.h>

#include <algorithm>
#include <cstring>

namespace arenafs::metadata_server {
namespace {

using HashKey = std::array<uint64_t, 2>;
static_assert(sizeof(HashKey) == crypto_shorthash_siphashx24_KEYBYTES);

// Secret, so that nobody can choose names that collide. No behaviour depends on
// its value, so it need not come from the Runtime.
HashKey get_hash_key() {
  static const HashKey key = [] {
    HashKey generated{};
    randombytes_buf(generated.data(), sizeof(generated));
    return generated;
  }();
  return key;
}

}  // namespace

KeyDigest::KeyDigest(InodeId inode_id, std::string_view name)
    : KeyDigest(inode_id) {
  if (name.empty()) return;
  absl::InlinedVector<unsigned char, 128> input(sizeof(inode_id) + name.size());
  std::memcpy(input.data(), &inode_id, sizeof(inode_id));
  std::copy(name.begin(), name.end(), &input[sizeof(inode_id)]);
  const HashKey hash_key = get_hash_key();
  std::array<unsigned char, crypto_shorthash_siphashx24_BYTES> hash{};
  crypto_shorthash_siphashx24(
      hash.data(), input.data(), input.size(),
      reinterpret_cast<const unsigned char*>(hash_key.data()));
  std::memcpy(words.data(), hash.data(), sizeof(words));
  words[2] |= 1;
}

}  // namespace arenafs::metadata_server
