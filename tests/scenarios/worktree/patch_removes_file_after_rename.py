"""`git apply` accepts `cdg diff` after two files swap their paths and one becomes a link.

--control omits the link.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, clone_repository, create_repository


def compute_results():
    files = {name: "".join(f"{name}{index}\n" for index in range(9)) for name in "ab"}
    owner = create_repository("owner", files)
    clone = clone_repository(owner, "clone")
    owner.run_shell(f"cdg init --thread {THREAD}")
    for command in ["mv a c", "mv b a", "mv c b"] + ["ln -sf target b"] * (not IS_CONTROL):
        owner.run_shell(f"{command}; cdg status")
    patch = owner.run_shell("cdg diff").stdout
    errors = clone.run_shell("git apply", check=False, input_text=patch).stderr
    return ("", files["b"]), (errors, clone.read_file("a"))


run_comparison(compute_results)
