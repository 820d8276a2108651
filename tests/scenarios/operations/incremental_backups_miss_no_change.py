"""Each incremental backup holds what a first backup holds, and its restore has every acknowledged
message and no erased one.

In each round, clients change a few threads while a backup runs and a fault occurs. Then the idle
cluster is copied incrementally and into a new directory, and the entries of both are compared.
An argument that is a number is the seed.

skew: the clocks of two nodes are wrong by three hours.
upgrade: the first rounds run during a rolling upgrade from 0.3.1, its rollback and its finish.
"""

# /// cases
# default = { duration_s = 40 }
# skew = { duration_s = 30, needs = ["faketime"] }
# upgrade = { duration_s = 40, needs = ["0.3.1"] }
# ///

import json
import os
import random
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from support.backups import read_backup_entries
from support.case import BINARIES, ROOT, run_checked, run_comparison, wait_until
from support.local_cluster import Cluster, allocate_address
from support.operations import create_repository
from support.releases import select_release, stop_nodes

BACKUP = ROOT / "backup"
RANDOM = random.Random(next((int(text) for text in sys.argv[1:] if text.isdigit()), 1))


class History:
    def __init__(self):
        self.cluster = Cluster(shard_count=3)
        self.texts, self.images, self.erased_texts = {}, {}, []
        self.name_count, self.skipped_page_count = 0, 0

    def create_name(self):
        self.name_count += 1
        return f"web/{RANDOM.randrange(1000):03}-{self.name_count}"

    def append_message(self, thread=None):
        thread = thread or RANDOM.choice(list(self.texts))
        text = RANDOM.randbytes(RANDOM.choice([20, 20_000, 200_000])).hex()
        self.cluster.write_messages(thread, [text])
        self.texts.setdefault(thread, []).append(text)

    def create_thread(self):
        self.append_message(self.create_name())

    def delete_thread(self):
        thread = RANDOM.choice(list(self.texts))
        self.cluster.run_command("threads", "delete", thread, "--yes")
        self.erased_texts += filter(str.isalnum, self.texts.pop(thread))

    def redact_message(self):
        thread = RANDOM.choice([name for name, texts in self.texts.items() if texts[-1].isalnum()])
        text, store = self.texts[thread][-1], self.create_name()[4:]
        self.texts[thread][-1] = "*" * len(text)
        with self.cluster.open_replica(thread, store) as replica:
            replica.call_method("sync")
            messages = replica.call_method("list_messages")["messages"]
        [message] = [message["message"] for message in messages if message["text"] == text]
        self.cluster.run_command("redact", "--store", ROOT / store, "--message", message)
        self.erased_texts.append(text)

    def add_blob(self):
        thread, text = self.create_name(), RANDOM.randbytes(150_000).hex()
        checkout = create_repository(thread.replace("/", "-"), {"a.txt": "a\n"})
        (checkout / "image.bin").write_text(f"\0{text}")
        for arguments in (["init", "--thread", thread], ["add", "image.bin"], ["sync"]):
            self.cluster.run_command(*arguments, cwd=checkout)
        self.images[thread] = text

    def redact_blob(self):
        thread, text = self.images.popitem()
        checkout = ROOT / thread.replace("/", "-")
        self.cluster.run_command("redact", "--path", "image.bin", cwd=checkout)
        self.erased_texts.append(text)
        self.add_blob()

    def create_token(self):
        self.cluster.create_token(self.create_name().removeprefix("web/"), "web=read")

    def change_threads(self):
        changes = [self.append_message, self.create_thread, self.delete_thread, self.create_token]
        for change in RANDOM.sample([*changes, self.redact_message, self.redact_blob], 3):
            change()

    def run_backup(self, directory=BACKUP):
        return json.loads(self.cluster.run_command("backup", directory, "--json").stdout)

    def list_differing_keys(self):
        """Compare an incremental backup with the first backups of two other directories."""

        def copy_cluster():
            shutil.rmtree(ROOT / "first-backup", ignore_errors=True)
            self.run_backup(ROOT / "first-backup")
            return read_backup_entries(ROOT / "first-backup")

        before, report, after = copy_cluster(), self.run_backup(), copy_cluster()
        self.skipped_page_count += report["page_count"] - report["scanned_page_count"]
        keys = {key for key, _ in read_backup_entries(BACKUP).items() ^ after.items()}
        # Background work may have changed some keys meanwhile.
        return sorted(keys - {key for key, _ in before.items() ^ after.items()})

    def kill_node(self):
        node_id = RANDOM.choice(list(self.cluster.nodes))
        self.cluster.kill_nodes(node_id)
        time.sleep(2)
        self.cluster.start_nodes(node_id)

    def empty_disk(self):
        node_id = RANDOM.choice(list(self.cluster.nodes))
        self.cluster.kill_nodes(node_id)
        shutil.rmtree(self.cluster.directory / f"node-{node_id}/data")
        self.cluster.start_nodes(node_id)

    def skew_clocks(self):
        for node_id, offset in zip(list(self.cluster.nodes), ["+3h", "-3h"], strict=False):
            stop_nodes(self.cluster, node_id)
            preload = run_checked("faketime", "now", "printenv", "LD_PRELOAD").strip()
            variables = {"FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
            self.start_node(node_id, "current", variables | {"LD_PRELOAD": preload})

    def force_recovery(self):
        cluster = self.cluster
        dead_id, rebooted_id, _ = cluster.nodes
        cluster.kill_nodes(dead_id, rebooted_id)
        cluster.remove_restart_marker(rebooted_id)
        cluster.start_nodes(rebooted_id)
        time.sleep(3)  # The dead node counts as silent.
        cluster.run_command("cluster", "force-recover", "--accept-data-loss")
        cluster.start_nodes(dead_id)

    def replace_node(self):
        cluster, old_id = self.cluster, min(self.cluster.nodes)
        new_id = max(cluster.addresses) + 1
        cluster.addresses[new_id] = allocate_address()
        directory = ("--cluster-dir", cluster.directory)
        cluster.run_command("cluster", "add-node", cluster.addresses[new_id], *directory)
        cluster.start_nodes(new_id)
        cluster.run_command("cluster", "remove-node", old_id, *directory)
        cluster.kill_nodes(old_id)
        del cluster.addresses[old_id]
        cluster.variables["CDG_SERVER"] = ",".join(cluster.addresses.values())

    def start_node(self, node_id, release, variables):
        config = self.cluster.directory / f"node-{node_id}/cdg.toml"
        self.cluster.nodes[node_id] = subprocess.Popen(
            [BINARIES[release], "serve", "--config", config],
            stderr=subprocess.DEVNULL,
            env=os.environ | variables,
        )
        self.cluster.require_health()

    def restart_nodes(self, release):
        for node_id in list(self.cluster.nodes):
            stop_nodes(self.cluster, node_id)
            self.start_node(node_id, release, {})

    def finish_upgrade(self):
        self.cluster.run_command("cluster", "upgrade", "--finish")

    def restore_backup(self):
        self.cluster = self.cluster.restore_backup(self.create_name()[4:], BACKUP)

    def list_wrong_threads(self):
        threads = []
        for thread, texts in self.texts.items():
            threads += [thread] * (sorted(self.cluster.read_messages(thread)) != sorted(texts))
        for thread, text in self.images.items():
            clone = ROOT / f"clone-{self.create_name()[4:]}"
            self.cluster.run_command("clone", thread, clone)
            threads += [thread] * ((clone / "image.bin").read_text() != f"\0{text}")
        return threads


def compute_results():
    is_upgrade = "upgrade" in sys.argv
    select_release("0.3.1" if is_upgrade else "current")
    history, errors = History(), []
    for _ in range(30):
        history.create_thread()
    for _ in range(6):
        history.add_blob()
    history.run_backup()
    select_release("current")
    faults = [history.kill_node, history.empty_disk, history.replace_node]
    faults += [history.force_recovery, history.kill_node]
    if "skew" in sys.argv:
        faults = [history.skew_clocks, None, history.skew_clocks]
    if is_upgrade:
        releases = ("current", "0.3.1", "current")
        faults = [lambda release=release: history.restart_nodes(release) for release in releases]
        faults += [history.finish_upgrade, history.kill_node]
    for fault in [*faults, None, history.kill_node]:
        if fault:
            with ThreadPoolExecutor() as pool:
                tasks = [pool.submit(history.change_threads), pool.submit(fault)]
                while not all(task.done() for task in tasks):
                    history.cluster.run_command("backup", BACKUP, check=False)
                    time.sleep(0.3)
                for task in tasks:
                    task.result()
        else:
            history.restore_backup()
            errors += history.list_wrong_threads()
        history.cluster.require_health()
        history.change_threads()
        errors += history.list_differing_keys()

    def list_kept_texts():
        history.run_backup()
        content = b"".join(read_backup_entries(BACKUP).values())
        return [text[:40] for text in history.erased_texts if text[:40].encode() in content]

    wait_until(lambda: not list_kept_texts())
    errors += list_kept_texts()
    history.restore_backup()
    assert history.skipped_page_count > 0, "no backup has used the change feed"
    return [], errors + history.list_wrong_threads()


run_comparison(compute_results)
