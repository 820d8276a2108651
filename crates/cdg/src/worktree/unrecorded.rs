//! Prints the files that are neither recorded nor ignored.

use std::io;

use cdg_worktree::UnrecordedFile;

use super::output::{Printer, Style, format_count};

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
