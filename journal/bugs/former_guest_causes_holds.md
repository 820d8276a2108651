# A guest that has gone still makes the owner's discards held
- Status: open
- Kind: other
- Known issue: After the last guest has left a branch or was deleted, the owner's removal or discard of its own uncommitted work is still held
- Advice: Run `cdg resolve PATH`
- Scripts: `former_guest_causes_holds`
- Finder: a model that tested holds with everyday workflows
- Symptom: The only guest started another thread, and the owner's `rm` of its own new file was held.
- Cause: A guest announces itself once, and never withdraws that.
- Fix: None yet. A guest that leaves could write a withdrawal. A deleted guest is a twin of an offline one, so it must keep counting.
- Test: the scenario, an expected failure
