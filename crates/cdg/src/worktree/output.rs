//! Standard output. Paths, names, code and messages come from other people, so every line passes
//! through [`escape_controls`] and cannot move the cursor, reorder text or command the terminal.

use std::borrow::Cow;
use std::io::{self, BufWriter, IsTerminal, Stdout, Write};

use serde::Serialize;
use serde_json::ser::{Formatter, Serializer};

#[derive(Clone, Copy, clap::Args)]
pub struct FormatArguments {
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

impl FormatArguments {
    /// Prints `value` as one line of JSON, or calls `print_text`.
    pub fn print_result(
        self,
        value: &impl Serialize,
        print_text: impl FnOnce(&mut Printer) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        let mut printer = Printer::new();
        if self.json {
            write_json(&mut printer.output, value).map_err(io::Error::from)?;
            writeln!(printer.output)?;
        } else {
            print_text(&mut printer)?;
        }
        Ok(printer.output.flush()?)
    }
}

/// The values are ANSI graphic rendition codes.
#[derive(Clone, Copy, PartialEq)]
pub enum Style {
    Plain = 0,
    Bold = 1,
    Dim = 2,
    Red = 31,
    Green = 32,
    Yellow = 33,
    Cyan = 36,
}

pub struct Printer {
    output: BufWriter<Stdout>,
    is_terminal: bool,
    has_color: bool,
}

impl Printer {
    fn new() -> Self {
        let is_terminal = io::stdout().is_terminal();
        let has_color =
            is_terminal && std::env::var_os("NO_COLOR").is_none_or(|value| value.is_empty());
        Self {
            output: BufWriter::with_capacity(1 << 16, io::stdout()),
            is_terminal,
            has_color,
        }
    }

    pub fn print_line(&mut self, line: impl AsRef<str>) -> io::Result<()> {
        self.print_styled(Style::Plain, line)
    }

    pub fn print_styled(&mut self, style: Style, line: impl AsRef<str>) -> io::Result<()> {
        let line = escape_controls(line.as_ref());
        if self.has_color && style != Style::Plain {
            return writeln!(self.output, "\x1b[{}m{line}\x1b[0m", style as u8);
        }
        writeln!(self.output, "{line}")
    }

    /// Prints file content. A pipe or file gets the exact bytes, so that a patch applies.
    pub fn print_content(&mut self, style: Style, content: &[u8]) -> io::Result<()> {
        if !self.is_terminal {
            return self.output.write_all(content);
        }
        String::from_utf8_lossy(content)
            .lines()
            .try_for_each(|line| self.print_styled(style, line))
    }
}

/// Also escapes the control characters that JSON permits in a string.
struct EscapingFormatter;

impl Formatter for EscapingFormatter {
    fn write_string_fragment<W: ?Sized + Write>(
        &mut self,
        writer: &mut W,
        fragment: &str,
    ) -> io::Result<()> {
        let format_escape = |character| format!("\\u{:04x}", character as u32);
        writer.write_all(replace_controls(fragment, format_escape).as_bytes())
    }

    fn write_raw_fragment<W: ?Sized + Write>(
        &mut self,
        writer: &mut W,
        fragment: &str,
    ) -> io::Result<()> {
        self.write_string_fragment(writer, fragment)
    }
}

fn write_json(output: impl Write, value: &impl Serialize) -> serde_json::Result<()> {
    value.serialize(&mut Serializer::with_formatter(output, EscapingFormatter))
}

/// Formats `value` as one line of JSON, with every control character as an escape.
pub fn format_json(value: &impl Serialize) -> serde_json::Result<String> {
    let mut json = Vec::new();
    write_json(&mut json, value)?;
    Ok(String::from_utf8(json).expect("JSON is UTF-8"))
}

pub fn print_warning(warning: &str) {
    eprintln!("warning: {}", escape_controls(warning));
}

pub fn escape_controls(text: &str) -> Cow<'_, str> {
    replace_controls(text, |character| character.escape_default().to_string())
}

#[inline]
fn replace_controls(text: &str, format_escape: fn(char) -> String) -> Cow<'_, str> {
    let needs_escape = |character: char| {
        let is_bidirectional_control =
            matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        (character.is_control() && character != '\t') || is_bidirectional_control
    };
    // Without an early exit, the compiler vectorizes this test.
    let is_printable_ascii =
        (text.bytes()).fold(true, |result, byte| result & matches!(byte, b' '..=b'~'));
    if is_printable_ascii || !text.contains(needs_escape) {
        return text.into();
    }
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if needs_escape(character) {
            escaped.push_str(&format_escape(character));
        } else {
            escaped.push(character);
        }
    }
    escaped.into()
}

/// Formats "1 file" or "2 files".
pub fn format_count(count: impl ToString, noun: &str) -> String {
    let count = count.to_string();
    format!("{count} {noun}{}", if count == "1" { "" } else { "s" })
}

/// Formats a Unix time in the local time zone.
pub fn format_time(time_ms: u64) -> String {
    let timestamp = jiff::Timestamp::from_millisecond(time_ms as i64).unwrap_or_default();
    timestamp
        .to_zoned(jiff::tz::TimeZone::system())
        .strftime("%Y-%m-%d %H:%M:%S")
        .to_string()
}
