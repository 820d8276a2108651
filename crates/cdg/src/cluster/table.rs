//! Tables for the terminal.

use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use crate::worktree::output::escape_controls;

/// The last second of the year 9999, where RFC 3339 ends.
const MAX_TIME_MS: u64 = 253_402_300_799_000;

/// Prints left-aligned columns. Control characters in cells are escaped, so that they stay text.
pub fn print_table<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> io::Result<()> {
    let rows: Vec<_> = std::iter::once(headings.map(String::from))
        .chain(rows)
        .map(|row| row.map(|cell| escape_controls(&cell).replace('\t', "\\t")))
        .collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter()
            .map(|row| row[column].chars().count())
            .fold(0, usize::max)
    });
    let mut output = io::stdout().lock();
    for row in rows {
        let cells: Vec<_> = row
            .iter()
            .zip(widths)
            .map(|(cell, width)| format!("{cell:width$}"))
            .collect();
        writeln!(output, "{}", cells.join("  ").trim_end())?;
    }
    Ok(())
}

pub fn format_time(unix_time_ms: u64) -> String {
    humantime::format_rfc3339_seconds(
        UNIX_EPOCH + Duration::from_millis(unix_time_ms.min(MAX_TIME_MS)),
    )
    .to_string()
}
