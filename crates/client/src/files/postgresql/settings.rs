//! How to reach a database, from the settings and variables of PostgreSQL's own clients.
//!
//! A setting that guards the link is heeded or refused, and never ignored.

use std::collections::BTreeMap;
use std::error::Error;
use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use percent_encoding::percent_decode_str;
use regex::Regex;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, RootCertStore, SupportedProtocolVersion, version};
use tokio_postgres::Config;
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::link::explain;
use super::verifier::{Restated, Verifier};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);

/// The variable that stands in for each setting. The driver refuses those that neither it nor this module knows.
const VARIABLES: [(&str, &str); 23] = [
    ("host", "PGHOST"),
    ("hostaddr", "PGHOSTADDR"),
    ("port", "PGPORT"),
    ("dbname", "PGDATABASE"),
    ("user", "PGUSER"),
    ("password", "PGPASSWORD"),
    ("options", "PGOPTIONS"),
    ("connect_timeout", "PGCONNECT_TIMEOUT"),
    ("target_session_attrs", "PGTARGETSESSIONATTRS"),
    ("channel_binding", "PGCHANNELBINDING"),
    ("sslmode", "PGSSLMODE"),
    ("sslnegotiation", "PGSSLNEGOTIATION"),
    ("sslrootcert", "PGSSLROOTCERT"),
    ("sslcert", "PGSSLCERT"),
    ("sslkey", "PGSSLKEY"),
    ("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION"),
    ("ssl_max_protocol_version", "PGSSLMAXPROTOCOLVERSION"),
    ("sslcrl", "PGSSLCRL"),
    ("sslcrldir", "PGSSLCRLDIR"),
    ("gssencmode", "PGGSSENCMODE"),
    ("require_auth", "PGREQUIREAUTH"),
    ("requirepeer", "PGREQUIREPEER"),
    ("service", "PGSERVICE"),
];
/// The variable for each of these settings of the server. It prevails over `options`.
const SESSION_VARIABLES: [(&str, &str); 2] = [("timezone", "PGTZ"), ("datestyle", "PGDATESTYLE")];
/// The file in `~/.postgresql` that stands in for each setting.
const FILES: [(&str, &str); 4] = [
    ("sslrootcert", "root.crt"),
    ("sslcrl", "root.crl"),
    ("sslcert", "postgresql.crt"),
    ("sslkey", "postgresql.key"),
];

type Settings = BTreeMap<String, String>;
type Outcome<T> = Result<T, Box<dyn Error>>;

/// How to reach a database. It may hold a password, so it cannot be printed.
#[derive(Clone)]
pub struct Database {
    pub(super) config: Config,
    pub(super) tls: MakeRustlsConnect,
    /// For the whole greeting, with all hosts.
    pub(super) connect_timeout: Duration,
    pub(super) longest_silence: Duration,
    /// Settings of the server, with their values. They are made in the transaction, which a pooler passes on whole.
    pub(super) session: Vec<(&'static str, String)>,
}

impl Database {
    /// Reads a URL, or `key=value` pairs. What those leave open comes from the environment, through `variable`.
    pub fn new(
        text: &str,
        variable: impl Fn(&str) -> Option<String>,
        longest_silence: Duration,
    ) -> Result<Self, String> {
        let variable = |name: &str| variable(name).filter(|value| !value.is_empty());
        let settings = match text.strip_prefix("postgresql://").or(text.strip_prefix("postgres://")) {
            Some(url) => of_url(url),
            None => of_pairs(text),
        };
        let database = settings.and_then(|settings| Self::of(completed(settings, variable), longest_silence));
        let given =
            |(key, name)| Some((key, variable(name).filter(|it| !it.eq_ignore_ascii_case("default"))?));
        let session = SESSION_VARIABLES.into_iter().filter_map(given).collect();
        Ok(Database { session, ..database.map_err(|error| explain(&*error))? })
    }

