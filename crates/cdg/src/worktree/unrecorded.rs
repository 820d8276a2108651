//! Prints the files that are neither recorded nor ignored.

use std::io;

use cdg_worktree::{UnrecordedFile, Worktree};

use super::output::{Printer, Style, escape_controls, format_count};

const MAX_LINE_COUNT: usize = 10;

pub fn format_unrecorded_files(files: &[UnrecordedFile]) -> Vec<String> {
    let mut lines = Vec::from_iter(files.iter().take(MAX_LINE_COUNT).map(ToString::to_string));
    if files.len() > MAX_LINE_COUNT {
        let remainder = format_count(files.len() - MAX_LINE_COUNT, "other file");
        lines.push(format!(
            "Not recorded either: {remainder} (use `cdg status --json`)"
        ));
    }
    lines
}

pub fn print_unrecorded_files(printer: &mut Printer, files: &[UnrecordedFile]) -> io::Result<()> {
    (format_unrecorded_files(files).into_iter())
        .try_for_each(|line| printer.print_styled(Style::Yellow, line))
}

/// Names the changes that the last recording of `worktree` has deferred, if there are any.
pub fn warn_of_deferred_changes(worktree: &Worktree) {
    let paths = worktree.get_deferred_paths();
    if paths.is_empty() {
        return;
    }
    let mut names = Vec::from_iter(paths.iter().take(MAX_LINE_COUNT).cloned()).join(", ");
    if paths.len() > MAX_LINE_COUNT {
        names += &format!(
            " and {}",
            format_count(paths.len() - MAX_LINE_COUNT, "other file")
        );
    }
    eprintln!(
        "warning: the change of {} is not recorded until a program that is running in this directory, such as git, rm or find, has ended",
        escape_controls(&names)
    );
}
