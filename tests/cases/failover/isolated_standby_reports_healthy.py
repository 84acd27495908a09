"""A block server that has only standby LUNs, as after its restart, and cannot reach the store stays
healthy in `/health`, `status` and `wait-healthy`, also after the store has dropped its paths. So
`wait-healthy` permits the restart of the only server that works (O6, M2, K4, FO13).
"""

import time
import urllib.error
import urllib.request

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster
from harness import wait_until
from tcp_proxy import BLACK_HOLE, Proxy, ProxyGroup

OPEN_BUG = "G12"
# The store drops the path of a standby that has been silent for 60 s.
PARTITION_SECONDS = 65


def get_health_code(cluster, name):
    try:
        address = cluster.get_server(name)["metrics_address"]
        return urllib.request.urlopen(f"http://{address}/health", timeout=10).status
    except urllib.error.HTTPError as error:
        return error.code


# --control stops the standby instead of its connections to the store.
def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        addresses = [server["address"] for server in cluster.load_config()["metadata_servers"]]
        proxies = ProxyGroup(Proxy(cluster._proxy_loop, address) for address in addresses)
        config_path = cluster.write_config_variant("proxies.toml", {
            f'"{address}"': f'"{proxy.address}"' for address, proxy in zip(addresses, proxies)})
        cluster.kill("block-0")
        wait_until(lambda: {lun["server"] for lun in cluster.get_status()["luns"]} == {"block-1"},
                   "every LUN has moved")
        cluster.start_process("block-0", config_path)
        cluster.run_command("wait-healthy")

        if IS_CONTROL:
            cluster.kill("block-0")
        else:
            proxies.set_policy(BLACK_HOLE)
            time.sleep(PARTITION_SECONDS)
        dropped_count = sum(cluster.read_log(name).count("removed_standby")
                            for name in cluster.get_names("metadata"))
        unprotected_ids = cluster.get_status()["lun_ids_without_standby"]
        result = run_and_print(cluster, "wait-healthy", "--timeout", "5s")
        health_code = None if IS_CONTROL else get_health_code(cluster, "block-0")
        print(f"dropped_count={dropped_count} lun_ids_without_standby={unprotected_ids} "
              f"health_code={health_code}")
        assert_correct(result.returncode != 0 and health_code != 200 and unprotected_ids)


if __name__ == "__main__":
    run_and_exit(run_case)
