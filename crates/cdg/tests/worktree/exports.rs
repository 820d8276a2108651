//! `cdg export git` onto commits that differ from the thread.
