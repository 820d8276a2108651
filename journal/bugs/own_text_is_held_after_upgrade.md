# After an upgrade, an edit of one's own earlier text is held
- Status: open
- Kind: other
- Known issue: In a thread in which release 0.3.1 or earlier has written any file, an edit of your own text from before the upgrade is held unless it has a proof
- Advice: Run `cdg resolve PATH`
- Scripts: `own_text_is_held_after_upgrade`
- Finder: a model that tested holds with everyday workflows
- Symptom: A line that the directory wrote under 0.3.1 was edited after the upgrade, and the edit was held.
- Cause: Those releases did not list the deltas that a directory recorded, so all count as received.
- Fix: Partial. An owner whose files no checkout has ever written has received nothing, which its capture database shows. In other directories, and in those of release 0.1, nothing tells the actors apart.
- Test: the scenario, whose case `merged` is an expected failure
