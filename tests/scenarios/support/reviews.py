"""A commit whose edits have prompts, and its review."""

from support.directories import create_old_repository, start_cluster
from support.searches import sync_and_wait_for_index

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
    checkout.run_shell("git commit -qam work")
    sync_and_wait_for_index(checkout, len(texts_by_prompt))
    return checkout


def list_reviewed_prompts(checkout):
    """Return the sorted texts of the prompts that `cdg review` lists for the last commit."""
    review = checkout.run_json("review", "HEAD~1..HEAD")
    return sorted(prompt["text"] for prompt in review["prompts"])
