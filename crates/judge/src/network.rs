//! A real network on this machine, driven through the `trefoil` command.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use trefoil_schema::{Datum, HOSPITAL_COLUMN, Schema};

use crate::{Data, Rows};

/// Three running parties, stopped when this is dropped.
pub struct Network {
    trefoil: PathBuf,
    folder: TempDir,
}

impl Network {
    /// Starts an empty network with the program `trefoil`. `flags` are for `dev up`.
    pub fn empty(trefoil: &Path, schema: &str, flags: &str) -> Result<Network> {
        let network = Network { trefoil: trefoil.canonicalize()?, folder: tempfile::tempdir()? };
        std::fs::write(network.folder().join("schema.sql"), schema)?;
        let policy = if flags.contains("--policy") { "" } else { "--policy open " };
        let up = format!("dev up --dir net --schema schema.sql {policy}{flags}");
        network.call(&up.split(' ').collect::<Vec<_>>())?;
        Ok(network)
    }

    /// Starts a network of the Tidewater schema with the program `trefoil`, and uploads `data` to it.
    pub fn start(trefoil: &Path, schema: &Schema, data: &Data) -> Result<Network> {
        let network = Network::empty(trefoil, crate::SCHEMA, "--workers 2")?;
        for (hospital, files) in csv_files(schema, data) {
            let profile = format!("net/profiles/hospital-{hospital}.toml");
            let mut arguments = ["upload", "--profile", &profile, "--batch", "all", "--spaces=keep"]
                .map(str::to_owned)
                .to_vec();
            for (table, text) in files {
                std::fs::write(network.folder.path().join(format!("{table}.csv")), text)?;
                arguments.push(format!("{table}={table}.csv"));
            }
            network.call(&arguments)?;
        }
        Ok(network)
    }

    /// Asks as the researcher.
    pub fn run(&self, sql: &str) -> Result<Rows> {
        let csv =
            self.call(&["query", "--profile", "net/profiles/researcher.toml", "--format", "csv", sql])?;
        // No generated value holds a comma, so only the empty string is quoted.
        let cell = |field: &str| (!field.is_empty()).then(|| field.trim_matches('"').to_owned());
        Ok(csv.lines().skip(1).map(|line| line.split(',').map(cell).collect()).collect())
    }

    /// Where the program runs. It goes when the network does.
    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    /// Runs the program, and returns what it printed.
    pub fn call(&self, arguments: &[impl AsRef<std::ffi::OsStr>]) -> Result<String> {
        let mut command = Command::new(&self.trefoil);
        command.args(arguments).current_dir(&self.folder).env("TREFOIL_VOCABULARIES", "vocabularies");
        // Uploads that share a work folder take turns, and would wait for other networks.
        command.env("TREFOIL_WORK_DIR", "uploads-work");
        let output = command.output().with_context(|| format!("cannot run {}", self.trefoil.display()))?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        if let Err(error) = self.call(&["dev", "down", "--dir", "net"]) {
            eprintln!("the network may still be running: {error}");
        }
    }
}

/// For each hospital, the text of each table's file.
fn csv_files<'s>(schema: &'s Schema, data: &Data) -> BTreeMap<String, BTreeMap<&'s str, String>> {
    let field =
        |datum: &Datum| if let Datum::Text(text) = datum { format!("\"{text}\"") } else { datum.to_string() };
    let mut files: BTreeMap<String, BTreeMap<&str, String>> = BTreeMap::new();
    for (table, rows) in schema.tables.iter().zip(&data.tables) {
        let hospital = table.column_number(HOSPITAL_COLUMN).expect("Tidewater's tables have one");
        let header =
            table.columns.iter().map(|column| column.name.as_str()).collect::<Vec<_>>().join(",") + "\n";
        for row in rows {
            let file = files
                .entry(row[hospital].to_string())
                .or_default()
                .entry(&table.name)
                .or_insert(header.clone());
            *file += &(row.iter().map(field).collect::<Vec<_>>().join(",") + "\n");
        }
    }
    files
}
