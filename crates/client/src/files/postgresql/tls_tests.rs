//! The link to a server with TLS, under certificates that `openssl` makes as PostgreSQL's manual has it do.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ServerConfig, ServerConnection, SupportedProtocolVersion, version};
use tempfile::TempDir;
use tokio_postgres::config::SslMode;

use super::{Database, Link};

/// A certificate without extensions has version 1, or under later releases of `openssl` only a common name.
const CERTIFICATES: &str = r#"
    key="-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    root() { openssl req -x509 $key -subj "/CN=$2" -keyout $1.key -out $1.crt $3; }
    issue() {
        printf "$4" >extensions
        openssl req -new $key -subj "$3" -keyout $1.key |
            openssl x509 -req -CA $2.crt -CAkey $2.key -days ${5:-9} ${4:+-extfile extensions} -out $1.crt
        case $2 in root | forger) ;; *) cat $2.crt >>$1.crt ;; esac
    }
    root root root; root forger root; root self warehouse; root stranger warehouse
    issue plain root /CN=warehouse
    issue client root /CN=judge
    issue named root /CN=warehouse extendedKeyUsage=serverAuth
    issue middle root /CN=middle basicConstraints=CA:true
    issue below middle /CN=warehouse
    issue forged forger /CN=warehouse
    issue expired root /CN=warehouse "" -1
    issue other root /O=x,CN=warehouse/CN=depot
    issue alias root /CN=warehouse subjectAltName=DNS:depot
    issue for-clients root /CN=warehouse extendedKeyUsage=clientAuth
    issue by-leaf client /CN=warehouse
    issue bound root /CN=bound "basicConstraints=CA:true\nnameConstraints=critical,permitted;DNS:example.org"
    issue outside bound /CN=warehouse
    issue address root /CN=127.0.0.1
    cat self.crt >>root.crt"#;

fn settings(text: &str) -> Result<Database, String> {
    Database::new(text, |_| None, Duration::from_secs(3600))
}

fn certificates() -> TempDir {
    let folder = TempDir::new().unwrap();
    let made = Command::new("sh").args(["-ec", CERTIFICATES]).current_dir(&folder).output().unwrap();
    assert!(made.status.success(), "{}", String::from_utf8_lossy(&made.stderr));
    folder
}

/// Connects to a server that shows the certificate with this `name`. If the client goes on to log in, the result is
/// the protocol that it has named.
fn greet(folder: &Path, name: &str, tls: &'static SupportedProtocolVersion, more: &str) -> Option<Vec<u8>> {
    let (provider, path) = (rustls::crypto::aws_lc_rs::default_provider(), folder.join(name));
    let chain = CertificateDer::pem_file_iter(path.with_extension("crt")).unwrap().map(Result::unwrap);
    let key = PrivateKeyDer::from_pem_file(path.with_extension("key")).unwrap();
    let shown = CertifiedKey::new(chain.collect(), provider.key_provider.load_private_key(key).unwrap());
    let config = ServerConfig::builder_with_provider(provider.into()).with_protocol_versions(&[tls]).unwrap();
    let mut config = config.with_no_client_auth().with_cert_resolver(Arc::new(SingleCertAndKey::from(shown)));
    config.alpn_protocols = vec![b"postgresql".to_vec()];

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (port, folder) = (listener.local_addr().unwrap().port(), folder.display());
    let address =
        format!("hostaddr=127.0.0.1 port={port} user=u sslmode=require sslrootcert={folder}/root.crt");
    let database = settings(&format!("{address} {more}")).unwrap();
    let client = std::thread::spawn(move || Link::open(&database).is_ok());
    let mut socket = listener.accept().unwrap().0;
    if !more.contains("direct") {
        socket.read_exact(&mut [0; 8]).and_then(|()| socket.write_all(b"S")).unwrap();
    }
    let mut link = rustls::StreamOwned::new(ServerConnection::new(config.into()).unwrap(), socket);
    let protocol = link.read_exact(&mut [0]).ok().map(|()| link.conn.alpn_protocol().unwrap_or(b"").to_vec());
    drop(link);
    assert!(!client.join().unwrap());
    protocol
}

