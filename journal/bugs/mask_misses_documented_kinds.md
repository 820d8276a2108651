# Masking misses common spellings of the documented kinds
- Status: fixed
- Scripts: `mask_misses_documented_kinds`
- Finder: a model that tested redaction and access control
- Symptom: 19 spellings of headers, key blocks, options and assignments reached the cluster.
- Cause: The patterns assumed one case, one line and one kind of string literal.
- Fix: They accept any case and scheme of a header, continuation lines, block scalars, string prefixes, triple quotes, typed declarations, setter calls and XML namespaces.
- Test: `crates/cdg/tests/worktree/omitted_inputs.rs::common_spellings_of_credentials_are_masked`
