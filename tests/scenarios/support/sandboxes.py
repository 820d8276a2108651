"""A checkout with messages that `cdg run` can take as causes."""

from support.directories import THREAD, create_old_repository


def create_sandbox(*prompts):
    """Return a checkout with a thread, and the message ID of each of `prompts`."""
    sandbox = create_old_repository("sandbox")
    sandbox.run_shell(f"cdg init --thread {THREAD}")
    for prompt in prompts:
        sandbox.send_hook("UserPromptSubmit", prompt=prompt)
        sandbox.send_hook("Stop")
    return sandbox, *map(sandbox.find_message_id, prompts)


def list_blamed_prompts(directory, path):
    """Return the texts of the user messages behind the first character of `path`."""
    messages = directory.run_json("blame", f"{path}:1:1")["messages"]
    return [message["text"] for message in messages if message["role"] == "user"]
