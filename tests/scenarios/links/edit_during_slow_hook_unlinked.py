"""An `Edit` runs while another conversation's hook is in a scan that takes 2 s. The edit must
still be linked by its text.

A slow clean filter stands in for any slow scan. --control runs the Edit after that hook has
returned.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from concurrent.futures import ThreadPoolExecutor

from support.case import IS_CONTROL, ROOT, run_check, wait_until
from support.conversations import Checkout, Session, has_prompt, summarize_blame

PROMPT = "Use the regional rate"


def check_case():
    checkout = Checkout(
        "shop",
        {"tax.py": "RATE = 7\n", "data.bin": "one\n", ".gitattributes": "*.bin filter=slow\n"},
    )
    checkout.run_process(
        [
            "git",
            "config",
            "filter.slow.clean",
            f"if mv {ROOT}/armed {ROOT}/started 2>/dev/null; then sleep 2; fi; cat",
        ]
    )
    checkout.run_json("init", "--thread", "shop/rate")
    session, other = Session(checkout), Session(checkout)
    session.submit_prompt(PROMPT)
    checkout.write_file("data.bin", "two\n")
    (ROOT / "armed").touch()
    with ThreadPoolExecutor() as executor:
        hook = executor.submit(other.submit_prompt, "Explain the data")
        assert wait_until((ROOT / "started").exists), "the hook has not run the filter"
        if IS_CONTROL:
            hook.result()
        session.run_edit("tax.py", "7", "load_regional_rate(region)")
        hook.result()
    session.end_session()
    blame = checkout.blame_text("tax.py", "load_regional_rate")
    return (
        has_prompt(blame, PROMPT),
        f"author claude and the prompt {PROMPT!r}",
        summarize_blame(blame),
    )


run_check(check_case)
