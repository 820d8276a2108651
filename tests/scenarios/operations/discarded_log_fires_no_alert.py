"""CdgLogDiscarded must fire when a node returns after a forced recovery and discards its entries.

Prometheus has no sample of that node in the rule's range, as after an outage of over an hour.
--control starts Prometheus before the outage.
"""

# /// cases
# default.duration_s = 75
# default.needs = ["prometheus"]
# ///

import json
import re
import shutil
import subprocess
import time
import urllib.parse
import urllib.request
from pathlib import Path

from support.case import IS_CONTROL, ROOT, require_trigger, run_check, wait_until
from support.certificates import get_http_address
from support.local_cluster import Cluster
from support.operations import read_metrics

DEPLOY_DIRECTORY = Path(__file__).resolve().parents[3] / "deploy"
PROMETHEUS_ADDRESS = "127.0.0.1:9090"


def query_prometheus(query):
    url = f"http://{PROMETHEUS_ADDRESS}/api/v1/query?query={urllib.parse.quote(query)}"
    try:
        return json.load(urllib.request.urlopen(url, timeout=5))["data"]["result"]
    except OSError:
        return []


def start_prometheus(cluster):
    targets = json.dumps([get_http_address(address) for address in cluster.addresses.values()])
    config = (DEPLOY_DIRECTORY / "prometheus.yml").read_text()
    (ROOT / "prometheus.yml").write_text(re.sub(r"targets: .*", f"targets: {targets}", config))
    shutil.copy(DEPLOY_DIRECTORY / "alerts.yml", ROOT)
    shutil.copy(cluster.directory / "ca.pem", ROOT)
    options = [f"--storage.tsdb.path={ROOT / 'tsdb'}", f"--web.listen-address={PROMETHEUS_ADDRESS}"]
    command = ["prometheus", f"--config.file={ROOT / 'prometheus.yml'}", *options]
    subprocess.Popen(command, stderr=subprocess.DEVNULL)
    assert wait_until(lambda: len(query_prometheus("up")) == 3, 60, 0.5), "no scrape of 3 targets"


def check_alert():
    cluster = Cluster()
    if IS_CONTROL:
        start_prometheus(cluster)
    cluster.kill_nodes(2)
    for index in range(12):
        cluster.write_messages(f"web/task-{index}", ["only on nodes 1 and 3"] * 3)
    cluster.kill_nodes(1, 3)
    shutil.rmtree(cluster.directory / "node-1/data")
    cluster.start_nodes(1, 2)
    time.sleep(3)
    cluster.run_command("cluster", "force-recover", "--accept-data-loss")
    if not IS_CONTROL:
        start_prometheus(cluster)
    cluster.start_nodes(3)
    cluster.require_health()
    discarded_count = read_metrics(cluster, 3)["cdg_discarded_logs_total"]
    require_trigger(discarded_count > 0, "node 3 has discarded nothing")
    alerts = wait_until(lambda: query_prometheus('ALERTS{alertname="CdgLogDiscarded"}'), 50, 1)
    names = [alert["metric"]["alertname"] for alert in query_prometheus("ALERTS")]
    assert query_prometheus("cdg_discarded_logs_total > 0"), "Prometheus has not scraped node 3"
    return bool(alerts), "CdgLogDiscarded", f"{names} with {discarded_count:.0f} discarded logs"


run_check(check_alert)
