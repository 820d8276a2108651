"""150 background subagents each have one shell call running. Every edit must link to its command
and to the call that started its subagent.

--control starts 120.
"""

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session

SUBAGENT_COUNT = 120 if IS_CONTROL else 150


def check_case():
    checkout = Checkout("shop", {"tax.py": "RATE = 7\n"})
    checkout.run_cdg("init", "--thread", "shop/jobs")
    session, calls = Session(checkout), []
    session.submit_prompt("Run the jobs")
    for index in range(SUBAGENT_COUNT):
        fields = {
            "tool_name": "Agent",
            "tool_input": {"prompt": f"job {index}"},
            "tool_use_id": f"toolu_agent_{index}",
        }
        session.send_hook("PreToolUse", **fields)
        session.send_hook("PostToolUse", tool_response={"agentId": f"agent{index}"}, **fields)
        calls.append(
            {
                "tool_name": "Bash",
                "tool_input": {"command": f"sleep 60; echo result_{index} > {index}.txt"},
                "tool_use_id": f"toolu_bash_{index}",
                "agent_id": f"agent{index}",
            }
        )
        session.send_hook("PreToolUse", **calls[-1])
    checkout.run_cdg("status")  # Records the spool, as a watcher does.
    for index, fields in enumerate(calls):
        checkout.write_file(f"{index}.txt", f"result_{index}\n")
        session.send_hook("PostToolUse", tool_response={}, **fields)
    session.end_session()
    texts = [
        checkout.blame_text(f"{index}.txt", "result")["messages"][0]["text"]
        for index in range(SUBAGENT_COUNT)
    ]
    incomplete_texts = [
        text for index, text in enumerate(texts) if f"echo result_{index} " not in text
    ]
    return (
        not incomplete_texts,
        "0 calls without their command",
        f"{len(incomplete_texts)}, with the texts {set(incomplete_texts)}; "
        f"warnings={checkout.run_cdg('status')['warnings']}",
    )


run_check(check_case)
