//! Prints patches.

use std::io;

use cdg_api::messages::truncate_text;
use cdg_api::patch::FilePatch;

use super::messages::MAX_PREVIEW_LINE_LENGTH;
use super::output::{Printer, Style};

const MAX_EXCERPT_LINE_COUNT: usize = 40;

/// Prints the start of the patch, indented, and with long lines cut.
pub fn print_excerpt(printer: &mut Printer, patch: &FilePatch) -> io::Result<()> {
    let mut lines = list_styled_lines(patch);
    for (style, line) in lines.by_ref().take(MAX_EXCERPT_LINE_COUNT) {
        let text = truncate_text(line.trim_end_matches(['\r', '\n']), MAX_PREVIEW_LINE_LENGTH);
        printer.print_styled(style, format!("    | {text}"))?;
    }
    (lines.next()).map_or(Ok(()), |_| printer.print_line("    | ..."))
}

pub fn print_patch(printer: &mut Printer, patch: &FilePatch) -> io::Result<()> {
    list_styled_lines(patch)
        .try_for_each(|(style, line)| printer.print_content(style, line.as_bytes()))
}

fn list_styled_lines(patch: &FilePatch) -> impl Iterator<Item = (Style, &str)> {
    let mut is_in_header = true;
    patch.patch.split_inclusive('\n').map(move |line| {
        is_in_header &= !line.starts_with('@');
        let style = match line.as_bytes()[0] {
            _ if is_in_header => Style::Bold,
            b'@' => Style::Cyan,
            b'-' => Style::Red,
            b'+' => Style::Green,
            _ => Style::Plain,
        };
        (style, line)
    })
}
