# A thread with 132 deltas and one 8 MB file stops the indexing of all small threads for minutes
- Status: open
- Kind: crashes and hangs
- Known issue: A thread with 132 deltas and one 8 MB file stops the indexing of all small threads for minutes
- Advice: Ignore large generated text files
- Scripts: `large_file_stalls_index`
- Finder: a model that tested the cluster
- Trigger: Plain use, default limits. A thread creates a text file of 500,000 lines, and each of 64 prompts inserts one character. Another project then uploads one prompt.
- Symptom: It is not after 60 s, and the worker has about 2 GiB. In a longer run the worker exited after 2 minutes, presumably at its 4 GiB limit, and started the thread again; the prompt was still missing after 3 minutes. With 50,000 lines the worker takes 6.5 s and 311 MiB.
- Expected: That prompt is searchable after about 3 s.
- Cause: crates/cdg-index/src/schedule.rs:45 chooses the lane by the delta count alone. extraction.rs:400 builds and keeps a record of every line for each of 64 versions (both read).
- Elsewhere: Six prompts of 64 MiB also blocked the small lane for over 60 s, on all three nodes.
- Fix: None yet.
- Test: the scenario, an expected failure
