//! The page's files, which are compiled into the binary.

use hyper::{Body, Response};

macro_rules! files {
    ($folder:literal: $($name:literal)*) => { &[$(($name, include_str!(concat!($folder, $name)))),*] };
}

const OWN: &[(&str, &str)] = files!("../assets/":
    "index.html" "style.css" "sql.css" "trefoil.svg" "api.js" "app.js" "atlas.js" "attrition.js" "baseline.js" "codes.js"
    "cohort.js" "criteria.js" "definition.js" "dom.js" "filters.js" "form.js" "format.js" "history.js" "outcomes.js"
    "plots.js" "report.js" "results.js" "runner.js" "schema.js" "series.js" "sql.js" "study.js" "cells.js"
);
const LIBRARIES: &[(&str, &str)] =
    files!("../": "vendor/codemirror.js" "vendor/plot.js" "vendor/LICENSES.txt");

/// The file at the `path` of a URL.
pub fn find(path: &str) -> Option<Response<Body>> {
    let name = if path == "/" { "index.html" } else { path.strip_prefix('/')? };
    let (_, text) = OWN.iter().chain(LIBRARIES).find(|file| file.0 == name)?;
    let media_type = match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("txt") => "text/plain; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    };
    Some(crate::response(media_type, *text))
}
