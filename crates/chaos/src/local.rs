//! A network on this machine, and the ways to hurt its processes and its folders.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rand::{Rng, RngExt};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;

/// A network that `trefoil dev` runs. It is stopped when this is dropped.
pub struct Network {
    pub trefoil: PathBuf,
    pub dir: PathBuf,
}

/// A running process, as `trefoil dev ps` lists it.
#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub party: usize,
    pub role: String,
    pub index: usize,
    pub dir: PathBuf,
    pid: i32,
}

impl std::fmt::Display for Node {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} {} of party {}", self.role, self.index, self.party)
    }
}

impl Network {
    /// Runs one of the `dev` commands, and returns its output.
    pub fn dev(&self, verb: &str, options: &[String]) -> Result<Vec<u8>> {
        let mut command = Command::new(&self.trefoil);
        let output = command.args(["dev", verb, "--dir"]).arg(&self.dir).args(options).output();
        let output = output.with_context(|| format!("cannot run {}", self.trefoil.display()))?;
        ensure!(output.status.success(), "dev {verb}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(output.stdout)
    }

    /// Stops all nodes, adds a table to the network's settings, and starts them again.
    pub fn restart_with(&self, table: &str) -> Result<()> {
        self.dev("down", &[])?;
        let settings = self.dir.join("dev.toml");
        fs::write(&settings, fs::read_to_string(&settings)? + table)?;
        self.dev("up", &[]).map(drop)
    }

    pub fn nodes(&self) -> Result<Vec<Node>> {
        Ok(serde_json::from_slice(&self.dev("ps", &["--json".into()])?)?)
    }

    /// Kills `nodes`, and waits until they can no longer write.
    pub fn kill(&self, nodes: &[Node]) -> Result<()> {
        signal(nodes, Signal::KILL);
        while self.nodes()?.iter().any(|running| nodes.iter().any(|node| node.pid == running.pid)) {
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
        Ok(())
    }

    /// Stops a node as its operator would, and waits for that.
    pub fn drain(&self, Node { party, role, index, .. }: &Node) -> Result<()> {
        let config = self.disk(*party, "config").join(format!("{role}-{index}.toml"));
        let output = Command::new(&self.trefoil).args(["drain", "--config"]).arg(config).output()?;
        ensure!(output.status.success(), "drain: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    /// One of a party's lasting folders: `catalog`, `store` or `config`.
    pub fn disk(&self, party: usize, disk: &str) -> PathBuf {
        self.dir.join(format!("party-{party}")).join(disk)
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        if let Err(error) = self.dev("down", &[]) {
            eprintln!("the network in {} may still be running: {error}", self.dir.display());
        }
    }
}

/// A node may have ended by itself since it was listed, as a replaced coordinator does.
pub fn signal(nodes: &[Node], signal: Signal) {
    for pid in nodes.iter().filter_map(|node| Pid::from_raw(node.pid)) {
        _ = kill_process(pid, signal);
    }
}

/// The files in `folder`, at any depth. Those that vanish meanwhile may be left out.
pub fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

/// Makes `to` a copy of `from`, or empty if there is no such folder.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    unless_gone(fs::remove_dir_all(to))?;
    fs::create_dir_all(to)?;
    for file in files(from) {
        let copy = to.join(file.strip_prefix(from)?);
        fs::create_dir_all(copy.parent().expect("it is in a folder"))?;
        unless_gone(fs::copy(&file, copy).map(drop))?;
    }
    Ok(())
}

/// Flips one bit of a file, cuts it short, or deletes it.
pub fn rot(path: &Path, random: &mut impl Rng) -> Result<()> {
    let (way, place) = (random.random_range(0..6), random.random::<u64>());
    let rot = || {
        let file = fs::OpenOptions::new().read(true).write(true).open(path)?;
        let Some(place) = place.checked_rem(file.metadata()?.len()) else { return Ok(()) };
        match way {
            0 => fs::remove_file(path),
            1 => file.set_len(place),
            _ => {
                let mut byte = [0];
                file.read_exact_at(&mut byte, place)?;
                file.write_all_at(&[byte[0] ^ 0x10], place)
            }
        }
    };
    unless_gone(rot())
}

/// Running nodes delete files of their own.
pub fn unless_gone(result: std::io::Result<()>) -> Result<()> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => Ok(result?),
    }
}
