# A guest that has gone still makes the owner's discards held
- Status: fixed
- Scripts: `former_guest_causes_holds`
- Finder: a model that tested holds with everyday workflows
- Symptom: The only guest started another thread, and the owner's `rm` of its own new file was held.
- Cause: A guest announces itself once, and never withdraws that.
- Fix: A guest that starts another thread, switches or is moved to its own branch withdraws its announcement, and repeats it when it returns. A deleted guest is a twin of an offline one, so it keeps counting: both give the owner a listed hold, which `cdg resolve` accepts.
- Test: the scenario; `deleted` and `offline` are the twins
- Review: A model that wrote none of it found the new test stricter. The default case keeps its expectation, and nothing that the cluster receives tells a deleted guest from an offline one.
