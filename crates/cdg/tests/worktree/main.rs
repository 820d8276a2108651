//! The working directory commands, through the real `cdg` and `git` programs.

mod causes;
mod commands;
mod hook_faults;
mod origins;

mod editing;
mod fixture;
mod forks;
mod git_imports;
mod hooks;
mod interrupted_checkouts;
mod nested_worktrees;
mod random_sessions;
mod secrets;
mod syncing;
