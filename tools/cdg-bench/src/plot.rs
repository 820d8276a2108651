//! `cdg-bench plot`: draws reports as an SVG bar chart.

use std::fmt::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::Value;

use crate::report::read_report;
use crate::workload::parse_positive_number;

const COLORS: [&str; 3] = ["#0b5cad", "#8ab8e6", "#e08a1e"];
const MARGIN: f64 = 16.0;
const CHART_TOP: f64 = 72.0;
const BAR_HEIGHT: f64 = 16.0;
const MAX_BAR_WIDTH: f64 = 460.0;
const VALUE_WIDTH: f64 = 60.0;
/// An upper estimate of the mean character width at the chart's font size.
const CHARACTER_WIDTH: f64 = 7.2;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Kind {
    /// Rejoin and acknowledgement times of storm reports
    Rejoin,
    /// Throughput of fleet reports against linear growth from the first. Each label is a node count
    ScaleOut,
}

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(value_enum)]
    kind: Kind,
    /// One group of bars for each LABEL=REPORT_FILE
    #[arg(required = true)]
    reports: Vec<String>,
    /// The SVG file to write
    #[arg(long)]
    output: PathBuf,
}

struct Chart {
    title: &'static str,
    series_names: &'static [&'static str],
    /// A label, and one value for each series.
    groups: Vec<(String, Vec<f64>)>,
}

pub fn run_command(arguments: &Arguments) -> Result<()> {
    let mut reports = Vec::new();
    for argument in &arguments.reports {
        let (label, path) = argument
            .split_once('=')
            .with_context(|| format!("expected LABEL=REPORT_FILE, found {argument:?}"))?;
        reports.push((label, read_report(path.as_ref())?));
    }
    let chart = match arguments.kind {
        Kind::Rejoin => create_rejoin_chart(&reports)?,
        Kind::ScaleOut => create_scale_out_chart(&reports)?,
    };
    std::fs::write(&arguments.output, chart.render_svg()?)
        .with_context(|| format!("cannot write {}", arguments.output.display()))
}

fn get_figure((label, report): &(&str, Value), pointer: &str) -> Result<f64> {
    report
        .pointer(pointer)
        .and_then(Value::as_f64)
        .with_context(|| format!("report {label:?} has no number at {pointer}"))
}

fn create_rejoin_chart(reports: &[(&str, Value)]) -> Result<Chart> {
    let mut groups = Vec::new();
    for report in reports {
        let seconds = ["/rejoin_ms/p99", "/rejoin_ms/p50", "/acknowledged_ms/p99"]
            .map(|pointer| Ok(get_figure(report, pointer)? / 1e3));
        groups.push((
            report.0.to_owned(),
            seconds.into_iter().collect::<Result<_>>()?,
        ));
    }
    Ok(Chart {
        title: "Storm rejoin time, in seconds",
        series_names: &["rejoin p99", "rejoin p50", "acknowledgement p99"],
        groups,
    })
}

fn create_scale_out_chart(reports: &[(&str, Value)]) -> Result<Chart> {
    let mut groups = Vec::new();
    let mut first_node_rate = None;
    for report in reports {
        let node_count = parse_positive_number(report.0)
            .ok()
            .with_context(|| format!("label {:?} is not a node count", report.0))?;
        let rate = get_figure(report, "/acknowledged_deltas_per_second")? / 1e6;
        let linear_rate = *first_node_rate.get_or_insert(rate / node_count) * node_count;
        groups.push((format!("{node_count} nodes"), vec![rate, linear_rate]));
    }
    Ok(Chart {
        title: "Fleet throughput, in millions of acknowledged deltas/s",
        series_names: &["measured", "linear"],
        groups,
    })
}

fn write_text(svg: &mut String, x: f64, y: f64, attributes: &str, text: &str) -> fmt::Result {
    let text = text
        .replace('&', "&amp;")
        .replace('<', "&lt;")
        .replace('>', "&gt;");
    writeln!(
        svg,
        r#"<text x="{x:.1}" y="{y:.1}" dy="13" {attributes}>{text}</text>"#
    )
}

fn write_bar(svg: &mut String, x: f64, y: f64, width: f64, color: &str) -> fmt::Result {
    writeln!(
        svg,
        r#"<rect x="{x:.1}" y="{y:.1}" width="{width:.1}" height="15" fill="{color}"/>"#
    )
}

fn estimate_text_width(text: &str) -> f64 {
    text.chars().count() as f64 * CHARACTER_WIDTH
}

impl Chart {
    /// Bars start at zero and share one linear scale.
    fn render_svg(&self) -> Result<String, fmt::Error> {
        let mut body = String::new();
        write_text(
            &mut body,
            MARGIN,
            MARGIN,
            r#"font-size="16" font-weight="bold""#,
            self.title,
        )?;
        let mut x = MARGIN;
        for (name, color) in self.series_names.iter().zip(COLORS) {
            write_bar(&mut body, x, 42.0, BAR_HEIGHT, color)?;
            write_text(&mut body, x + 1.3 * BAR_HEIGHT, 42.0, "", name)?;
            x += estimate_text_width(name) + 2.5 * BAR_HEIGHT;
        }
        let label_width = self
            .groups
            .iter()
            .map(|(label, _)| estimate_text_width(label))
            .fold(0.0, f64::max);
        let max_value = self
            .groups
            .iter()
            .flat_map(|(_, values)| values)
            .copied()
            .fold(f64::MIN_POSITIVE, f64::max);
        let (left, mut y) = (label_width + 2.0 * MARGIN, CHART_TOP);
        for (label, values) in &self.groups {
            write_text(&mut body, left - MARGIN, y, r#"text-anchor="end""#, label)?;
            for (value, color) in values.iter().zip(COLORS) {
                let width = value / max_value * MAX_BAR_WIDTH;
                write_bar(&mut body, left, y, width, color)?;
                write_text(&mut body, left + width + 5.0, y, "", &format!("{value:.2}"))?;
                y += BAR_HEIGHT;
            }
            y += MARGIN;
        }
        let width = (left + MAX_BAR_WIDTH + VALUE_WIDTH).ceil();
        Ok(format!(
            "<svg xmlns=\"http://www.w3.org/2000/svg\" width=\"{width}\" height=\"{y}\" \
             viewBox=\"0 0 {width} {y}\" font-family=\"sans-serif\" font-size=\"13\">\n\
             <rect width=\"100%\" height=\"100%\" fill=\"white\"/>\n{body}</svg>\n"
        ))
    }
}
