// The client's memory for cached file data.
#include "client/components.h"

namespace arenafs {

bool Client::has_automatic_memory_limit() const {
  return components_->has_automatic_memory_limit;
}

void Client::set_extra_cache_size(uint64_t size) {
  components_->extra_cache_size = size;
  components_->divide_memory();
}

// Leaves 1/32 of memory_limit for checksum tables and short reads.
uint64_t Client::get_shared_cache_capacity() const {
  return components_->divided_size / 32 * 7 + components_->extra_cache_size;
}

void Client::set_shared_cache_size(uint64_t size) {
  components_->shared_cache_size = size;
  components_->divide_memory();
}

}  // namespace arenafs
