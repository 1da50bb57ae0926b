//! Who may talk to the console.
//!
//! - Another user of the machine lacks the token, which is drawn at each start.
//! - Another web page lacks it too. It is in the link's fragment, which a browser never sends, and then in a header
//!   that only our own script adds. A cookie would not do: those go to every port of 127.0.0.1.
//! - A page whose name has been pointed at 127.0.0.1 still sends that name as `Host`.
//!
//! The page's own files are the same for everyone, and need no token.

use hyper::header::HeaderValue;
use hyper::{Body, HeaderMap, Response, StatusCode};

use crate::problem::Problem;

/// No script but our own files, no text parsed as HTML, no connection elsewhere, and no frame around the page.
const SEALS: [(&str, &str); 6] = [
    (
        "content-security-policy",
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
         base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
    ),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
    ("referrer-policy", "same-origin"),
    // No answer is to lie in the browser's cache.
    ("cache-control", "no-store"),
];

/// Shows that a request came from the researcher's own page. Only [`Guard::admit`] makes one.
pub struct Admitted(());

pub struct Guard {
    port: u16,
    /// This type is compared in constant time.
    token: blake3::Hash,
}

impl Guard {
    pub fn new(port: u16) -> Guard {
        Guard { port, token: trefoil_wire::random_bytes::<32>().into() }
    }

    pub fn link(&self) -> String {
        format!("http://127.0.0.1:{}/#token={}", self.port, self.token)
    }

    pub fn check_host(&self, headers: &HeaderMap) -> Result<(), Problem> {
        let is_ours =
            |host: &str| ["127.0.0.1", "localhost"].iter().any(|it| host == format!("{it}:{}", self.port));
        match text(headers, "host") {
            Some(host) if is_ours(host) => Ok(()),
            _ => {
                Err(Problem::new(StatusCode::FORBIDDEN, "the console answers only as 127.0.0.1 or localhost"))
            }
        }
    }

    pub fn admit(&self, headers: &HeaderMap) -> Result<Admitted, Problem> {
        let own_origin = format!("http://{}", text(headers, "host").unwrap_or_default());
        let is_foreign = headers.get("origin").is_some_and(|origin| *origin != own_origin)
            || headers.get("sec-fetch-site").is_some_and(|site| site != "same-origin");
        if is_foreign {
            return Err(Problem::new(StatusCode::FORBIDDEN, "the console is closed to other pages"));
        }
        let token = text(headers, "authorization").and_then(|value| value.strip_prefix("Bearer "));
        if token.and_then(|token| blake3::Hash::from_hex(token).ok()).is_none_or(|token| token != self.token)
        {
            let why = "Open the link that `trefoil console` printed. It changes at each start.";
            return Err(Problem::new(StatusCode::UNAUTHORIZED, why));
        }
        Ok(Admitted(()))
    }
}

/// Adds the headers that every response has.
pub fn sealed(mut response: Response<Body>) -> Response<Body> {
    for (name, value) in SEALS {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

fn text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_header_is_enough_to_be_refused() {
        let guard = Guard::new(8000);
        let bearer = format!("Bearer {}", guard.token);
        let passes = |name: &'static str, value: Option<&str>| {
            let mut headers = HeaderMap::new();
            headers.insert("host", "127.0.0.1:8000".parse().unwrap());
            headers.insert("authorization", bearer.parse().unwrap());
            headers.remove(name);
            if let Some(value) = value {
                headers.insert(name, value.parse().unwrap());
            }
            guard.check_host(&headers).is_ok() && guard.admit(&headers).is_ok()
        };
        assert!(passes("origin", Some("http://127.0.0.1:8000")) && passes("host", Some("localhost:8000")));

        let stranger = format!("Bearer {}", Guard::new(8000).token);
        for (name, value) in [
            ("host", None),
            ("host", Some("rebound.example:8000")),
            ("host", Some("127.0.0.1:8001")),
            ("origin", Some("http://127.0.0.1:8001")),
            ("origin", Some("null")),
            ("sec-fetch-site", Some("same-site")),
            ("authorization", None),
            ("authorization", Some("Bearer ")),
            ("authorization", Some(&stranger)),
        ] {
            assert!(!passes(name, value), "{name}: {value:?}");
        }
    }
}
