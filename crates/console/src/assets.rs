//! The page's files, which are compiled into the binary.

use hyper::{Body, Response};

macro_rules! files {
    ($($name:literal),*) => { &[$(($name, include_str!(concat!("../assets/", $name)))),*] };
}

const FILES: &[(&str, &str)] = files![
    "index.html",
    "style.css",
    "trefoil.svg",
    "api.js",
    "app.js",
    "attrition.js",
    "chart.js",
    "cohort.js",
    "dom.js",
    "editor.js",
    "filters.js",
    "format.js",
    "history.js",
    "results.js",
    "runner.js",
    "schema.js",
    "sql.js"
];

/// The file at the `path` of a URL.
pub fn find(path: &str) -> Option<Response<Body>> {
    let name = if path == "/" { "index.html" } else { path.strip_prefix('/')? };
    let (_, text) = FILES.iter().find(|file| file.0 == name)?;
    let media_type = match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    };
    Some(crate::response(media_type, *text))
}
