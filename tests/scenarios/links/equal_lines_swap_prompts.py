"""Two prompts each add a field with the same attribute line, the second above the first. Each
attribute must link to its own call.

--control adds the second field below the first.
"""

# /// cases
# default = { duration_s = 1 }
# ///

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt

ATTRIBUTE = "#[serde(skip)]\n"


def check_case():
    checkout = Checkout("shop", {"config.rs": "struct Config {\n    name: String,\n}\n"})
    checkout.run_json("init", "--thread", "shop/config")
    session, anchor = Session(checkout), "    name: String,\n"
    fields = {"Add a cache": "    cache: Cache,\n", "Add a client": "    client: Client,\n"}
    for prompt, field in fields.items():
        session.submit_prompt(prompt)
        session.run_edit("config.rs", anchor, f"{anchor}    {ATTRIBUTE}{field}")
        session.end_turn()
        anchor = field if IS_CONTROL else anchor
    blames = [checkout.blame_text("config.rs", ATTRIBUTE + field) for field in fields.values()]
    actual = [(blame["messages"][-1]["text"], blame["certainty"]) for blame in blames]
    return (
        all(map(has_prompt, blames, fields)),
        f"{list(fields)} for the attributes of cache and client",
        actual,
    )


run_check(check_case)
