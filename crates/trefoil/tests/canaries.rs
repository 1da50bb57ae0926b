//! No row, share or key shows in a log, a metric, a status or an error, with logging at its most talkative.

use std::collections::HashSet;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};

use crate::support::{Ended, Network};

/// So many bytes of a secret in a row count as a leak.
const WINDOW: usize = 12;
/// An object's magic, size and form come first, and are public.
const PUBLIC_BYTES: usize = 25;
const ROW: &str = "1987654321,1,2027-11-23,icu,8765.43\n";
const ROW_CANARIES: [&str; 4] = ["1987654321", "2027-11-23", "8765.43", "876543,"];

fn files_under(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| files_under(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.to_owned()],
    }
}

fn files_in(network: &Network, folder: &str) -> Vec<PathBuf> {
    let in_party = |party| files_under(&network.path().join(format!("party-{party}/{folder}")));
    (0..3).flat_map(in_party).collect()
}

fn base64(text: &[u8]) -> Vec<u8> {
    let alphabet = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
    let sextets: Vec<_> = text.iter().filter_map(|c| alphabet.iter().position(|it| it == c)).collect();
    let group =
        |four: &[usize; 4]| four.iter().fold(0, |bits, &sextet| bits << 6 | sextet as u32).to_be_bytes();
    sextets.as_chunks().0.iter().flat_map(|four| group(four).into_iter().skip(1)).collect()
}

/// The hexadecimal digits of `text`, but for the first `skip`, in pairs.
fn from_hex(text: &str, skip: usize) -> Vec<u8> {
    let text = text.replace("0x", "");
    let digits: Vec<u8> = text.chars().filter_map(|c| Some(c.to_digit(16)? as u8)).skip(skip).collect();
    digits.as_chunks().0.iter().map(|[high, low]| high << 4 | low).collect()
}

/// The bytes that `text` may stand for: as they are, in hexadecimal or base 64, or as Rust prints lists and strings.
fn readings(text: &str) -> Vec<Vec<u8>> {
    let numbers =
        || text.split(|c: char| !c.is_ascii_digit()).filter_map(|number| number.parse::<u64>().ok());
    let mut readings = vec![text.into(), from_hex(text, 0), from_hex(text, 1), unescaped(text.as_bytes())];
    readings
        .extend([numbers().map(|byte| byte as u8).collect(), numbers().flat_map(u64::to_le_bytes).collect()]);
    readings.extend((0..4).map(|skip| base64(&[&b"AAA"[..skip], text.as_bytes()].concat())));
    readings
}

fn unescaped(mut text: &[u8]) -> Vec<u8> {
    let hex = |digits: &[u8]| u8::from_str_radix(str::from_utf8(digits).ok()?, 16).ok();
    std::iter::from_fn(|| {
        let (byte, used) = match text {
            [b'\\', b'x', high, low, ..] => (hex(&[*high, *low]).unwrap_or(0), 4),
            [b'\\', named, ..] => {
                (b"nrt0".iter().position(|it| it == named).map_or(*named, |at| b"\n\r\t\0"[at]), 2)
            }
            _ => (*text.first()?, 1),
        };
        text = &text[used..];
        Some(byte)
    })
    .collect()
}

#[derive(Default)]
struct Secrets(HashSet<Vec<u8>>);

impl Secrets {
    fn add(&mut self, secret: &[u8]) {
        self.0.extend(secret.windows(WINDOW).map(<[u8]>::to_vec));
    }

    /// Salts, seeds, planes and the hashes of planes. A checkpoint's record also holds the salted commitments
    /// that objects are named by. Those are in the signed log, and public. So are the schema's text, the second
    /// copies of what the catalog has, and the zeros that are kept in reserve.
    fn add_shares(&mut self, network: &Network) {
        let not_shares =
            ["schemas", "audit", "records", "reserve"].map(|it| files_in(network, &format!("store/{it}")));
        let mut files = files_in(network, "store");
        files.retain(|file| !not_shares.iter().any(|files| files.contains(file)));
        let name = |file: &PathBuf| from_hex(file.file_name()?.to_str()?, 0).try_into().ok();
        let public: HashSet<[u8; 32]> = files.iter().filter_map(name).collect();
        for object in files.iter().filter_map(|file| fs::read(file).ok()) {
            let mut rest = object.get(PUBLIC_BYTES..).unwrap_or_default();
            while let Some(at) = rest.windows(32).position(|window| public.contains(window)) {
                self.add(&rest[..at]);
                rest = &rest[at + 32..];
            }
            self.add(rest);
        }
    }

