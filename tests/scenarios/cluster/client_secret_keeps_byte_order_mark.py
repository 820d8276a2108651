"""`--client-secret-file` must drop a UTF-8 byte-order mark, or refuse the file.

--control saves the file without the mark.
"""

# /// cases
# default = { duration_s = 5, needs = ["openssl"] }
# ///

import base64

from support.case import IS_CONTROL, ROOT, run_check
from support.directories import start_cluster
from support.identity_provider import IdentityProvider


def check_behavior():
    cluster, provider = start_cluster(), IdentityProvider()
    (ROOT / "secret.txt").write_text("TestSecret42\r\n", "utf-8" if IS_CONTROL else "utf-8-sig")
    options = ["--role", "developers:shop=write", "--client-secret-file", ROOT / "secret.txt"]
    result = provider.enable_sign_on(cluster, *options, check=False)
    if result.returncode != 0:
        return "secret.txt" in result.stderr, "an error that names the file", repr(result.stderr)
    provider.sign_on()
    credentials = base64.b64decode(provider.authorization.split()[1]).decode()
    return credentials == "cdg:TestSecret42", "'cdg:TestSecret42'", repr(credentials)


run_check(check_behavior)
