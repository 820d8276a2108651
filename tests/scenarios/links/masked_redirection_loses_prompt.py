"""A shell call that writes a file must be its cause, although masking hides the redirection.

The redirection directly follows a masked value. --control puts a space between them.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.send_hook("UserPromptSubmit", prompt="Configure the test database")
    owner.run_shell_call(f"echo password=hunter2secret9{' ' * IS_CONTROL}>>test.properties")
    blame = owner.read_json("cdg blame test.properties:1:1")
    return ("claude", "inferred"), (blame["author"], blame["certainty"])


run_comparison(compute_results)
