# Current offsets are refused after another thread's redaction
- Status: open
- Kind: other
- Known issue: After another thread redacts a shared file, a write in `utf8` or `utf16` at a `version` is `out_of_range` although its offsets are current, if they come from another process, or from `stat_file` after an earlier `read_files`
- Advice: Call `read_file`, and repeat the write
- Scripts: `fresh_stat_offsets_are_refused`
- Finder: a model that checked the fix of [stat_file_admits_stale_offsets](stat_file_admits_stale_offsets.md)
- Symptom: A client called `read_files`, and another thread redacted a shared file. Each write in `utf8` with an offset from a new `stat_file` was then `out_of_range`, until the client read the file.
- Cause: A regression of that fix: after `read_files`, a length no longer confirms offsets.
- Fix: None. A client whose offsets come from the earlier text sends the same sequence of requests, and accepting its write changes other characters. The refusal names its remedy.
- Proof: The redaction changes the widths of characters, but not the version. A client with offsets from its earlier text, and one with offsets from the new length, both send `read_files`, `stat_file` and `edit_file`. An offset is a number that says nothing of its source, and accepting the first client's changes other characters.
- Safe outcome: Both writes are refused without a change, and the error names `read_file`, after which both succeed.
- Test: the scenario, which runs both twins
- Review: accepted by a model that did not write it: both clients send the same methods with a bare number, neither write changes the file, and one `read_file` lets both succeed.
- Reopened: This was a limit, but its proof assumes the present design. Reads could return a generation of redactions, which a write passes back with its offsets. That has not been tried. The case `fresh` is the expected failure, and the others still check the safe outcome.
