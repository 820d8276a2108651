"""One run: storms and other clients under faults, and then the check of their history."""

import argparse
import json
import os
import random
import shutil
import sys
import time
import traceback
from collections import Counter
from collections.abc import Callable
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait

from checker import Json, check_history
from deployment import CURRENT, PREVIOUS, Deployment, Service
from falsifications import reject_falsified_histories
from faults import Faults
from recording import History
from support.case import ROOT, wait_until
from workload import RETENTION_PERIOD_S, Workload

REPORTED_METRICS = (
    *("head_views_total", "referenced_bytes_total", "leader_changes_total"),
    "index_restarts_total",
    *("archive_stored_objects_total", "archive_reads_total", "archive_errors_total"),
)


def read_history() -> list[Json]:
    return [json.loads(line) for line in (ROOT / "history.jsonl").open()]


def inject_faults(
    workload: Workload, generator: random.Random, faults: list[Callable], services: list[Service]
) -> None:
    """Start half of the faults during a storm's rejoin."""
    while not workload.stop_event.wait(generator.uniform(0.3, 2.5)):
        if generator.random() < 0.5 and workload.storm_event.wait(5):
            time.sleep(generator.random() / 2)
        fault, service = generator.choice(faults), generator.choice(services)
        name, start = f"{fault.__name__}:{type(service).__name__}", time.monotonic()
        fault(service)
        workload.history.record_event("fault", name=name, service=service.name, start=start)


def check_witness(deployment: Deployment, workload: Workload, generator: random.Random) -> None:
    """With a witness, a thread continues when one node reboots while another is dead."""
    dead, rebooted = generator.sample(deployment.nodes, 2)
    dead.stop_process()
    rebooted.stop_process()
    shutil.rmtree(rebooted.marker_directory)
    rebooted.start_process()
    with workload.open_client(generator, "ledger/witness", "single") as client:
        client.append_message([], "beside a dead node")
        client.sync_store()
    dead.start_process()


def record_final_state(
    deployment: Deployment, workload: Workload, generator: random.Random
) -> None:
    with ThreadPoolExecutor(3) as pool:
        threads = sorted(workload.threads)
        list(pool.map(lambda thread: workload.read_final_state(generator, thread), threads))
    with workload.open_client(generator, "access/target", "reader") as client:
        client.sync_store()
        texts = [message["text"] for message in client.call_method("list_messages")["messages"]]
    nodes = deployment.nodes
    assert wait_until(
        lambda: all(node.read_metrics().get("pending_erasures") == 0 for node in nodes), 90, 0.5
    ), "cdg_pending_erasures is above 0 after 90 s"
    for node in nodes:
        node.stop_process()
    secrets = [event["secret"] for event in read_history() if event["method"] == "redaction"]
    workload.history.record_event(
        "final_state",
        metrics=sum((node.counters for node in nodes), Counter()),
        secret_files=workload.list_files_with_secrets(secrets),
        access_texts=texts,
    )


def record_history(profile: str, seed: int, duration_s: float, should_plant_loss: bool) -> None:
    generator, is_upgrade = random.Random(f"{profile} {seed}"), profile == "upgrade"
    deployment = Deployment(
        release=PREVIOUS if is_upgrade else CURRENT,
        core_counts=[1, 2, generator.choice([1, 2])] if profile == "small" else [4, 4, 4],
        shard_count=generator.choice([1, 2, 8]),
    )
    if profile == "witness":
        deployment.add_witness()
    history = History()
    workload = Workload(deployment, history, [CURRENT, PREVIOUS] if is_upgrade else [CURRENT])
    if should_plant_loss:
        for node in deployment.nodes:
            node.stop_process()
            shutil.copytree(node.directory / "data", node.directory / "old-data")
            node.start_process()
    pool, futures = ThreadPoolExecutor(16), []

    def start_task(task: Callable[[random.Random], None]) -> None:
        futures.append(pool.submit(task, random.Random(generator.random())))

    def start_faults(services: list[Service], list_faults: Callable) -> None:
        start_task(
            lambda g: inject_faults(workload, g, list_faults(Faults(deployment, g)), services)
        )

    for task in (workload.run_storms, workload.run_single_uploads, workload.run_single_uploads):
        start_task(task)
    start_faults(deployment.caches, Faults.list_service_faults)
    start_faults([deployment.bucket], Faults.list_service_faults)
    deadline = time.monotonic() + duration_s
    if is_upgrade:
        Faults(deployment, generator).upgrade_cluster()
        history.record_event("upgrade")
    else:
        start_task(workload.run_forbidden_syncs)
        start_task(workload.run_expiring_uploads)
        start_task(workload.run_redactions)
    audit_start = time.monotonic() if is_upgrade else 0
    start_faults(deployment.nodes, Faults.list_node_faults)
    done, _ = wait(futures, max(15, deadline - time.monotonic()), FIRST_EXCEPTION)
    workload.stop_event.set()
    for future in (*done, *futures):
        future.result()
    deployment.require_health()
    if deployment.witnesses:
        check_witness(deployment, workload, generator)
    for node in deployment.nodes:
        node.stop_process()
    for node in deployment.nodes:
        if should_plant_loss:
            shutil.rmtree(node.directory / "data")
            (node.directory / "old-data").rename(node.directory / "data")
        node.start_process()
    deployment.require_health()
    events = [
        json.loads(line) for line in deployment.require_command("audit", "--json").splitlines()
    ]
    history.record_event("audit", events=events, since=audit_start)
    record_final_state(deployment, workload, generator)


def run_check() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=["witness", "small", "upgrade"])
    parser.add_argument("seed", type=int)
    parser.add_argument("duration_s", type=float)
    parser.add_argument("--plant-loss", action="store_true", help="roll back all three disks")
    arguments = parser.parse_args()
    record_history(arguments.profile, arguments.seed, arguments.duration_s, arguments.plant_loss)
    events = read_history()
    counts = check_history(events, RETENTION_PERIOD_S)
    counts.update(reject_falsified_histories(events))
    counts.update({name: int(events[-1]["metrics"].get(name, 0)) for name in REPORTED_METRICS})
    for name in ("clients.log", *(path.name for path in ROOT.glob("[nc]*-?.log"))):
        assert "panicked" not in (ROOT / name).read_text(), f"{name} has a panic"
    print(json.dumps(counts, sort_keys=True))


if __name__ == "__main__":
    try:
        run_check()
    except Exception:
        traceback.print_exc()
        sys.stdout.flush()
        # The other threads may never end. All child processes end with the PID namespace.
        os._exit(1)
