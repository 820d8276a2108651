# `cdg audit --until DATE` omits that day, so the audit of one day is empty
- Status: fixed
- Kind: wrong answers
- Scripts: `audit_of_one_day_is_empty`
- Finder: a model that tested the cluster
- Trigger: `cdg audit --since DATE --until DATE` after an upload on that day. Plain use.
- Symptom: Only the header, and status 0. Any range that ends with a date silently loses its last day.
- Expected: That day's events, or an error.
- Cause: crates/cdg/src/cluster/search.rs:78 parses a date as local midnight for both bounds (read).
- Elsewhere: Other users of `parse_time_ms`. Also, the table prints UTC while a time without `Z` is local: in New York, `--since` with a printed time but no `Z` hides that event.
- Fix: A date in `--until` means the end of that day, also in `cdg search` and `cdg threads`.
- Test: the scenario
