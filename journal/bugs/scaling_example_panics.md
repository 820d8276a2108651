# The example `scaling merges` panics
- Status: fixed
- Kind: other
- Finder: a model that worked on merges
- Symptom: Its first merge fails the assertion that there is no conflict.
- Cause: Both sides edited the only line of the file, and such edits conflict. CI builds the example, and does not run it.
- Fix: The sides insert lines at opposite ends of the file. The assertion is unchanged. It then showed superlinear writes, 0.34 s for 1,000 merges and 24 s for 10,000, which [are fixed](../storm-conflicts-and-layers.md).
- Test: `cargo run --release -p cdg-core --example scaling merges`