/// See journal/bugs/B4142.
#[test]
fn a_certificate_is_taken_just_if_psql_takes_it_under_verify_full() {
    let folder = certificates();
    let taken = ["plain", "named", "below", "self"];
    let refused = ["forged", "expired", "other", "alias", "for-clients", "by-leaf", "outside", "stranger"];
    for tls in [&version::TLS12, &version::TLS13] {
        let is_taken = |name: &&str| greet(folder.path(), name, tls, "host=warehouse").is_some();
        assert_eq!(Vec::from_iter(taken.into_iter().chain(refused).filter(is_taken)), taken);
    }
    assert!(greet(folder.path(), "alias", &version::TLS13, "host=depot").is_some());
    assert!(greet(folder.path(), "self", &version::TLS13, "host=depot").is_none());
}

#[test]
fn a_client_may_have_a_certificate_of_version_1() {
    let folder = certificates();
    let with_key = |key: &str| {
        let folder = folder.path().display();
        settings(&format!("host=h sslcert={folder}/client.crt sslkey={folder}/{key}.key")).map(drop)
    };
    assert_eq!(with_key("client"), Ok(()));
    assert!(with_key("plain").is_err());
}

#[test]
fn an_address_serves_as_the_name_if_no_host_is_given() {
    let folder = certificates();
    assert!(greet(folder.path(), "address", &version::TLS13, "").is_some());
    assert!(greet(folder.path(), "self", &version::TLS13, "").is_none());
}

#[test]
fn a_direct_negotiation_names_the_protocol() {
    let protocol =
        greet(certificates().path(), "self", &version::TLS13, "host=warehouse sslnegotiation=direct");
    assert_eq!(protocol.as_deref(), Some(&b"postgresql"[..]));
}

#[test]
fn bounds_on_the_version_of_tls_are_heeded_or_refused() {
    for bounds in [
        "ssl_min_protocol_version=TLS1.3",
        "ssl_max_protocol_version=TLSv1.1",
        "ssl_min_protocol_version=TLSv1.3 ssl_max_protocol_version=TLSv1.2",
    ] {
        assert!(settings(&format!("host=h {bounds}")).is_err(), "{bounds}");
    }
    let variable = |name: &str| (name == "PGSSLMAXPROTOCOLVERSION").then(|| "TLSv1.1".to_owned());
    assert!(Database::new("host=h", variable, Duration::ZERO).is_err());
    let folder = certificates();
    for (bound, taken) in [
        ("ssl_min_protocol_version=TLSv1", [true, true]),
        ("ssl_min_protocol_version=tlsv1.3", [false, true]),
        ("ssl_max_protocol_version=TLSv1.2", [true, false]),
    ] {
        let is_taken = |tls| greet(folder.path(), "self", tls, &format!("host=warehouse {bound}")).is_some();
        assert_eq!([&version::TLS12, &version::TLS13].map(is_taken), taken, "{bound}");
    }
}

/// See journal/bugs/S4141. No connection is made.
#[test]
fn only_sslmode_disable_lets_rows_leave_another_machine_in_the_clear() {
    for (text, mode) in [
        ("host=warehouse", SslMode::Require),
        ("postgresql://warehouse/records?sslmode=prefer", SslMode::Require),
        ("host=192.0.2.1 sslmode=allow", SslMode::Require),
        ("host=localhost hostaddr=192.0.2.1", SslMode::Require),
        ("host=localhost,warehouse", SslMode::Require),
        ("host=localhost.example.org", SslMode::Require),
        ("host=warehouse sslmode=disable", SslMode::Disable),
        ("host=localhost,127.0.0.1,::1", SslMode::Prefer),
        ("host=warehouse hostaddr=127.0.0.1", SslMode::Prefer),
        ("host=/run/postgresql sslmode=require", SslMode::Disable),
    ] {
        assert_eq!(settings(text).unwrap().config.get_ssl_mode(), mode, "{text}");
    }
}
