"""Reads the event counters of a mount."""

import re
import urllib.request

from fault_cluster import FaultCluster


def read_event_count(cluster: FaultCluster, name: str, mount_name: str = "mount-0",
                     metric: str = "") -> int:
    """Sums the series whose last label is `name`, of all metrics unless `metric` is given."""
    url = re.findall(r"serving (http://\S+/metrics)", cluster.read_log(mount_name))[-1]
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
        return sum(map(int, re.findall(rf'{metric}{{.*"{name}"}} (\d+)',
                                       response.read().decode())))
