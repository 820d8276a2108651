"""A hook fsyncs its event. That holds after an earlier failed fsync too.

The fsync of one hook fails, because the pool of a thin volume is full. Space returns, later
hooks exit 0, and then the power fails. With --control, the pool is never full.
"""

# /// cases
# default = { duration_s = 1, needs = ["loop devices"] }
# ///

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_repository
from support.disks import ThinDisk


def check_promise():
    disk = ThinDisk()
    checkout = create_repository("disk/checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.send_hook("UserPromptSubmit", prompt="before the fault")
    disk.flush_writes()
    if not IS_CONTROL:
        disk.fill_pool()
        checkout.send_hook("UserPromptSubmit", check=False, prompt="during the fault")
        disk.free_pool()
    prompts = [f"later prompt {index}" for index in range(3)]
    for prompt in prompts:
        checkout.send_hook("UserPromptSubmit", prompt=prompt)
    disk.simulate_power_loss()
    print(checkout.run_shell("cdg status").stdout)
    log = checkout.run_shell("cdg log --oneline").stdout
    recorded_count = sum(prompt in log for prompt in prompts)
    return recorded_count == 3, "the 3 later prompts in the log", recorded_count


run_check(check_promise)
