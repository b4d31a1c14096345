//! The report as one HTML page with no scripts and no outside assets.

use std::ops::Range;

use html_escape::encode_text;

use super::text::{FAULT_HEADER, LATENCY_HEADER, ROUND_TRIP_HEADER, format_number};
use super::{Report, TimelineEntry};

const STYLE: &str = include_str!("report.css");
const CHART_WIDTH: f64 = 900.0;
const CHART_HEIGHT: f64 = 160.0;
/// Of the labels of faults, above a chart.
const LABEL_HEIGHT: f64 = 14.0;
const LABEL_CHARACTER_WIDTH: f64 = 6.5;

/// A name, and its value in each second. `None` is infinite.
type Series = (&'static str, fn(&TimelineEntry) -> Option<f64>);

/// Maps values to heights. The axis ends at `ticks`' last value.
struct Axis {
    ticks: Vec<f64>,
    is_logarithmic: bool,
}

impl Axis {
    fn new(max_value: f64, is_logarithmic: bool) -> Self {
        let ticks = if is_logarithmic {
            (-1..=max_value.max(10.0).log10().ceil() as i32)
                .map(|power| 10f64.powi(power))
                .collect()
        } else {
            let max_value = max_value.max(1.0);
            let unit = 10f64.powf((max_value / 4.0).log10().floor());
            let step = (max_value / 4.0 / unit).ceil() * unit;
            (0..=4).map(|index| f64::from(index) * step).collect()
        };
        Self { ticks, is_logarithmic }
    }

    fn compute_y(&self, value: f64) -> f64 {
        let scale = |value: f64| if self.is_logarithmic { value.ln() } else { value };
        let (min, max) = (self.ticks[0], self.ticks[self.ticks.len() - 1]);
        CHART_HEIGHT * (scale(max) - scale(value.clamp(min, max))) / (scale(max) - scale(min))
    }
}

/// Adds the horizontal `extent` of a label to the first of `lines` that has room, and returns its index.
fn allocate_label_line(lines: &mut Vec<Vec<Range<f64>>>, extent: Range<f64>) -> usize {
    let is_disjoint = |other: &Range<f64>| other.end <= extent.start || extent.end <= other.start;
    let index = lines.iter().position(|line| line.iter().all(is_disjoint)).unwrap_or(lines.len());
    lines.resize_with(lines.len().max(index + 1), Vec::new);
    lines[index].push(extent);
    index
}

fn has_node_sample(entry: &TimelineEntry) -> bool {
    entry.store_rss_bytes_max > 0
}

fn render_table<const N: usize>(header: [&str; N], rows: &[[String; N]]) -> String {
    fn render_row(tag: &str, cells: &[impl AsRef<str>]) -> String {
        let cells =
            cells.iter().map(|cell| format!("<{tag}>{}</{tag}>", encode_text(cell.as_ref())));
        format!("<tr>{}</tr>\n", cells.collect::<String>())
    }
    let body: String = rows.iter().map(|row| render_row("td", row)).collect();
    if rows.is_empty() {
        String::new()
    } else {
        format!("<table>{}{body}</table>", render_row("th", &header))
    }
}

impl Report {
    /// Returns the page, with charts of the timeline in which the faults are shaded.
    pub fn render_html(&self) -> String {
        let charts = [
            self.render_chart(
                "Table writes per second",
                false,
                |_| true,
                &[
                    ("acknowledged", |entry| Some(entry.table_writes_per_sec as f64)),
                    ("offered", |entry| Some(entry.offered_table_writes_per_sec as f64)),
                ],
            ),
            self.render_chart(
                "p99 latency (ms); a dot at the top is infinite",
                true,
                |_| true,
                &[
                    ("commit to visible", |entry| entry.p99_ms),
                    ("commit", |entry| entry.commit_p99_ms),
                ],
            ),
            self.render_chart(
                "Store CPU (cores)",
                false,
                has_node_sample,
                &[("all nodes", |entry| Some(entry.store_cpu_cores))],
            ),
            self.render_chart(
                "Store memory (MiB)",
                false,
                has_node_sample,
                &[("largest node", |entry| Some((entry.store_rss_bytes_max >> 20) as f64))],
            ),
        ];
        let name = encode_text(&self.name);
        let (class, verdict) = match self.ensure_verified() {
            Ok(()) => {
                ("pass", format!("0 violations in {} checked operations", self.operations_checked))
            }
            Err(error) => ("fail", format!("Not verified: {error}")),
        };
        let failures = match (self.failure_ms.count, self.failed_operations) {
            (0, 0) => String::new(),
            (commit_count, call_count) => format!(
                "<p class=\"warning\">{commit_count} of {} measured commits failed, and {call_count} calls in the whole run</p>",
                self.commit_ms.count
            ),
        };
        format!(
            "<!doctype html>\n<html lang=\"en\"><meta charset=\"utf-8\">\
             <meta name=\"viewport\" content=\"width=device-width\">\
             <title>jovial bench: {name}</title><style>{STYLE}</style>\
             <h1>{name}</h1>{failures}<p class=\"{class}\">{}</p>\
             <div class=\"columns\">{}{}{}</div>{}{}<h2>History check</h2><pre>{}</pre>\
             <details><summary>Workload</summary><pre>{}</pre></details></html>\n",
            encode_text(&verdict),
            render_table(["result", ""], &self.list_summary_rows()),
            render_table(LATENCY_HEADER, &self.list_latency_rows()),
            render_table(ROUND_TRIP_HEADER, &self.list_round_trip_rows()),
            charts.concat(),
            render_table(FAULT_HEADER, &self.list_fault_rows()),
            encode_text(&self.check.to_string()),
            encode_text(&toml::to_string(&self.workload).unwrap_or_default()),
        )
    }

    /// The lines have a gap at each second for which `has_sample` is false.
    fn render_chart(
        &self,
        title: &str,
        is_logarithmic: bool,
        has_sample: fn(&TimelineEntry) -> bool,
        series: &[Series],
    ) -> String {
        let values =
            series.iter().flat_map(|(_, get_value)| self.timeline.iter().filter_map(get_value));
        let axis = Axis::new(values.fold(0.0, f64::max), is_logarithmic);
        let compute_x = |secs: f64| secs / self.timeline.len() as f64 * CHART_WIDTH;
        let (mut shapes, mut label_lines) = (Vec::new(), Vec::new());
        for fault in &self.faults {
            let (x, width) = (
                compute_x(fault.start_secs),
                compute_x(fault.end_secs - fault.start_secs).max(1.0),
            );
            let label = encode_text(&fault.description);
            shapes.push(format!(r#"<rect x="{x:.1}" width="{width:.1}" height="{CHART_HEIGHT}"><title>{label}</title></rect>"#));
            let label_width = LABEL_CHARACTER_WIDTH * fault.description.len() as f64;
            if width > label_width {
                let (center, half_width) = (x + width / 2.0, label_width / 2.0);
                let line =
                    allocate_label_line(&mut label_lines, center - half_width..center + half_width);
                let y = -4.0 - LABEL_HEIGHT * line as f64;
                shapes.push(format!(r#"<text x="{center:.1}" y="{y}">{label}</text>"#));
            }
        }
        for tick in &axis.ticks {
            let (y, label) = (axis.compute_y(*tick), *tick as f32);
            shapes.push(format!(r#"<path class="grid" d="M0 {y:.1}h{CHART_WIDTH}"/><text class="tick" x="-6" y="{y:.1}">{label}</text>"#));
        }
        for second in (0..=self.timeline.len()).step_by(self.timeline.len().div_ceil(12)) {
            shapes.push(format!(
                r#"<text x="{:.1}" y="{}">{second} s</text>"#,
                compute_x(second as f64),
                CHART_HEIGHT + 16.0
            ));
        }
        let mut legend = String::new();
        for (index, (name, get_value)) in series.iter().enumerate().rev() {
            legend.insert_str(0, &format!(r#" <span class="series{index}">{name}</span>"#));
            for entries in self.timeline.split(|entry| !has_sample(entry)) {
                let mut points = Vec::new();
                for entry in entries {
                    let (x, value) = (compute_x(entry.second as f64 + 0.5), get_value(entry));
                    let y = axis.compute_y(value.unwrap_or(f64::INFINITY));
                    points.push(format!("{x:.1},{y:.1}"));
                    let class = if value.is_some() { "finite" } else { "infinite" };
                    let tooltip = format!("{name} at {} s: {}", entry.second, format_number(value));
                    shapes.push(format!(r#"<circle class="series{index} {class}" cx="{x:.1}" cy="{y:.1}" r="4"><title>{tooltip}</title></circle>"#));
                }
                shapes.push(format!(
                    r#"<polyline class="series{index}" points="{}"/>"#,
                    points.join(" ")
                ));
            }
        }
        let top = 4.0 + LABEL_HEIGHT * label_lines.len().max(1) as f64;
        let view_box = format!("-60 -{top} {} {}", CHART_WIDTH + 85.0, top + CHART_HEIGHT + 24.0);
        format!(
            r#"<h2>{title}{legend}</h2><svg role="img" aria-label="{title}" viewBox="{view_box}">{}</svg>"#,
            shapes.join("\n")
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn put_overlapping_labels_on_separate_lines() {
        let mut lines = Vec::new();
        let extents = [0.0..50.0, 10.0..60.0, 20.0..30.0, 50.0..90.0, 55.0..70.0];
        assert_eq!(extents.map(|it| allocate_label_line(&mut lines, it)), [0, 1, 2, 0, 2]);
    }
}
