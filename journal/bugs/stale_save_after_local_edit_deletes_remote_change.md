# After another program's edit, a stale save deleted a remote change
- Status: open
- Kind: data loss
- Known issue: If another program, such as `sed -i`, edits a file after a teammate's change, saving an outdated editor buffer deletes that change if two of the three edits are adjacent, or after a move or over 9 such edits; the history keeps it
- Advice: Use `cdg lsp`
- Scripts: `stale_save_after_local_edit_deletes_remote_change`
- Finder: a model that tested the clients
- Symptom: A person ran `sed -i`, and then saved an outdated buffer with `cdg lsp`. A teammate's line was deleted.
- Cause: Every change outside a shell call counted as the editor's save, and dropped the older bases.
- Fix: They stay while an editor reports an edited buffer with another text. Without `cdg lsp`, the first and the last base stay for 8 more changes (`record/edited_bases.rs`), for a save that lacks both the teammate's change and the local edits, and has its own edit elsewhere. Only the teammate's change is then kept, since people undo their own edits. Cost: one save that deliberately does all three gets that change back once, with a warning. Still open for adjacent edits: a person who extends a teammate's line, and then deletes both lines and edits elsewhere, writes the same bytes.
- Test: `stale_saves::a_save_after_a_persons_edit_is_stale_only_if_it_lacks_that_edit_too`; the scenario of the same name, an expected failure with `no_lsp adjacent`