    /// Every private key of the network. An Ed25519 key's own 32 bytes follow 16 that all have.
    fn add_keys(&mut self, network: &Network) {
        for text in files_under(network.path()).into_iter().filter_map(|file| fs::read_to_string(file).ok()) {
            for rest in text.split("BEGIN PRIVATE KEY-----").skip(1) {
                self.add(&base64(rest.replace("\\n", "").split_once("-----").unwrap().0.as_bytes())[16..48]);
            }
        }
    }

    fn are_in(&self, text: &str) -> bool {
        let is_secret = |bytes: &Vec<u8>| bytes.windows(WINDOW).any(|window| self.0.contains(window));
        ROW_CANARIES.iter().any(|canary| text.contains(canary)) || readings(text).iter().any(is_secret)
    }
}

fn start_talkative(network: &Network) {
    let mut up = network.dev("up");
    Ended::of(up.env("TREFOIL_LOG", "trace").env("TREFOIL_MONITOR", "127.0.0.1:0")).succeeds();
}

/// The metrics of the node that last wrote this log.
fn metrics(log: &str) -> String {
    let serving = log.lines().rfind(|line| line.contains("serving health and metrics")).unwrap();
    let (mut stream, mut page) =
        (TcpStream::connect(serving.split_once("address=").unwrap().1.trim()).unwrap(), String::new());
    write!(stream, "GET /metrics HTTP/1.1\r\nHost: node\r\n\r\n").unwrap();
    stream.read_to_string(&mut page).unwrap();
    page
}

/// Queries that work and fail, a worker's crash, and damage that can and cannot be repaired. Returns all their errors.
fn exercise(network: &Network) -> String {
    let ask = |sql: &str| Ended::of(network.client("query", "researcher").arg(sql));
    assert!(ask("SELECT * FROM visits").succeeds().contains(ROW_CANARIES[0]));
    let mut errors = ask("SELECT person / (hospital_id - 1) FROM visits").stderr;
    errors += &ask("SELECT nothing FROM visits").stderr;
    damage(network, 0..1);
    ask("SELECT MAX(day) FROM visits").succeeds();

    // This one would go through all its tries, which takes half a minute.
    damage(network, 0..3);
    let mut doomed =
        network.client("query", "researcher").arg("SELECT MAX(cost) FROM visits").spawn().unwrap();
    while !logs(network).concat().contains("neither holder") && doomed.try_wait().unwrap().is_none() {
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    doomed.kill().and_then(|()| doomed.wait()).unwrap();
    errors + &Ended::of(network.client("status", "researcher").arg("--json")).stdout
}

/// Cuts the timelines of these parties short, while no worker runs that has them in its cache.
fn damage(network: &Network, parties: std::ops::Range<usize>) {
    network.kill(|node| node["role"] == "worker");
    let folders = parties.map(|party| network.path().join(format!("party-{party}/store/timelines")));
    network.harm(|| {
        for file in folders.flat_map(|folder| files_under(&folder)) {
            fs::write(&file, &fs::read(&file).unwrap()[..PUBLIC_BYTES + 40]).unwrap();
        }
    });
    start_talkative(network);
}

fn logs(network: &Network) -> Vec<String> {
    let read = |log| String::from_utf8_lossy(&fs::read(log).unwrap()).into_owned();
    files_in(network, "logs").into_iter().map(read).collect()
}

#[test]
fn no_secret_is_let_out_and_a_planted_one_is_found() {
    let (network, mut secrets) = (Network::loaded(&[]), Secrets::default());
    Ended::of(&mut network.dev("down")).succeeds();
    start_talkative(&network);
    secrets.add_keys(&network);
    secrets.add_shares(&network);
    network.upload(1, "canary", ROW).succeeds();
    secrets.add_shares(&network);
    let mut said = exercise(&network);
    for log in logs(&network) {
        said += &(metrics(&log) + &log);
    }
    assert!(
        ["TRACE", "repaired", "neither holder", "division by zero", "# TYPE trefoil_"]
            .iter()
            .all(|word| said.contains(word)),
        "something is missing"
    );
    assert!(!secrets.are_in(&said), "{:?}", said.lines().find(|line| secrets.are_in(line)));

    let secret = secrets.0.iter().next().unwrap();
    let settings = fs::read_to_string(network.path().join("profiles/researcher.toml")).unwrap();
    let hex: String = secret.iter().map(|byte| format!("{byte:02x}")).collect();
    for plant in [format!("{secret:?}"), hex, secret.escape_ascii().to_string(), settings, ROW.into()] {
        assert!(secrets.are_in(&format!("a line of a log, with {plant} in it")));
    }
}
