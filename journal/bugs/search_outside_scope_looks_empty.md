# A search outside a token's scope looks like one without matches
- Status: fixed
- Finder: a model that followed the guides with the installed package
- Symptom: `cdg search` with a delegated token, and `search` or `threads` with the prefix of an unreadable project, printed nothing and succeeded. Nothing leaked.
- Cause: Roles only filtered the results.
- Fix: A request that names what the token may not read is refused.
- Test: `cdg/cluster/delegation`, which had expected the empty result
