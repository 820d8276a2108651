"""Waits for the project index."""

import time

from support.case import wait_until


def sync_and_wait_for_index(directory, prompt_count=1):
    """Upload the thread of `directory`, and wait until the index has `prompt_count` prompts."""
    directory.run_shell("cdg sync")

    def is_indexed():
        result = directory.run_json("search")
        is_complete = result["coverage"] == {"missing_shards": [], "pending_thread_count": 0}
        return is_complete and len(result["prompts"]) >= prompt_count

    assert wait_until(is_indexed, 60), "the thread is not indexed after 60 s"


def wait_for_search_result(cluster, word, timeout_s):
    """Return the seconds until `cdg search` lists a prompt with `word`, or None at `timeout_s`."""
    start_time = time.monotonic()

    def has_result():
        return word in cluster.run_command("search", word, check=False).stdout

    return time.monotonic() - start_time if wait_until(has_result, timeout_s, 0.5) else None
