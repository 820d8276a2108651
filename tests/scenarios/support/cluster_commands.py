"""The commands with which a scenario operates a cluster, wherever its nodes run."""

import json
import os
import subprocess

from support.case import find_binary, wait_until


def start_process(arguments, variables=None, **options):
    return subprocess.Popen(
        [find_binary(), *map(str, arguments)],
        env=os.environ | (variables or {}),
        text=True,
        **options,
    )


class ClusterCommands:
    """A subclass starts the nodes, and sets `variables` to an administrator's environment."""

    def start_command(self, *arguments, variables=None, **options):
        return start_process(
            arguments,
            self.variables | (variables or {}),
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            **options,
        )

    def run_command(self, *arguments, check=True, timeout_s=90, **options):
        process = self.start_command(*arguments, **options)
        stdout, stderr = process.communicate(timeout=timeout_s)
        assert not check or process.returncode == 0, f"cdg {arguments}: {stderr}"
        return subprocess.CompletedProcess(arguments, process.returncode, stdout, stderr)

    def get_status(self, *options):
        return json.loads(
            self.run_command("cluster", "status", "--json", *options, check=False).stdout or "{}"
        )

    def is_healthy(self):
        status = self.get_status()
        return status.get("healthy") is True or "healthy" in status.values()

    def require_health(self, timeout_s=60):
        assert wait_until(self.is_healthy, timeout_s), (
            f"the cluster is not healthy after {timeout_s} s"
        )

    def create_token(self, user, role):
        return {
            "CDG_TOKEN": self.run_command(
                "token", "create", "--user", user, "--role", role
            ).stdout.strip()
        }
