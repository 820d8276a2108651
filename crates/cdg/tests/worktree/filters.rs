//! Files whose form on disk differs from the one that git commits.
