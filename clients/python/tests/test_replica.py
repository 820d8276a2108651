"""Runs the client against the `cdg` on PATH."""

import socket
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cdg_client import CdgError, Message, ProcessExitedError, Replica, Status

THREAD = "project/thread"


@pytest.fixture(autouse=True)
def clear_server_settings(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("CDG_SERVER", raising=False)


@pytest.fixture
def replica(tmp_path: Path) -> Iterator[Replica]:
    with Replica(tmp_path, THREAD, author="joelle") as replica:
        yield replica


def test_an_edit_traces_to_its_message(replica: Replica) -> None:
    replica.create_file("a.txt", "\U0001f600 world")
    prompt = replica.append_message("user", "Greet", external_id="turn-1")
    replica.extend_message(prompt, " the world")
    edit = replica.edit_file("a.txt", [(2, 0, "hello ")], cause=prompt)

    assert replica.read_files() == {"a.txt": "\U0001f600 hello world"}
    assert replica.stat_file("a.txt") == edit
    assert replica.blame_file("a.txt", offset=2, length=6) == [
        {
            "offset": 2,
            "length": 6,
            "delta": edit["version"][0],
            "message": prompt,
            "certainty": "exact",
        }
    ]
    assert replica.list_changes(prompt) == [{"path": "a.txt", "offset": 2, "length": 6}]
    message = replica.get_message(prompt)
    assert (message["text"], message["author"]) == ("Greet the world", "joelle")
    assert message.keys() == Message.__required_keys__
    assert replica.list_messages()[-1] == message
    assert replica.append_message("user", "Greet", external_id="turn-1") == prompt


def test_a_merge_reports_conflicts_until_they_are_resolved(replica: Replica) -> None:
    base = replica.create_file("a.txt", "n=1")
    base_hash = replica.get_state_hash()
    replica.edit_file("a.txt", [(2, 1, "2")])
    replica.create_branch("fork", version=base)
    replica.edit_file("a.txt", [(2, 1, "3")])
    replica.switch_branch("main")

    conflicts = replica.merge_branch("fork")["conflicts"]
    assert [conflict["kind"] for conflict in conflicts] == ["overlap"]
    assert replica.list_conflicts() == conflicts
    replica.resolve_conflicts("a.txt")
    assert replica.list_conflicts() == []
    assert replica.list_branches() == ["fork", "main"]
    assert replica.get_state_hash(version=base) == base_hash
    assert replica.get_status().keys() == Status.__required_keys__


def test_a_comment_follows_a_rename(replica: Replica) -> None:
    replica.create_file("a.txt", "text")
    comment = replica.add_comment("a.txt", 1, 2, "note")
    replica.rename_file("a.txt", "b.txt")
    assert [(entry["comment"], entry["path"]) for entry in replica.list_comments()] == [
        (comment, "b.txt")
    ]
    replica.remove_file("b.txt")
    assert replica.list_files() == []


def test_a_refused_request_raises_its_kind(replica: Replica) -> None:
    with pytest.raises(CdgError) as error:
        replica.read_file("missing.txt")
    assert error.value.kind == "not_found"


def test_a_subscriber_sees_the_edits_of_another_process(replica: Replica, tmp_path: Path) -> None:
    replica.create_file("a.txt", "ac")
    replica.subscribe()
    with pytest.raises(TimeoutError):
        replica.wait_for_change(timeout_s=0)
    with Replica(tmp_path, THREAD) as other:
        other.edit_file("a.txt", [(1, 0, "b")])
    assert replica.wait_for_change(timeout_s=60)["files"][0]["splices"] == [(1, 0, "b")]


def test_threads_share_a_replica_with_large_messages(replica: Replica) -> None:
    def round_trip_message(text: str) -> str:
        return replica.get_message(replica.append_message("tool", text))["text"]

    texts = [str(index) * 300_000 for index in range(16)]
    with ThreadPoolExecutor(8) as executor:
        assert list(executor.map(round_trip_message, texts)) == texts


def test_sync_with_a_silent_server_is_unavailable(tmp_path: Path) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        server = f"127.0.0.1:{listener.getsockname()[1]}"
        replica = Replica(tmp_path, THREAD, server=server, token="token")
        with replica, pytest.raises(CdgError) as error:
            replica.sync(timeout_ms=100)
    assert error.value.kind == "unavailable"


def test_calls_fail_after_the_process_has_exited(tmp_path: Path) -> None:
    with Replica(tmp_path, "") as replica:
        with pytest.raises(ProcessExitedError):
            replica.get_status()
        with pytest.raises(ProcessExitedError):
            replica.wait_for_change()


def test_the_example_agent_traces_a_character_to_the_prompt(tmp_path: Path) -> None:
    example = Path(__file__).parent.parent / "examples" / "agent.py"
    output = subprocess.check_output([sys.executable, example, tmp_path], text=True)
    assert "return a + b" in output
    assert output.splitlines()[-3:] == [
        "  subagent/multiply (assistant): Writing the body of multiply",
        "  agent (tool): Subagent: implement multiply",
        "  agent (user): Write a calculator",
    ]
