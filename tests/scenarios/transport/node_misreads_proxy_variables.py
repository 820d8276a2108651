"""A node's requests to its bucket and its identity provider must follow the proxy variables as a
client's do.

`no_proxy`: NO_PROXY has the bucket's network, and the proxy refuses that address. --control has its
exact address there.
`all_proxy`: ALL_PROXY names a SOCKS proxy, and the bucket is reachable only through HTTPS_PROXY.
--control has no ALL_PROXY.
`loopback`: The provider uses http on loopback, so the client secret must not reach the proxy.
--control has that address in NO_PROXY.
"""

# /// cases
# all_proxy = { duration_s = 20 }
# loopback = { duration_s = 3 }
# no_proxy = { duration_s = 20 }
# ///

import base64
import os
import ssl
import sys

from support.case import IS_CONTROL, ROOT, run_checked, run_comparison, wait_until
from support.certificates import KEY_OPTIONS, run_openssl
from support.directories import SECRET
from support.http_servers import Proxy
from support.identity_provider import IdentityProvider
from support.local_cluster import Cluster, allocate_address
from support.node_faults import generate_text
from support.object_storage import Bucket

BUCKET_HOST = "192.0.2.1"


def restart_node(cluster, variables):
    """Only the node gets `variables`."""
    cluster.kill_nodes()
    os.environ.update(variables)
    cluster.start_nodes(1)
    for name in variables:
        del os.environ[name]
    cluster.require_health()


def check_provider(cluster):
    provider = IdentityProvider()
    (ROOT / "client.secret").write_text(SECRET)
    options = ["--role", "developers:web=write", "--client-secret-file", ROOT / "client.secret"]
    provider.enable_sign_on(cluster, *options)
    proxy = Proxy({provider.url.removeprefix("http://"): provider.server_port})
    restart_node(cluster, {"HTTPS_PROXY": proxy.url, "NO_PROXY": "127.0.0.1" * IS_CONTROL})
    status = provider.sign_on().status
    has_secret = base64.b64encode(f"cdg:{SECRET}".encode()) in proxy.sent_bytes
    return {"status": 200, "proxy_has_secret": False}, {
        "status": status,
        "proxy_has_secret": has_secret,
    }


def check_bucket(cluster):
    run_checked("ip", "address", "add", f"{BUCKET_HOST}/32", "dev", "lo")
    certificate, key = ROOT / "bucket.pem", ROOT / "bucket.key"
    run_openssl(
        *["req", "-x509", *KEY_OPTIONS, "-subj", "/CN=bucket", "-keyout", key, "-out", certificate],
        *["-addext", f"subjectAltName=IP:{BUCKET_HOST}", "-addext", "basicConstraints=CA:FALSE"],
    )
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    if sys.argv[1] == "no_proxy":
        bucket, proxy = Bucket(host=BUCKET_HOST, tls_context=context), Proxy({})
        target = f"{BUCKET_HOST}:{bucket.server_port}"
        variables = {"NO_PROXY": BUCKET_HOST if IS_CONTROL else "192.0.2.0/24"}
    else:
        bucket, target = Bucket(tls_context=context), f"{BUCKET_HOST}:443"
        proxy = Proxy({target: bucket.server_port})
        variables = {} if IS_CONTROL else {"ALL_PROXY": f"socks5://{allocate_address()}"}
    cluster.write_messages("shop/task", [generate_text(64 << 10)])
    restart_node(cluster, variables | {"HTTPS_PROXY": proxy.url, "SSL_CERT_FILE": str(certificate)})
    bucket.write_settings(cluster, endpoint=f"https://{target}")
    wait_until(lambda: bucket.objects, 15)
    return {"object_count": 1, "uses_proxy": sys.argv[1] == "all_proxy"}, {
        "object_count": len(bucket.objects),
        "uses_proxy": bool(proxy.targets),
    }


def compute_results():
    cluster = Cluster(node_count=1, shard_count=2)
    return check_provider(cluster) if sys.argv[1] == "loopback" else check_bucket(cluster)


run_comparison(compute_results)