    fn of(mut settings: Settings, longest_silence: Duration) -> Outcome<Self> {
        let mode = match settings.remove("sslmode").as_deref() {
            Some("require" | "verify-ca" | "verify-full") => SslMode::Require,
            Some("disable") => SslMode::Disable,
            None | Some("allow" | "prefer")
                if settings.get("sslrootcert").is_some_and(|it| it == "system") =>
            {
                SslMode::Require
            }
            None | Some("allow" | "prefer") => SslMode::Prefer,
            Some(_) => {
                return Err("sslmode is disable, allow, prefer, require, verify-ca or verify-full".into());
            }
        };
        if settings.remove("gssencmode").is_some_and(|mode| mode == "require") {
            return Err("gssencmode=require is not supported; use sslmode=verify-full".into());
        }
        let tls = MakeRustlsConnect::new(take_tls(&mut settings)?);
        if let Some(addresses) = settings.get("hostaddr").cloned() {
            settings.entry("host".to_owned()).or_insert(addresses);
        }
        let pair = |(key, value): (&String, &String)| {
            format!("{key}='{}' ", value.replace('\\', r"\\").replace('\'', r"\'"))
        };
        let mut config: Config = String::from_iter(settings.iter().map(pair)).parse()?;
        let mode = match mode {
            // No server speaks TLS on a Unix socket.
            _ if config.get_hostaddrs().is_empty() && config.get_hosts().iter().all(is_socket) => {
                SslMode::Disable
            }
            SslMode::Prefer if !is_on_this_machine(&config) => SslMode::Require,
            mode => mode,
        };
        config.ssl_mode(mode).application_name("trefoil upload");
        let each = config.get_connect_timeout().copied().unwrap_or(CONNECT_TIMEOUT);
        let connect_timeout = each.saturating_mul(config.get_hosts().len().max(1) as u32);
        config.connect_timeout(each);
        Ok(Database { config, tls, connect_timeout, longest_silence, session: Vec::new() })
    }
}

fn is_socket(host: &Host) -> bool {
    matches!(host, Host::Unix(_))
}

fn is_on_this_machine(config: &Config) -> bool {
    let is_here = |host: &Host| match host {
        Host::Tcp(name) => name == "localhost" || name.parse().is_ok_and(|it: IpAddr| it.is_loopback()),
        Host::Unix(_) => true,
    };
    match config.get_hostaddrs() {
        [] => config.get_hosts().iter().all(is_here),
        addresses => addresses.iter().all(IpAddr::is_loopback),
    }
}

/// The driver's own parser knows too few of the settings for TLS, and does not say which settings were given.
fn of_url(url: &str) -> Outcome<Settings> {
    let parts = Regex::new(r"(?s)^(?:([^:@/]*)(?::([^@/]*))?@)?([^/?]*)(?:/([^?]*))?(?:\?(.*))?$")?;
    let parts = parts.captures(url).ok_or("it is no URL")?;
    let part = |number| parts.get(number).map_or("", |part| part.as_str());
    let (hosts, ports): (Vec<_>, Vec<_>) = (part(3).split(','))
        .map(|it| it.rsplit_once(':').filter(|_| !it.ends_with(']')).unwrap_or((it, "")))
        .map(|(host, port)| (host.trim_matches(['[', ']']), port))
        .unzip();
    let (hosts, ports) = (hosts.join(","), ports.join(","));
    let mut pairs = vec![
        ("user", part(1)),
        ("password", part(2)),
        ("host", &hosts),
        ("port", &ports),
        ("dbname", part(4)),
    ];
    for pair in part(5).split_terminator('&') {
        pairs.push(pair.split_once('=').ok_or("a parameter of the URL has no value")?);
    }
    let decoded = |text| percent_decode_str(text).decode_utf8().map(String::from);
    pairs
        .into_iter()
        .filter(|(_, value)| !value.is_empty())
        .map(|(key, value)| Ok((decoded(key)?, decoded(value)?)))
        .collect()
}

fn of_pairs(mut text: &str) -> Outcome<Settings> {
    let first =
        Regex::new(r"(?s)^\s*(\w+)\s*=\s*(?:'((?:\\.|[^'\\])*)'|((?:\\.|[^\s'\\])(?:\\.|[^\s\\])*))")?;
    let (escape, mut settings) = (Regex::new(r"(?s)\\(.)")?, Settings::new());
    while !text.trim().is_empty() {
        let (pair, [key, value]) =
            first.captures(text).ok_or("expected a URL, or pairs such as host=warehouse")?.extract();
        settings.insert(key.to_owned(), escape.replace_all(value, "$1").into_owned());
        text = &text[pair.len()..];
    }
    Ok(settings)
}

fn completed(given: Settings, variable: impl Fn(&str) -> Option<String>) -> Settings {
    let file =
        |name| Some(format!("{}/.postgresql/{name}", variable("HOME")?)).filter(|it| Path::new(it).exists());
    let files = FILES.map(|(key, name)| (key, file(name)));
    let required =
        ("sslmode", variable("PGREQUIRESSL").filter(|it| it.starts_with('1')).map(|_| "require".to_owned()));
    let defaults =
        files.into_iter().chain([required]).chain(VARIABLES.map(|(key, name)| (key, variable(name))));
    let mut settings = Settings::new();
    // Of two values the later counts.
    settings.extend(defaults.filter_map(|(key, value)| Some((key.to_owned(), value?))).chain(given));
    settings
}

/// Wherever TLS is used, the server's certificate and name are checked, as with `verify-full`.
fn take_tls(settings: &mut Settings) -> Outcome<ClientConfig> {
    let certificates = |path: &str| {
        let all = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        all.map_err(|error| format!("{path}: {error}"))
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(match settings.remove("sslrootcert").as_deref() {
        None | Some("system") => rustls_native_certs::load_native_certs().certs,
        Some(path) => certificates(path)?,
    });
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let verifier = Verifier { roots, algorithms: provider.signature_verification_algorithms };
    let tls = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&take_versions(settings)?)?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier));
    let mut tls = match (settings.remove("sslcert"), settings.remove("sslkey")) {
        (Some(path), Some(key)) => {
            let key = PrivateKeyDer::from_pem_file(&key).map_err(|error| format!("{key}: {error}"))?;
            let chain = certificates(&path)?;
            let own = Restated::of(chain.first().ok_or("sslcert has no certificate")?)?;
            // That checks the certificate against the key.
            let key = CertifiedKey::from_der(vec![own.certificate], key, &provider)?.key;
            tls.with_client_cert_resolver(Arc::new(SingleCertAndKey::from(CertifiedKey::new(chain, key))))
        }
        (Some(_), None) => return Err("sslcert needs sslkey".into()),
        (None, _) => tls.with_no_client_auth(),
    };
    tls.alpn_protocols = vec![b"postgresql".to_vec()];
    Ok(tls)
}

fn take_versions(settings: &mut Settings) -> Outcome<Vec<&'static SupportedProtocolVersion>> {
    const NAMES: [&str; 4] = ["TLSv1", "TLSv1.1", "TLSv1.2", "TLSv1.3"];
    let mut minor_version = |key: &str, default| match settings.remove(key).filter(|it| !it.is_empty()) {
        None => Ok(default),
        Some(name) => (NAMES.iter().position(|it| it.eq_ignore_ascii_case(&name)))
            .ok_or_else(|| format!("{key} is one of {}", NAMES.join(", "))),
    };
    let allowed =
        minor_version("ssl_min_protocol_version", 2)?..=minor_version("ssl_max_protocol_version", 3)?;
    let known = [(2, &version::TLS12), (3, &version::TLS13)].into_iter();
    let versions = Vec::from_iter(known.filter(|(minor, _)| allowed.contains(minor)).map(|(_, it)| it));
    if versions.is_empty() {
        return Err(
            "ssl_min_protocol_version and ssl_max_protocol_version must allow TLSv1.2 or TLSv1.3".into()
        );
    }
    Ok(versions)
}
