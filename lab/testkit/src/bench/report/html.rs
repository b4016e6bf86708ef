//! The report as one page that needs no other file: rate and latency over time, and the faults.

use super::{Moment, NEVER, Report, table::list};

const WIDTH: f64 = 900.0;
const HEIGHT: f64 = 240.0;
const STYLE: &str = "body { font: 15px system-ui; max-width: 1000px; margin: 2em auto } \
    svg { font-size: 12px } polyline { fill: none; stroke-width: 1.5 }";

/// A line's name, its colour, and its value in each second.
type Line = (&'static str, &'static str, fn(&Moment) -> Option<f64>);

impl Report {
    /// The whole page.
    pub fn html(&self) -> String {
        let rate = self.chart(&[
            ("requests sent", "#999", |moment| Some(moment.sent as f64)),
            ("reissues completed", "#1f6fb2", |moment| Some(moment.reissued as f64)),
            ("tries turned away", "#d1600a", |moment| Some(moment.turned_away as f64)),
        ]);
        let latency = self.chart(&[
            ("worst", "#bbb", |moment| moment.max_ms),
            ("p99", "#d1600a", |moment| moment.p99_ms),
            ("p50", "#1f6fb2", |moment| moment.p50_ms),
        ]);
        let (name, table) = (escape(&self.name), escape(&self.to_string()));
        format!(
            "<!doctype html>\n<meta charset=utf-8><title>{name}</title><style>{STYLE}</style>\n\
             <h1>{name}</h1>\n<p>Red marks a fault. Grey seconds are not measured.</p>\n\
             <h2>Rate, a second</h2>\n{rate}\n\
             <h2>Latency of reissues in ms, by when they were due</h2>\n{latency}\n\
             <p>A line above the top of the scale means that there was no answer.</p>\n\
             <pre>{table}</pre>\n"
        )
    }

    fn chart(&self, lines: &[Line]) -> String {
        let values = lines.iter().flat_map(|(.., value)| self.timeline.iter().filter_map(value));
        let highest = values.filter(|value| *value < NEVER).fold(1.0, f64::max);
        let top = (highest / step(highest)).ceil() * step(highest);
        let seconds = self.timeline.len().max(1) as f64;
        let x = |second: f64| second.min(seconds) / seconds * WIDTH;
        let y = |value: f64| HEIGHT * (1.0 - (value / top).min(1.03));
        let band = |start_s: f64, end_s: f64, fill: &str| {
            let (left, width) = (x(start_s), x(end_s) - x(start_s));
            format!("<rect x='{left:.1}' width='{width:.1}' height='{HEIGHT}' fill='{fill}'/>")
        };
        let text = |x: f64, y: f64, style: &str, text: String| {
            format!("<text x='{x:.1}' y='{y:.1}' {style}>{text}</text>")
        };

        let mut shapes = Vec::new();
        for moment in self.timeline.iter().filter(|moment| !moment.measured) {
            shapes.push(band(moment.second as f64, moment.second as f64 + 1.0, "#f0f0f0"));
        }
        for value in ticks(top) {
            shapes.push(format!("<path d='M0 {:.1}h{WIDTH}' stroke='#ddd'/>", y(value)));
            shapes.push(text(-6.0, y(value) + 4.0, "text-anchor='end'", value.to_string()));
        }
        for at in ticks(seconds) {
            shapes.push(text(x(at), HEIGHT + 16.0, "text-anchor='middle'", format!("{at} s")));
        }
        for (fault, row) in self.faults.iter().zip([1.0, 2.0, 3.0, 4.0].into_iter().cycle()) {
            let label = format!("{} {}", fault.kind, list(&fault.guardians));
            shapes.push(band(fault.start_s, fault.end_s, "#e0000018"));
            shapes.push(text(x(fault.start_s) + 3.0, HEIGHT - 14.0 * row, "fill='#b00'", label));
        }
        for (column, (name, colour, value)) in lines.iter().enumerate() {
            let point = |moment: &Moment| {
                Some(format!("{:.1},{:.1} ", x(moment.second as f64 + 0.5), y(value(moment)?)))
            };
            let points: String = self.timeline.iter().filter_map(point).collect();
            shapes.push(format!("<polyline points='{points}' stroke='{colour}'/>"));
            let style = format!("fill='{colour}'");
            shapes.push(text(column as f64 * 140.0, -14.0, &style, name.to_string()));
        }
        let view = format!("-60 -30 {} {}", WIDTH + 80.0, HEIGHT + 55.0);
        format!("<svg viewBox='{view}'>\n{}\n</svg>", shapes.join("\n"))
    }
}

/// A round distance between ticks, of which at most eight reach `top`.
fn step(top: f64) -> f64 {
    let mut steps = (0..).flat_map(|power| [1.0, 2.0, 5.0].map(|lead| lead * 10_f64.powi(power)));
    steps.find(|step| step * 8.0 >= top).unwrap_or(top)
}

fn ticks(top: f64) -> impl Iterator<Item = f64> {
    (0..).map(move |index| f64::from(index) * step(top)).take_while(move |tick| *tick <= top)
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
