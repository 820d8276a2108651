"""A hook must not repeat the work of an earlier hook that the agent has killed.

A command changes 80 files whose clean filter takes 0.5 s each, so one scan exceeds the 30 s after
which the agent kills a hook. No watcher runs. With --control, it changes 20 files.
"""

# /// cases
# default = { duration_s = 62, failure = 'got ..second_hook_status.: -9', intermittent = true }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository

FILE_COUNT = 20 if IS_CONTROL else 80
HOOK_TIMEOUT_S = 30


def compute_results():
    files = {f"notebooks/{index}.ipynb": f"cell {index}\n" for index in range(FILE_COUNT)}
    checkout = create_repository("checkout", files | {".gitattributes": "*.ipynb filter=strip\n"})
    checkout.run_shell(
        f"cdg init --thread {THREAD}; "
        "git config filter.strip.clean 'sleep 0.5; cat'; git config filter.strip.smudge cat; "
        "for path in notebooks/*; do echo changed >> $path; done"
    )
    prefix = f"timeout -s KILL {HOOK_TIMEOUT_S}"
    results = [
        checkout.send_hook("UserPromptSubmit", prompt=prompt, command_prefix=prefix, check=False)
        for prompt in ("Prompt 1", "Prompt 2")
    ]
    return {"second_hook_status": 0}, {"second_hook_status": results[1].returncode}


run_comparison(compute_results)
