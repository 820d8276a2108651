//! Text merging, history and blame for one file.
