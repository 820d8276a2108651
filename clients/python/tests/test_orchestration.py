"""An orchestrator whose subagents are forked, paused, killed, interrupted and retried."""

import multiprocessing
import os
import pickle
import random
import signal
import socket
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing.connection import Connection
from pathlib import Path

import pytest

from cdg_client import CdgError, DeltaId, NotificationGapError, ProcessExitedError, Replica

THREAD = "project/thread"
FORK = multiprocessing.get_context("fork")
SUBAGENT_NAMES = [f"subagent-{index}" for index in range(6)]
STEPS = [f"step {index}\n" for index in range(40)]

pytestmark = pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")


def run_subagent(replica: Replica, name: str, prompt: DeltaId, progress: Connection) -> None:
    """Send the PID of `cdg rpc` before each step. Every write can be retried."""
    try:
        replica.create_branch(name, request_id="fork")
        call = replica.append_message("tool", "", parent=prompt, external_id=name)
        replica.create_file(name, "", cause=call, request_id="create")
        length = 0
        for step in STEPS:
            progress.send(replica.get_process_id())
            replica.extend_message(call, step, request_id=f"stream {step}")
            result = replica.edit_file(name, [(length, 0, step)], cause=call, request_id=step)
            length = result["length"]
        assert replica.merge_branch(name, into="main", request_id=name)["conflicts"] == []
    except ProcessExitedError:
        os._exit(1)


def test_retried_subagents_apply_every_write_once(tmp_path: Path) -> None:
    generator = random.Random(0)
    with Replica(tmp_path, THREAD) as replica:
        prompt = replica.append_message("user", "prompt")
        for is_last_round in (False, False, False, True):
            attempts = []
            for name in SUBAGENT_NAMES:
                receiver, sender = FORK.Pipe(duplex=False)
                child = FORK.Process(target=run_and_wait, args=(replica, name, prompt, sender))
                child.start()
                sender.close()
                attempts.append((child, receiver))
            for child, receiver in attempts:
                process_id = [receiver.recv() for _ in range(generator.randint(1, 30))][-1]
                os.kill(process_id, signal.SIGSTOP)
                replica.extend_message(prompt, ".")
                os.kill(process_id, signal.SIGCONT if is_last_round else signal.SIGKILL)
                while is_last_round and receiver.recv() is not None:
                    pass
                child.kill()
                child.join()

        text = "".join(STEPS)
        assert replica.read_files() == dict.fromkeys(SUBAGENT_NAMES, text)
        texts = [message["text"] for message in replica.list_messages()]
        assert texts == ["prompt" + "." * 24] + [text] * len(SUBAGENT_NAMES)
        for name in SUBAGENT_NAMES:
            call = replica.ensure_message("tool", "", external_id=name)
            assert not call["created"]
            assert {span["message"] for span in replica.blame_file(name)} == {call["message"]}


def run_and_wait(replica: Replica, name: str, prompt: DeltaId, progress: Connection) -> None:
    """Keep `cdg rpc` alive until the child is killed, so that its PID stays valid."""
    run_subagent(replica, name, prompt, progress)
    progress.send(None)
    signal.pause()


def test_threads_that_share_a_replica_keep_to_their_branches(tmp_path: Path) -> None:
    def run_thread(name: str) -> list[str]:
        replica.create_branch(name, switch=False)
        replica.create_file(name, "", branch=name)
        return replica.list_files(branch=name)

    with Replica(tmp_path, THREAD) as replica, ThreadPoolExecutor(6) as executor:
        assert list(executor.map(run_thread, SUBAGENT_NAMES)) == [[n] for n in SUBAGENT_NAMES]
        assert replica.list_files() == []


def test_close_does_not_wait_for_a_forked_worker(tmp_path: Path) -> None:
    with ProcessPoolExecutor(1, mp_context=FORK) as pool:
        with Replica(tmp_path, THREAD) as replica:
            pool.submit(int).result()
        with pytest.raises(ProcessLookupError):
            os.kill(replica.get_process_id(), 0)


def test_an_error_keeps_its_kind_in_another_process() -> None:
    error = pickle.loads(pickle.dumps(CdgError("not_found", "no file")))
    assert (error.kind, str(error)) == ("not_found", "not_found: no file")


def test_an_interrupt_handler_can_still_write(tmp_path: Path) -> None:
    def run_until_interrupted() -> None:
        os.setsid()
        signal.signal(signal.SIGINT, signal.default_int_handler)
        with Replica(tmp_path, THREAD) as replica:
            replica.get_status()
            try:
                os.killpg(os.getpid(), signal.SIGINT)
                time.sleep(60)
            except KeyboardInterrupt:
                replica.append_message("system", "cancelled")

    child = FORK.Process(target=run_until_interrupted)
    child.start()
    child.join()
    with Replica(tmp_path, THREAD) as replica:
        assert [message["text"] for message in replica.list_messages()] == ["cancelled"]


def test_a_full_queue_reports_a_gap_from_which_a_subscription_resumes(tmp_path: Path) -> None:
    with Replica(tmp_path, THREAD, max_notification_bytes=1) as replica:
        replica.create_file("a.txt", "")
        replica.subscribe()
        for offset, text in enumerate("abc"):
            replica.edit_file("a.txt", [(offset, 0, text)])
        first_change = replica.wait_for_change()
        with pytest.raises(NotificationGapError) as gap:
            replica.wait_for_change()
        assert gap.value.since == first_change["version"]
        replica.subscribe(since=gap.value.since)
        assert replica.wait_for_change()["files"][0]["splices"] == [(1, 0, "bc")]


def test_close_reports_deltas_that_live_sync_could_not_upload(tmp_path: Path) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        server = f"127.0.0.1:{listener.getsockname()[1]}"
        replica = Replica(tmp_path, THREAD, server=server, token="token")
        replica.connect(until="files")
        replica.append_message("assistant", "result")
        with pytest.raises(CdgError, match="unavailable"):
            replica.close()
