//! Working directories, git import and agent hooks.
