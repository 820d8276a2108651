# A restore ends every delegated token, so running sandboxes cannot return what the backup lacked
- Status: open
- Kind: other
- Known issue: A restore ends every delegated token, also with `--previous-dir`. A running sandbox cannot upload what the backup lacked, and that is lost when the sandbox ends
- Advice: Give each running sandbox a new token after a restore
- Scripts: `restore_refuses_delegated_tokens`
- Finder: a model that tested the operator's tools
- Cause: The signing key derives from the cluster secret, which a restore replaces.
- Fix: None yet. Inheriting the key was considered and not built: whoever has the configuration of an old node could then sign tokens for any thread of the restored cluster. A signature that also depends on the parent token's secret would avoid that, but needs a new token format.
- Test: the scenario, an expected failure
