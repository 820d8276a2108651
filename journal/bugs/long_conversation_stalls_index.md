# Indexing a chain of messages takes cubic time, and delays the search of all other projects
- Status: fixed
- Kind: crashes and hangs
- Scripts: `long_conversation_stalls_index`
- Finder: a model that tested the cluster
- Trigger: Plain use of `cdg rpc`. Each of 14,000 short messages has the previous one as its `parent`, and every second one is a prompt. Another project then uploads one prompt.
- Symptom: It is not after 45 s. The worker needs 0.14 s of CPU time for 1,000 messages and 65 s for 10,000, which are an upload of 11 kB. Each pass extracts the whole thread again.
- Expected: That prompt is searchable after about 3 s.
- Cause: crates/cdg-index/src/extraction.rs:315 (read; the control confirms the chain). `add_message_chain` walks all ancestors for each prompt and each cause, and calls `Vec::contains` at each step.
- Fix: A chain is loaded only up to its first known message, and the paths of a file visit each message once.
- Test: the scenario
