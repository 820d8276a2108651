"""The clients' work. Each `run_` method loops on its own thread until `stop_event` is set."""

import base64
import contextlib
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import CURRENT, Deployment
from recording import Client, History
from support.case import ROOT

PATHS = [f"{index}.txt" for index in range(17)]
STORM_REPLICA_COUNT = 7
# A backlog of 10,000 deltas makes a replica request a head view.
SPLICES_PER_FILE = 600
RETENTION_PERIOD_S = 8


def create_text(generator: random.Random, byte_count: int) -> str:
    return base64.b64encode(generator.randbytes(byte_count)).decode()


class Workload:
    def __init__(self, deployment: Deployment, history: History, releases: list[str]) -> None:
        self.deployment, self.history, self.releases = deployment, history, releases
        self.stop_event, self.storm_event = threading.Event(), threading.Event()
        self.threads: set[str] = set()
        self.tokens = {
            user: deployment.require_command("token", "create", "--user", user, "--role", role)
            for user, role in (
                *((user, "*=write") for user in ("storm", "live", "single", "revoked", "guest")),
                ("reader", "*=read"),
            )
        }

    def open_client(
        self, generator: random.Random, thread: str, user: str, token: str | None = None
    ) -> Client:
        if thread.startswith("ledger/"):
            self.threads.add(thread)
        release = CURRENT if user == "reader" else generator.choice(self.releases)
        token = token or self.tokens[user]
        return Client(self.deployment, self.history, generator, thread, user, token, release)

    def delegate_token(self, user: str, thread: str, role: str = "write") -> str:
        options = ["token", "delegate", "--thread", thread, "--role", role]
        return self.deployment.require_command(*options, token=self.tokens[user])

    def run_storms(self, generator: random.Random) -> None:
        """Two storms in each thread, so that the second meets archived history."""
        for index in itertools.count():
            if self.stop_event.is_set():
                return
            thread = f"ledger/storm-{index // 2}"
            token = self.delegate_token("storm", thread) if self.releases == [CURRENT] else None
            with contextlib.ExitStack() as stack, ThreadPoolExecutor(16) as pool:
                replicas = [
                    stack.enter_context(self.open_client(generator, thread, "storm", token))
                    for _ in range(STORM_REPLICA_COUNT)
                ]
                writers = [
                    stack.enter_context(self.open_client(generator, thread, "live"))
                    for _ in range(3)
                ]
                if index % 2 == 0:
                    create_files(writers[0])
                list(pool.map(Client.sync_store, writers))
                forks = replicas[: 2 * (index // 2 % 2)]
                list(pool.map(write_backlog, replicas, [r in forks for r in replicas]))
                self.storm_event.set()
                end_event = threading.Event()
                futures = [pool.submit(write_live_edits, writer, end_event) for writer in writers]
                try:
                    list(pool.map(rejoin_thread, replicas))
                finally:
                    end_event.set()
                    self.storm_event.clear()
                for future in futures:
                    future.result()
            self.history.record_event("storm")
            time.sleep(1.5)

    def run_single_uploads(self, generator: random.Random) -> None:
        """Small and large uploads, each from a store that is destroyed after it."""
        prefix = f"ledger/single-{generator.randrange(1 << 30)}"
        for index in itertools.count():
            if self.stop_event.wait(0.1):
                return
            with self.open_client(generator, f"{prefix}-{index // 20}", "single") as client:
                if generator.random() < 0.3:
                    client.sync_store()
                    client.call_method("list_messages")
                for _ in range(3):
                    byte_count = generator.choice([20, 20, 20, 15_000, 40_000, 400_000])
                    version = client.call_method("get_status")["version"]
                    client.append_message(version, create_text(generator, byte_count))
                    client.sync_store(generator.choice(["files", "complete"]))
                    client.call_method("get_status")

    def run_forbidden_syncs(self, generator: random.Random) -> None:
        thread, other_thread = "access/target", "access/other"
        with self.open_client(generator, thread, "single") as client:
            client.append_message([], "permitted")
            client.sync_store()
        tokens = [
            ("guest", self.delegate_token("guest", other_thread), False),
            ("guest", self.delegate_token("guest", thread, "read"), True),
            ("revoked", self.delegate_token("revoked", thread), False),
            ("revoked", self.tokens["revoked"], False),
        ]
        self.deployment.require_command("token", "revoke", "--user", "revoked")
        while not self.stop_event.wait(1):
            user, token, can_read = generator.choice(tokens)
            with self.open_client(generator, thread, user, token) as client:
                client.append_message([], "forbidden")
                response = client.try_method("sync", timeout_ms=3000)
                delta_count = client.call_method("get_status")["delta_count"]
                self.history.record_event(
                    "forbidden_sync",
                    kind=response.get("error", {}).get("data", {}).get("kind"),
                    has_leak=delta_count > 1 and not can_read,
                )

    def run_expiring_uploads(self, generator: random.Random) -> None:
        """Upload at intervals around the retention period, and start a thread after a deletion."""
        options = [f"{RETENTION_PERIOD_S}s", "--yes", "--allow-short-period"]
        self.deployment.require_command("retention", "set", "expiring", *options)
        index = 0
        while not self.stop_event.wait(generator.uniform(0.5, 1.4) * RETENTION_PERIOD_S):
            with self.open_client(generator, f"expiring/{index}", "single") as client:
                client.append_message([], "upload")
                index += client.try_sync() is not None

    def run_redactions(self, generator: random.Random) -> None:
        """Redact a text in a thread that is idle enough to be archived, and may be in a cache."""
        for index in itertools.count():
            if self.stop_event.is_set():
                return
            thread, secret = f"secret-{index}/thread", create_text(generator, 24)
            with self.open_client(generator, thread, "single") as client:
                filler = create_text(generator, generator.choice([40_000, 5_000_000]))
                version = client.append_message([], filler)["version"]
                client.append_message(version, f"key {secret} end")
                client.sync_store()
            with (
                self.open_client(generator, thread, "reader") as earlier_reader,
                self.open_client(generator, thread, "reader") as later_reader,
                self.open_client(generator, f"secret-{index}/other", "single") as client,
            ):
                earlier_reader.sync_store(generator.choice(["files", "complete"]))
                client.append_message([], "unrelated")
                client.sync_store()
                time.sleep(3)
                options = ["--store", client.store, f"--text={secret}"]
                should_wait = generator.random() < 0.5
                options += [] if should_wait else ["--no-wait"]
                self.deployment.require_command("redact", *options)
                self.history.record_event("redaction", thread=thread, secret=secret)
                # After `--no-wait`, a replica that has the text keeps it until the thread's search.
                for reader in (later_reader, earlier_reader) if should_wait else (later_reader,):
                    reader.sync_store()
                    reader.call_method("list_messages")

    def read_final_state(self, generator: random.Random, thread: str) -> None:
        with self.open_client(generator, thread, "reader") as client:
            client.sync_store()
            # A second process has no head view, so it reads its own merge.
            client.kill_process()
            client.start_process()
            for method in ("get_status", "list_messages", "get_state_hash"):
                client.call_method(method)
            if client.call_method("read_files")["files"]:
                client.call_method("blame_file", path=generator.choice(PATHS))

    def list_files_with_secrets(self, secrets: list[str]) -> list[str]:
        paths = [path for path in (ROOT / "cluster").glob("node-*/data/**/*") if path.is_file()]
        contents = ((path, path.read_bytes()) for path in paths)
        return [str(path) for path, data in contents if any(s.encode() in data for s in secrets)]


def create_files(client: Client) -> None:
    result = client.append_message([], "create the files")
    cause = result["message"]
    for path in PATHS:
        parameters = {"path": path, "text": client.create_characters(200), "cause": cause}
        result = client.call_method("create_file", **parameters, version=result["version"])
    client.sync_store()


def write_backlog(client: Client, is_fork: bool) -> None:
    client.sync_store()
    read = client.call_method("read_files")
    version = read["version"]
    if is_fork:
        cause = client.append_message(version, "fork")
        parameters = {"branch": client.name, "version": cause["version"], "cause": cause["message"]}
        version = client.call_method("create_branch", **parameters)["version"]
        client.branch = client.name
    for path in PATHS:
        message = client.append_message(version, create_text(client.generator, 40_000))
        length = len(read["files"][path])
        version = client.edit_file(
            path, length, message["version"], message["message"], SPLICES_PER_FILE
        )


def merge_fork(client: Client, cause: str) -> None:
    client.sync_store()
    client.call_method("disconnect")
    fork, heads = client.branch, client.call_method("get_status")["version"]
    client.call_method("switch_branch", branch="main")
    client.branch = "main"
    heads += client.call_method("read_files")["version"]
    client.call_method("merge_branch", branch=fork, cause=cause, expected_parents=heads)


def rejoin_thread(client: Client) -> None:
    """Sync, and edit at the offsets of each read, which may come from a head view."""
    if client.generator.random() < 0.2:
        client.call_method("connect", until="files")
        time.sleep(client.generator.random())
        client.kill_process()
        client.start_process()
        client.call_method("switch_branch", branch=client.branch)
    for until in ("files", "files", "complete"):
        client.sync_store(until)
        read, path = client.call_method("read_files"), client.generator.choice(PATHS)
        blame = client.call_method("blame_file", path=path, version=read["version"], length=500)
        for span in client.generator.sample(blame["spans"], min(3, len(blame["spans"]))):
            client.call_method("get_message", message=span["message"], timeout_ms=120_000)
        client.call_method("get_status")
        client.call_method("rotate_actor")
        message = client.append_message(read["version"], "edit after the rejoin")
        length = len(read["files"][path])
        version = client.edit_file(path, length, message["version"], message["message"], 3)
        client.call_method("read_file", path=path, version=version)
        if client.branch != "main":
            merge_fork(client, message["message"])
    client.sync_store()
    for method in ("list_messages", "get_state_hash", "get_status"):
        client.call_method(method)


def write_live_edits(client: Client, end_event: threading.Event) -> None:
    """Edit under live sync, often with the parents of the previous edit."""
    generator = client.generator
    cause = client.append_message(client.call_method("get_status")["version"], "live")["message"]
    client.call_method("connect", until=generator.choice(["files", "complete"]))
    while not end_event.wait(0.1):
        path = generator.choice(PATHS)
        read = client.call_method("read_file", path=path)
        # 70 concurrent edits give the next one more than 64 parents.
        for _ in range(generator.choices([1, 2, 4, 70], [20, 10, 10, 1])[0]):
            # The host omits repeated parents only from the first delta of an actor.
            if generator.random() < 0.5:
                client.call_method("rotate_actor")
            client.edit_file(path, len(read["text"]), read["version"], cause, 1)
            time.sleep(0.01)
        client.call_method("get_status")
    client.sync_store()
    client.call_method("get_state_hash")
