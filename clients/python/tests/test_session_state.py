"""The client follows the branch, the live sync and the subscription of its process."""

import multiprocessing
import os
import signal
import socket
from pathlib import Path

import pytest

from cdg_client import CdgError, NotificationGapError, Replica

THREAD = "project/thread"

pytestmark = pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")


def test_close_reports_a_process_that_died_during_live_sync(tmp_path: Path) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        server = f"127.0.0.1:{listener.getsockname()[1]}"
        replica = Replica(tmp_path, THREAD, server=server, token="token")
        replica.connect()
        replica.append_message("assistant", "result")
        os.kill(replica.get_process_id(), signal.SIGKILL)
        with pytest.raises(CdgError, match="unavailable"):
            replica.close()


def test_a_forked_child_is_on_the_branch_that_call_method_selected(tmp_path: Path) -> None:
    with Replica(tmp_path, THREAD) as replica:
        replica.call_method("create_branch", branch="feature")
        replica.call_method("create_branch", branch="other", switch=False)
        context = multiprocessing.get_context("fork")
        child = context.Process(target=replica.create_file, args=("a.txt", ""))
        child.start()
        child.join()
        assert replica.list_files(branch="feature") == ["a.txt"]


def test_a_subscription_keeps_its_branch_and_unit_after_a_gap(tmp_path: Path) -> None:
    with Replica(tmp_path, THREAD, max_notification_bytes=1) as replica:
        replica.create_file("a.txt", "é")
        replica.create_branch("feature", switch=False)
        replica.subscribe(branch="feature", unit="utf8")
        for offset, text in enumerate("abc", 1):
            replica.edit_file("a.txt", [(offset, 0, text)], branch="feature")
        replica.wait_for_change()
        with pytest.raises(NotificationGapError) as gap:
            replica.wait_for_change()
        replica.subscribe(since=gap.value.since)
        assert replica.wait_for_change()["files"][0]["splices"] == [(3, 0, "bc")]
