"""Credentials of the kinds that docs/capture.md lists under Masking must not reach the cluster
in these common spellings. --control uses the nearest spelling that is masked.
"""

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster
from support.user_checkouts import Checkout

VALUE = "Qm7xT2pLw9Rk4ZsB"
KEY_LINE = "A" * 48 + "%"
TEMPLATES = [  # (trigger, control); % is replaced by VALUE.
    ("curl -H 'cookie: session=%' host", "curl -H 'Cookie: session=%' host"),
    ('{"Cookie": "session=%"}', "Cookie: session=%"),
    ("Authorization: %", "Authorization: Token %"),
    ("Authorization: Bot %", "Authorization: Basic %"),
    ('const apiKey =\n  "%";', 'const apiKey = "%";'),
    ("password: |\n  %", "password: %"),
    ('password = """%"""', 'password = "%"'),
    ('password = f"%"', 'password = r"%"'),
    ('string password = @"%";', 'string password = "%";'),
    ('var password string = "%"', 'var password = "%"'),
    ('char password[] = "%";', 'char *password = "%";'),
    ("define('DB_PASSWORD', '%');", "DB_PASSWORD = '%';"),
    ("DB_PASSWORD=Xk(%", "DB_PASSWORD=X9(%"),
    ("DB_PASSWORD=ab&!%", "DB_PASSWORD=ab!&%"),
    ("<wsse:Password>%</wsse:Password>", "<Password>%</Password>"),
    ("mysql -u root \\\n  -p%", "mysql -u root -p%"),
    ("docker login -u app \\\n  -p % registry", "docker login -u app -p % registry"),
    (
        f"-----BEGIN PGP PRIVATE KEY BLOCK-----\nVersion: GnuPG v2.0.22\n\n{KEY_LINE}",
        f"-----BEGIN PGP PRIVATE KEY BLOCK-----\n\n{KEY_LINE}",
    ),
    (
        f'"-----BEGIN PRIVATE KEY-----\\n" +\n"{KEY_LINE}\\n"',
        f'"-----BEGIN PRIVATE KEY-----\\n{KEY_LINE}\\n"',
    ),
]


def compute_results():
    cluster = Cluster(node_count=1)
    alice = Checkout("alice", cluster.variables, {"main.py": "import os\n"})
    alice.run_cdg("init", "--thread", "shop/masking")
    for templates in TEMPLATES:
        alice.send_hook("UserPromptSubmit", prompt=templates[IS_CONTROL].replace("%", VALUE))
    alice.run_cdg("sync")
    texts = cluster.read_messages("shop/masking")
    assert len(texts) > len(TEMPLATES) // 2
    unmasked_texts = [text for text in texts if VALUE in text]
    print(*map(repr, unmasked_texts), sep="\n")
    return {"unmasked_count": 0}, {"unmasked_count": len(unmasked_texts)}


run_comparison(compute_results)
