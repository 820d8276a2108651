# A redaction shifts a write at a version that counts UTF-8 bytes
- Status: fixed
- Scripts: `redaction_shifts_write_at_version`, `redaction_shifts_write_after_many_reads`
- Finder: a model that tested the core
- Symptom: A client read a file, and another process redacted text that was not ASCII. A write at the version of the read, in `utf8`, then changed other characters.
- Cause: Each character becomes one `*` in every version, and offsets are converted in the redacted text.
- Fix: `cdg rpc` remembers the last 1,024 lengths that it returned from `read_file` or a write, and refuses a write as `out_of_range` if the file's length at its version has changed. Cost: one more length query for each such write. A model that tested the core evicted an entry with 512 other reads, which skipped the check. Without an entry, the write is now refused if its version lacks a redaction that shortened the file, unless this process has read the branch's head since. A redaction records that in its certainty field, which 0.3 stores and ignores; an empty range as a marker would have changed how 0.3 joins erased keystrokes. Refusing every version that lacks a redaction of the file was rejected: it would refuse ASCII text too. Cost: on a branch that has not merged such a redaction, each new process must read the file before it writes at a version. Unknown widths count as changed. So the code that 0.3 always writes now means any width, and unchanged widths have another code; only unreleased builds wrote the opposite codes. Another thread's redaction of the file's blob counts too, as does a delta for blob ranges that were already erased. Cost: after those, also if the text was ASCII, a process must first call `read_file`, `read_files` or `stat_file`. The library's `edit_file` and `add_comment` make the same check at an explicit version, unless the document has read the file at that version or an ancestor since the last redaction. Two callers that read one version before and after a redaction send equal requests with different meanings, so no rule serves both. The merge check showed that: it takes the redacted text from its model, and so sent the request of a stale writer and required its success. It now accepts `out_of_range` only where its model has such a redaction outside the version, and then requires the model's text from `read_file` and the success of the same write.
- Test: `crates/cdg/tests/rpc/redaction.rs::a_write_is_refused_if_a_redaction_has_changed_the_offsets_of_its_version`, `a_write_at_an_unremembered_version_is_refused_until_its_shortened_file_is_read`, `a_write_is_refused_after_the_eviction_of_its_length_even_if_another_thread_redacts`, `a_new_process_must_read_a_file_whose_blob_another_thread_has_redacted`, `crates/cdg-core/tests/behavior/redaction.rs::a_write_at_a_version_needs_a_read_after_a_redaction_has_shortened_the_file`, and the scenario
