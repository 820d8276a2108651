"""In a plain clone, `cdg blame library/app.py:20` must name the prompt of a submodule's line.

With --control, the same command runs inside the submodule.
"""

# /// cases
# default = { duration_s = 10 }
# ///

from support.case import IS_CONTROL, run_comparison, wait_until
from support.directories import THREAD, Directory, create_repository, start_cluster

GIT_COMMAND = "git -c protocol.file.allow=always"
PROMPT = "Cache the value"


def compute_results():
    start_cluster()
    create_repository("library")
    owner = create_repository("owner")
    owner.run_shell(
        f"{GIT_COMMAND} submodule -q add $PWD/../library; git commit -qm library; "
        f"cdg init --thread {THREAD}"
    )
    owner.send_hook("UserPromptSubmit", prompt=PROMPT)
    owner.run_edit_call("library/app.py", "compute(20)", "read_cache(20)")
    owner.send_hook("Stop")
    owner.run_shell(
        "cd library; git switch -qc cache; git commit -qam cache; git push -q origin cache; cd ..; "
        f"git commit -qam update; cdg sync; {GIT_COMMAND} clone -q --recurse-submodules . ../clone"
    )

    def run_blame(directory, path):
        return Directory(directory).run_shell(f"cdg blame --project shop {path}:20").stdout

    assert wait_until(lambda: PROMPT in run_blame("clone/library", "app.py"), 60, 1), "not indexed"
    arguments = ("clone/library", "app.py") if IS_CONTROL else ("clone", "library/app.py")
    output = run_blame(*arguments)
    return {"has_prompt": True, "is_uncommitted": False}, {
        "has_prompt": PROMPT in output,
        "is_uncommitted": "not committed" in output,
    }


run_comparison(compute_results)
