"""With a clean filter that removes lines, as for notebook outputs, `cdg blame FILE:LINE:COLUMN`
answers for another line.
"""

import json

from support.case import IS_CONTROL, run_check
from support.directories import create_old_repository


def blame_line():
    checkout = create_old_repository("checkout")
    if not IS_CONTROL:
        checkout.run_shell(
            "git config filter.strip.clean 'sed /^output/d'; git config filter.strip.smudge "
            "cat; echo 'app.py filter=strip' > .git/info/attributes"
        )
    checkout.run_shell("cdg init --thread shop/task; sed -i '1a output 1\\noutput 2' app.py")
    for prompt, index in (("First prompt", 5), ("Second prompt", 7)):
        checkout.send_hook("UserPromptSubmit", prompt=prompt)
        checkout.run_shell_call(f"sed -i s/value_{index}/total_{index}/ app.py")
        checkout.send_hook("Stop")
    line_number = checkout.read_file("app.py").splitlines().index("total_5 = compute(5)") + 1
    result = checkout.run_shell(f"cdg blame app.py:{line_number}:1 --json", check=False)
    prompts = [
        message["text"]
        for message in json.loads(result.stdout or "{}").get("messages", [])
        if message["role"] == "user"
    ]
    return "Second prompt" not in prompts, "'First prompt', or no answer", prompts


run_check(blame_line)
