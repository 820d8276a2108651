"""A sign-on that the provider admitted before `cdg token revoke --user` gets no valid token.

The provider delays its answer to one code exchange until the command has returned. In the control,
the sign-on ends before the command starts.
"""

# /// cases
# default = { duration_s = 10, needs = ["openssl"] }
# ///

import threading
from concurrent.futures import ThreadPoolExecutor

from support.case import IS_CONTROL, require_trigger, run_comparison
from support.directories import start_cluster
from support.identity_provider import IdentityProvider
from support.replicas import RpcError


def compute_results():
    cluster, provider = start_cluster(), IdentityProvider()
    cluster.write_messages("shop/task", ["Raise the rate"])
    provider.enable_sign_on(cluster, "--role", "developers:shop=write")
    assert provider.sign_on().token, "the first sign-on failed"
    has_exchange, may_answer = threading.Event(), threading.Event()

    def delay_exchange(path):
        if path == "/token":
            has_exchange.set()
            may_answer.wait(60)

    provider.before_response = delay_exchange
    sign_on = ThreadPoolExecutor().submit(provider.sign_on)
    require_trigger(has_exchange.wait(30), "the node has not called the token endpoint")
    if IS_CONTROL:
        may_answer.set()
        assert sign_on.result().token, "the sign-on failed"
    cluster.run_command("token", "revoke", "--user", provider.claims["email"])
    may_answer.set()

    token = sign_on.result().token
    messages = token and cluster.read_messages("shop/task", variables={"CDG_TOKEN": token})
    return "no access", "no access" if not token or isinstance(messages, RpcError) else messages


run_comparison(compute_results)
