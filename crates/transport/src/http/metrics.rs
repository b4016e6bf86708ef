//! Every server's `/metrics`, in Prometheus's text format.

use std::{fmt::Display, sync::Arc};

use axum::{Router, http::header::CONTENT_TYPE, routing::get};

use crate::http::{door::Door, tls::Tls};

/// Gives a registry's metrics as OpenMetrics text, which is what our registries write.
pub(super) type Encode = Arc<dyn Fn() -> String + Send + Sync>;

pub(super) fn page(encode: Option<Encode>, tls: Option<Tls>, door: Door) -> Router {
    let metrics = async move || {
        let has_metrics = encode.is_some();
        let mut text = encode.map(|encode| conform(&encode())).unwrap_or_default();
        let mut add = |name: &str, kind: &str, help: &str, value: &dyn Display| {
            let name = format!("harbormint_{name}");
            text += &format!("# HELP {name} {help}\n# TYPE {name} {kind}\n{name} {value}\n");
        };
        if has_metrics {
            let (wait, turned_away) = door.figures();
            let help = "How long the oldest connection or call has waited to be let in.";
            add("door_wait_seconds", "gauge", help, &wait.as_secs_f64());
            let help = "Connections and calls that were told to try later, since too many waited.";
            add("door_turned_away_total", "counter", help, &turned_away);
        }
        if let Some(expiry) = tls.map(|tls| tls.expiry().timestamp()) {
            let help = "When the certificate in use expires.";
            add("tls_expiry_timestamp_seconds", "gauge", help, &expiry);
        }
        ([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text)
    };
    Router::new().route("/metrics", get(metrics))
}

/// OpenMetrics describes a counter without its `_total`.
fn conform(open_metrics: &str) -> String {
    let mut text = String::with_capacity(open_metrics.len() * 9 / 8);
    let mut lines = open_metrics.lines().filter(|line| *line != "# EOF").peekable();
    while let Some(line) = lines.next() {
        let lead = ["# HELP ", "# TYPE "].into_iter().find(|it| line.starts_with(it));
        let described = &line[lead.map_or(0, str::len)..];
        let (name, rest) = described.split_at(described.find([' ', '{']).unwrap_or(0));
        let kind = if lead == Some("# HELP ") { lines.peek().unwrap_or(&line) } else { line };
        let (name, total) = match name.strip_suffix("_total") {
            Some(stem) => (stem, "_total"),
            None if lead.is_some() && kind.ends_with(" counter") => (name, "_total"),
            None => (name, ""),
        };
        text.extend([lead.unwrap_or_default(), name, total, rest, "\n"]);
    }
    text
}

#[cfg(test)]
mod tests {
    #[test]
    fn counters_are_described_by_their_names() {
        let given = "# HELP calls Of a counter.\n# TYPE calls counter\ncalls_total{to=\"a_ms\"} 7\n\
            # HELP lag_ms Up to 5\n# TYPE lag_ms gauge\nlag_ms{peer=\"a b\"} 1500\n# EOF\n";
        let expected = "# HELP calls_total Of a counter.\n# TYPE calls_total counter\n\
            calls_total{to=\"a_ms\"} 7\n\
            # HELP lag_ms Up to 5\n# TYPE lag_ms gauge\nlag_ms{peer=\"a b\"} 1500\n";
        assert_eq!(super::conform(given), expected);
    }
}
