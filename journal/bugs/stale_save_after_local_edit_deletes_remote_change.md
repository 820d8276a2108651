# After another program's edit, a stale save deleted a remote change
- Status: open
- Scripts: `stale_save_after_local_edit_deletes_remote_change`
- Finder: a model that tested the clients
- Symptom: A person ran `sed -i`, and then saved an outdated buffer with `cdg lsp`. A teammate's line was deleted.
- Cause: Every change outside a shell call counted as the editor's save, and dropped the older bases.
- Fix: They stay while an editor reports an edited buffer with another text. Without `cdg lsp`, the disk does not show which program saved, so the first save still drops them.
- Test: the scenario of the same name, an expected failure with `no_lsp`
