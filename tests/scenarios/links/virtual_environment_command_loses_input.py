"""A command that runs a program of an ignored directory keeps its input, which is all public.

--control runs the same generator without the virtual environment.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_repository

FILES = {
    ".gitignore": ".venv/\n",
    ".venv/bin/activate": "true\n",
    "generate.sh": "echo 'LIMIT = 9' >> app.py\n",
}


def compute_results():
    checkout = create_repository("shop", FILES)
    checkout.run_shell("cdg init --thread shop/task; sleep 0.1")
    checkout.send_hook("UserPromptSubmit", prompt="Generate the limits")
    command = "sh generate.sh" if IS_CONTROL else "source .venv/bin/activate && sh generate.sh"
    checkout.run_shell_call(command)
    actual = checkout.read_json("cdg blame app.py:31:1")["messages"][0]["text"]
    return f"Bash\ncommand: {command}", actual


run_comparison(compute_results)
