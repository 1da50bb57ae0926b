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
fn psql_python_r_and_jdbc() {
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
    Ended::of(proxy.client("Rscript").arg("analysis.R")).succeeds();
    Ended::of(proxy.client("java").args(["-cp", "/usr/share/java/postgresql.jar", "Analysis.java"]))
        .succeeds();

    network.kill(|node| node["role"] == "worker" && node["party"] == 1);
    Ended::of(proxy.client("python3").arg("cancel.py")).succeeds();
}

#[test]
fn a_lasting_view_and_a_kept_snapshot_serve_the_proxy_and_the_shell() {
    let network = Network::loaded(&[]);
    Ended::of(&mut network.client("snapshots keep", "researcher")).succeeds();
    network.upload(1, "second", "4,1,2022-01-01,a,7\n").succeeds();
    let first = Proxy::start(&network);
    first.psql("CREATE VIEW paid AS SELECT * FROM visits WHERE cost > 50").succeeds();
    first.psql("CREATE VIEW payers AS SELECT DISTINCT person FROM paid").succeeds();
    first.psql("CREATE OR REPLACE VIEW paid AS SELECT * FROM visits WHERE cost > 1").succeeds();
    first.psql("DROP VIEW paid").fails(1, &["depends"]);
    first.psql("CREATE VIEW visits AS SELECT 1").fails(1, &["already exists"]);
    drop(first);

    let proxy = Proxy::start(&network);
    assert_eq!(proxy.psql("\\dv").succeeds(), "public|paid|view|trefoil\npublic|payers|view|trefoil\n");
    assert_eq!(proxy.psql("\\d payers").succeeds(), "person|bigint|||\n");
    assert_eq!(proxy.psql("SET snapshot = 2; SELECT COUNT(*) FROM payers").succeeds(), "SET\n1\n");
    proxy.psql("SET snapshot = yesterday").fails(1, &["SET snapshot = N"]);

    let shell = |script: &str| {
        let script = std::fs::File::open(network.write("script.sql", script)).unwrap();
        Ended::of(network.client("shell", "researcher").stdin(script))
    };
    let script = "\\format csv\nSELECT COUNT(*) AS \"a;\"\n  FROM payers; SET snapshot = 2;\nSELECT COUNT(*) AS b FROM payers";
    assert_eq!(shell(script).succeeds(), "a;\n2\nb\n1\n");
    assert!(shell("\\d visits").succeeds().contains("one of 'a', 'b,c', 'icu'"));
    shell("SELECT wards FROM paid;\nSELECT 1;").fails(2, &["wards", "here"]);
}
