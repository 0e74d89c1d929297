//! The console's files. They are in the binary, just as they are written in `console/`.
//! This crate has a link to that folder, so that `cargo package` takes them along.

use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::get;

/// The page shows text that players wrote. Should any of it ever become markup, it could neither run nor call out.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

macro_rules! files {
    ($($name:literal),* $(,)?) => {
        &[$(($name, include_str!(concat!("../../console/", $name)))),*]
    };
}

const FILES: &[(&str, &str)] = files![
    "index.html",
    "icon.svg",
    "style.css",
    "main.js",
    "api.js",
    "chart.js",
    "dom.js",
    "format.js",
    "inspector.js",
    "objects.js",
    "stuck.js",
    "table.js",
    "tiles.js",
    "views.js",
];

pub fn routes<S: Clone + Send + Sync + 'static>() -> axum::Router<S> {
    FILES.iter().fold(axum::Router::new(), |routes, &(name, text)| {
        let (path, kind) = match name.rsplit('.').next() {
            Some("html") => ("/".into(), "text/html; charset=utf-8"),
            Some("css") => (format!("/console/{name}"), "text/css"),
            Some("svg") => (format!("/console/{name}"), "image/svg+xml"),
            _ => (format!("/console/{name}"), "text/javascript"),
        };
        let headers = [(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-cache")];
        routes.route(&path, get(async move || (headers, text)))
    })
}
