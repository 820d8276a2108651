# An append to a file that a power loss has emptied deletes its text
- Status: open
- Kind: data loss
- Known issue: If a power loss empties a file, a person's append to it before the next hook or sync replaces its text in every checkout; the history keeps it
- Advice: Run `cdg sync` first after a power loss
- Scripts: `append_to_emptied_file_deletes_text`
- Finder: a model that checked the fixes of checkouts
- Symptom: A hook recognized a file that a power loss had emptied. After an append before the next sync, a teammate's file had only the appended line; its 30 lines were at `PATH~ID`, as a conflict.
- Cause: Hooks only spool, so the file stayed empty until the next sync, and the agent's save became a second file at its path.
- Fix: The first hook after such a scan records the spool and writes the file's recorded text, before the agent continues. Appending the saved text to the recorded one was rejected: on an empty file, an append and a rewrite have the same bytes, so a regenerated file would be doubled. Cost: that one hook opens the store. A person's append before any scan remains: nothing then shows that the file was empty. If the replacement had survived and the person had rewritten it with `echo 'appended = 1' > app.py`, it would have the same inode, times and bytes, and must be shared.
- Test: `tests/scenarios/disks/append_to_emptied_file_deletes_text.py`, an expected failure with `no_hook`
