# The next thread records conflict markers
- Status: fixed
- Scripts: `markers_enter_next_thread`
- Finder: a model that tested checkouts
- Symptom: A new conversation recorded the markers and both sides as edits.
- Cause: The list of marked files belonged to one thread.
- Fix: The next thread inherits the items whose markers are on disk, and leaves those markers in place. It does not list the earlier thread's conflict.
- Test: `markers::the_next_thread_neither_records_nor_removes_markers`
