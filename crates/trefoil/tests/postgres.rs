//! Real PostgreSQL clients, through `trefoil proxy`. `scripts/test` installs them.

mod support;

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use support::{Ended, Network};

const PASSWORD: &str = "open sesame";

struct Proxy {
    process: Child,
    port: String,
}

impl Proxy {
    fn start(network: &Network) -> Proxy {
        let mut command = network.client("proxy", "researcher");
        command.args(["--port", "0"]).env("TREFOIL_PROXY_PASSWORD", PASSWORD).stderr(Stdio::piped());
        let mut process = command.spawn().unwrap();
        let greeting = BufReader::new(process.stderr.take().unwrap()).lines().next().unwrap().unwrap();
        Proxy { process, port: greeting.rsplit(':').next().unwrap().to_owned() }
    }

    fn client(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        let settings =
            [("PGHOST", "127.0.0.1"), ("PGPORT", &self.port), ("PGUSER", "ada"), ("PGPASSWORD", PASSWORD)];
        command.envs(settings).current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/clients"));
        command
    }

    fn psql(&self, command: &str) -> Ended {
        Ended::of(self.client("psql").args(["-XAt", "-c", command]))
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

#[test]
fn psql_python_and_jdbc() {
    let network = Network::loaded(&[]);
    let proxy = Proxy::start(&network);

    assert_eq!(proxy.psql("\\dt").succeeds(), "public|visits|table|trefoil\n");
    let columns = proxy.psql("\\d visits").succeeds();
    assert!(columns.contains("day|date||not null|") && columns.contains("cost|numeric(6,2)|||"), "{columns}");
    assert_eq!(proxy.psql("SELECT SUM(cost) FROM visits").succeeds(), "109.75\n");
    assert!(proxy.psql("EXPLAIN SELECT SUM(cost) FROM visits").succeeds().contains("Each party sends"));
    assert!(proxy.psql("SELECT wards FROM visits").stderr.contains("LINE 1: SELECT wards"));
    let stranger = Ended::of(proxy.client("psql").env("PGPASSWORD", "guess").args(["-Xc", "\\dt"]));
    assert!(stranger.code == Some(2) && stranger.stdout.is_empty(), "{stranger:?}");

    Ended::of(proxy.client("python3").arg("analysis.py")).succeeds();
    Ended::of(proxy.client("java").args(["-cp", "/usr/share/java/postgresql.jar", "Analysis.java"]))
        .succeeds();
}
