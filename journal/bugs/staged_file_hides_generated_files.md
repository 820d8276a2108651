# A file that a generator stages in an ignored directory keeps its later files out of the thread
- Status: fixed
- Kind: wrong answers
- Scripts: `watcher_lists_generated_files`
- Finder: the scenario, in CI
- Symptom: Beside a watcher, about 200 of 300 generated files were listed as possibly private, in 24 of 24 runs. No release has this bug.
- Cause: The watcher's first scan put one staged file into the inventory of ignored directories. Only a full scan refreshes that, so each later file that resembled it counted as its saved copy.
- Fix: The inventory has only the name of a file until it has been unchanged for 1 s. A younger private file that gets another name and is saved before the next full scan is not recognized. Omitting its name too failed `copy_without_times_uploads_moved_file`.
- Test: the scenario's case `ignored`
