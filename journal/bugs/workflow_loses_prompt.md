# A random workflow unlinks an agent's line
- Status: fixed
- Symptom: The ledger of the random workflow test reports it for seed 2024, and also 2041, 2155 and 2199. Seed 2024 failed in 12 of 12 runs.
- Cause: In 2024, 2041 and 2199 a file was renamed, and git or an editor wrote related text at its old path before a scan. That is also how an editor keeps a backup, so the renamed file was recorded as a copy, without origins. In 2155 the ledger was wrong: a person moved a line and saved it at its old position again, which is a copy.
- Fix: The invariant is that text keeps its origin while its inode does. A created file whose inode was at another path takes the origins of the lines that it had there.
- Test: `reductions::a_renamed_file_keeps_its_prompts_if_related_text_takes_its_old_path`, and seed 2024 in `reductions::seeds_that_found_bugs_pass`
- Review: by a model that did not write it: seed 2024 also passes without the ledger's allowance for unlinked copies. It needs `Ledger::accept_refilled_paths`, or a line counts as doubled. That allowance is accepted: a file that leaves its path, where related text then appears, is a twin of an editor's backup, and keeping both files loses nothing.
