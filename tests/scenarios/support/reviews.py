"""A commit whose edits have prompts, and its review."""

from support.case import wait_until
from support.directories import create_old_repository, start_cluster

LINE = "response = requests.get(url, timeout=timeout_seconds, verify=True)\n"
SHORT_LINE = LINE.replace(", verify=True", "")


def commit_prompted_texts(texts_by_prompt, base_text, directory_name="shop"):
    """Return a checkout of the project `shop`, whose last commit is indexed.

    Each item of `texts_by_prompt` is a prompt, and the text that its call writes to client.py.
    """
    start_cluster()
    checkout = create_old_repository(directory_name, {"client.py": base_text})
    checkout.run_shell("cdg init --thread shop/task")
    for prompt, text in texts_by_prompt.items():
        checkout.send_hook("UserPromptSubmit", prompt=prompt)
        checkout.run_write_call("client.py", text)
        checkout.send_hook("Stop")
    checkout.run_shell("git commit -qam work; cdg sync")

    def is_indexed():
        result = checkout.run_json("search")
        is_complete = result["coverage"] == {"missing_shards": [], "pending_thread_count": 0}
        return is_complete and len(result["prompts"]) >= len(texts_by_prompt)

    assert wait_until(is_indexed, 60), "the thread is not indexed after 60 s"
    return checkout


def list_reviewed_prompts(checkout):
    """Return the sorted texts of the prompts that `cdg review` lists for the last commit."""
    review = checkout.run_json("review", "HEAD~1..HEAD")
    return sorted(prompt["text"] for prompt in review["prompts"])
