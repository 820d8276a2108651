//! Prints messages.

use std::io;

use cdg_api::messages::{MessageView, get_role_name, truncate_text};

use super::output::{Printer, Style, format_count, format_time};

const MAX_PREVIEW_LINE_COUNT: usize = 12;
pub const MAX_PREVIEW_LINE_LENGTH: usize = 240;

pub fn print_message(
    printer: &mut Printer,
    view: &MessageView,
    is_complete: bool,
) -> io::Result<()> {
    let MessageView {
        message,
        role,
        authorship,
        ..
    } = view;
    let role = get_role_name(*role);
    let model = (view.model.as_ref()).map_or_else(String::new, |model| format!("  {model}"));
    printer.print_styled(
        Style::Yellow,
        format!(
            "{role} {message}  {authorship}  {}{model}",
            format_time(view.time)
        ),
    )?;
    let (line_count, line_length) = match is_complete {
        true => (usize::MAX, usize::MAX),
        false => (MAX_PREVIEW_LINE_COUNT, MAX_PREVIEW_LINE_LENGTH),
    };
    let mut lines = view.text.lines();
    for line in lines.by_ref().take(line_count) {
        printer.print_line(format!("    {}", truncate_text(line, line_length)))?;
    }
    match lines.count() {
        0 => Ok(()),
        count => printer.print_styled(
            Style::Dim,
            format!(
                "    ... {}: cdg show {message}",
                format_count(count, "more line")
            ),
        ),
    }
}
