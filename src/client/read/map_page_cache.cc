#include "client/read/map_page_cache.h"

#include "protocol/limits.h"

namespace arenafs {
namespace {

Task<void> ignore_page(Task<Result<SharedQueryResult>> fetch) {
  std::ignore = co_await fetch;
}

}  // namespace

bool covers_range(const proto::QueryResult& file, uint64_t start,
                  uint64_t end) {
  const uint64_t size = file.attributes().size();
  return start >= size ||
         (file.extent_map().start_offset() <= start &&
          std::min(end, size) <= file.extent_map().end_offset());
}

SharedQueryResult MapPageCache::find_page(Operation operation,
                                          ReaderId reader_id,
                                          const SharedQueryResult& inode,
                                          uint64_t start, uint64_t end) {
  const proto::Attributes& attributes = inode->attributes();
  if (covers_range(*inode, start, attributes.size())) return inode;
  SharedQueryResult best = covers_range(*inode, start, end) ? inode : nullptr;
  for (const Key& key : {make_file_key(operation, attributes.inode_id()),
                         make_reader_key(reader_id)}) {
    const SharedQueryResult* entry = pages_.find(key);
    if (entry == nullptr) continue;
    const proto::QueryResult& page = **entry;
    if (page.attributes().data_version() == attributes.data_version() &&
        page.attributes().write_version() == attributes.write_version() &&
        covers_range(page, start, end) &&
        (!best ||
         page.extent_map().end_offset() > best->extent_map().end_offset())) {
      best = *entry;
    }
  }
  return best;
}

Task<Result<SharedQueryResult>> MapPageCache::fetch_page(Operation operation,
                                                         ReaderId reader_id,
                                                         InodeId inode_id,
                                                         uint64_t offset,
                                                         bool bypass_cache) {
  proto::Query query = make_inode_query(inode_id);
  query.set_has_cache_lease(!bypass_cache && session_.use_cache());
  query.mutable_get_inode()->set_extent_map_offset(
      std::min(offset, kMaxFileSize - 1));
  CO_ASSIGN_OR_RETURN(SharedQueryResult page,
                      co_await session_.fetch(operation, query));
  pages_.insert(offset == 0 ? make_file_key(operation, to_integer(inode_id))
                            : make_reader_key(reader_id),
                page, estimate_heap_size(*page));
  co_return std::move(page);
}

void MapPageCache::prefetch_page(Operation operation, ReaderId reader_id,
                                 InodeId inode_id, uint64_t offset) {
  runtime_.spawn(
      ignore_page(fetch_page(operation, reader_id, inode_id, offset)));
}

}  // namespace arenafs
