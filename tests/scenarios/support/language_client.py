"""A minimal LSP client for one file."""

import json
import subprocess

from support.case import CDG


class LanguageClient:
    def __init__(self, directory, path):
        self.path, self.text = directory.root / path, directory.read_file(path)
        self.document = {"uri": self.path.as_uri()}
        self.process = subprocess.Popen(
            [CDG, "lsp"], cwd=directory.root, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        self.send_request("initialize", {"capabilities": {}, "clientInfo": {"name": "editor"}})
        self.send_message("initialized", {})
        self.send_notification(
            "didOpen",
            textDocument={**self.document, "text": self.text, "version": 0, "languageId": "python"},
        )

    def send_message(self, method, parameters, **fields):
        body = json.dumps(
            {"jsonrpc": "2.0", "method": method, "params": parameters, **fields}
        ).encode()
        self.process.stdin.write(b"Content-Length: %d\r\n\r\n%b" % (len(body), body))
        self.process.stdin.flush()

    def send_request(self, method, parameters):
        self.send_message(method, parameters, id=1)
        while True:
            length = int(self.process.stdout.readline().split()[1])
            self.process.stdout.readline()
            if "id" in (response := json.loads(self.process.stdout.read(length))):
                return response

    def send_notification(self, name, **parameters):
        """Return after the server has handled the notification."""
        self.send_message(f"textDocument/{name}", {"textDocument": self.document, **parameters})
        self.send_request("$/barrier", {})

    def replace_buffer(self, text):
        self.text = text
        self.send_notification("didChange", contentChanges=[{"text": text}])

    def save_buffer(self):
        self.path.write_text(self.text)
        self.send_notification("didSave")
