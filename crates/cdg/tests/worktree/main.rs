//! The working directory commands, through the real `cdg` and `git` programs.

mod automatic;
mod causes;
mod commands;
mod hook_faults;
mod origins;

mod duplicates;
mod editing;
mod editors;
mod exports;
mod files_first;
mod filters;
mod fixture;
mod forks;
mod git_imports;
mod git_merges;
mod git_rules;
mod guessed_bases;
mod hooks;
mod interrupted_checkouts;
mod markers;
mod migration;
mod nested_worktrees;
mod owners;
mod private_files;
mod project_index;
mod random_sessions;
mod random_workflows;
mod repository;
mod secrets;
mod stale_saves;
mod syncing;
mod unrelated_files;
mod upgrades;
