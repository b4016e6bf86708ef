//! The shop's two pages: the till, and the one that a printed code opens on a customer's phone.

use axum::{
    Router,
    http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE},
    routing::get,
};
use qrcode::{EcLevel, QrCode, render::svg};

const POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

pub fn router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let file = |kind, text: &'static str| {
        get((
            [(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-cache")],
            text,
        ))
    };
    Router::new()
        .route("/", file("text/html; charset=utf-8", include_str!("index.html")))
        .route("/code", file("text/html; charset=utf-8", include_str!("code.html")))
        .route("/code.js", file("text/javascript; charset=utf-8", include_str!("code.js")))
        .route("/till.css", file("text/css", include_str!("till.css")))
        .route("/till.js", file("text/javascript; charset=utf-8", include_str!("till.js")))
}

/// A screen is not smudged, so the code has the least correction and the largest dots.
pub fn qr_svg(text: &str) -> String {
    let code = QrCode::with_error_correction_level(text, EcLevel::L);
    code.expect("the longest link has 1,500 characters").render::<svg::Color>().build()
}
