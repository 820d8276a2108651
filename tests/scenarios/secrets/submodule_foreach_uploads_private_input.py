"""The input of a call that writes a file of a private submodule must not be uploaded.

The call writes it through `git submodule foreach`. With --control, it names the file's path.
"""

# /// cases
# default = { duration_s = 3, failure = "got .'has_prompt': True, 'has_secret': True" }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository, start_cluster

PROMPT = "Store the key"


def compute_results():
    cluster = start_cluster()
    create_repository("library")
    checkout = create_repository("checkout")
    checkout.run_shell(
        "git -c protocol.file.allow=always submodule add -q ../library; git commit -qm library; "
        f"git config submodule.library.ignore dirty; cdg init --thread {THREAD}"
    )
    command = (
        f"echo {SECRET} >> library/app.py"
        if IS_CONTROL
        else f"git submodule foreach 'echo {SECRET} >> app.py'"
    )
    checkout.run_prompt(PROMPT, lambda: checkout.run_shell_call(command))
    assert SECRET in checkout.read_file("library/app.py")
    checkout.run_shell("cdg sync")
    with cluster.open_replica(THREAD) as replica:
        replica.call_method("sync")
        messages = repr(replica.call_method("list_messages"))
    return {"has_prompt": True, "has_secret": False}, {
        "has_prompt": PROMPT in messages,
        "has_secret": SECRET in messages,
    }


run_comparison(compute_results)
