#pragma once

#include "monitoring/metric_set.h"
#include "net/credentials.h"

namespace arenafs {

// Adds the process-wide counters and histograms that `role` records, and the
// resource usage of the process. Thread-safe.
void add_process_metrics(Role role, MetricSet& metrics);

}  // namespace arenafs
