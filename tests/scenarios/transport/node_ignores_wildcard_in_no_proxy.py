"""A node reaches its bucket directly if NO_PROXY has `*.DOMAIN` for it, as in release 0.4.0.

The proxy refuses internal hosts. The control has `.DOMAIN` in NO_PROXY.
"""

# /// cases
# default.duration_s = 20
# default.needs = ["openssl"]
# ///

import os
import ssl

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.certificates import KEY_OPTIONS, run_openssl
from support.http_servers import Proxy
from support.local_cluster import Cluster
from support.node_faults import generate_text
from support.object_storage import Bucket
from support.stateful_set import isolate_name_resolution, write_hosts_file

BUCKET_HOST = "bucket.corp.test"


def compute_results():
    write_hosts_file(isolate_name_resolution(), {BUCKET_HOST: "127.0.0.1"})
    certificate, key = ROOT / "bucket.pem", ROOT / "bucket.key"
    run_openssl(
        *["req", "-x509", *KEY_OPTIONS, "-subj", "/CN=bucket", "-keyout", key, "-out", certificate],
        *["-addext", f"subjectAltName=DNS:{BUCKET_HOST}", "-addext", "basicConstraints=CA:FALSE"],
    )
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    bucket, proxy = Bucket(tls_context=context), Proxy({})
    os.environ["NO_PROXY"] = ".corp.test" if IS_CONTROL else "*.corp.test"
    os.environ.update(HTTPS_PROXY=proxy.url, SSL_CERT_FILE=str(certificate))
    cluster = Cluster(node_count=1, shard_count=2)
    cluster.write_messages("shop/task", [generate_text(64 << 10)])
    bucket.write_settings(cluster, endpoint=f"https://{BUCKET_HOST}:{bucket.server_port}")
    wait_until(lambda: bucket.objects, 15)
    return {"object_count": 1, "uses_proxy": False}, {
        "object_count": len(bucket.objects),
        "uses_proxy": bool(proxy.targets),
    }


run_comparison(compute_results)
