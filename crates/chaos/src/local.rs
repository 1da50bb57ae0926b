//! A network on this machine, and the ways to hurt its processes and its folders.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rand::{Rng, RngExt};
use rustix::process::{Pid, Signal};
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

impl Node {
    /// Sends `signal`, unless the node has ended: its number may be another process's by now. It is known by its standard
    /// input, which is a pid file of its party.
    #[cfg(target_os = "linux")]
    pub fn signal(&self, signal: Signal) {
        use rustix::process::{PidfdFlags, pidfd_open, pidfd_send_signal};
        // First, since a handle stays with one process.
        let handle = Pid::from_raw(self.pid).and_then(|pid| pidfd_open(pid, PidfdFlags::empty()).ok());
        let input = fs::read_link(format!("/proc/{}/fd/0", self.pid));
        let pid_files = self.dir.with_file_name("run").canonicalize();
        if let (Some(handle), Ok(input), Ok(pid_files)) = (handle, input, pid_files)
            && input.starts_with(pid_files)
        {
            _ = pidfd_send_signal(handle, signal);
        }
    }

    #[cfg(not(target_os = "linux"))]
    pub fn signal(&self, signal: Signal) {
        Pid::from_raw(self.pid).map(|pid| rustix::process::kill_process(pid, signal));
    }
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
        (0..3).for_each(|party| assert_no_panic(&self.disk(party, "logs")));
    }
}

/// Fails if one of the logs in `folder` tells of a panic. A node outlives most, so the answers alone would not show one.
pub fn assert_no_panic(folder: &Path) {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    for path in paths.filter(|path| path.is_file() && path.extension().is_some_and(|it| it == "log")) {
        let log = fs::read(&path).unwrap_or_default();
        if let Some((_, rest)) = String::from_utf8_lossy(&log).split_once("panicked at") {
            assert!(std::thread::panicking(), "{}: a node has panicked at{rest:.500}", path.display());
        }
    }
}

/// A node may have ended by itself since it was listed, as a replaced coordinator does.
pub fn signal(nodes: &[Node], signal: Signal) {
    nodes.iter().for_each(|node| node.signal(signal));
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[test]
    fn a_process_that_has_taken_a_node_s_number_gets_no_signal() {
        let party = tempfile::tempdir().unwrap();
        fs::create_dir(party.path().join("run")).unwrap();
        for (input, ending) in [("run/worker-0.pid", Signal::KILL), ("other", Signal::TERM)] {
            let input = fs::File::create(party.path().join(input)).unwrap();
            let mut child = Command::new("sleep").arg("600").stdin(input).spawn().unwrap();
            let (pid, dir) = (child.id() as i32, party.path().join("worker-0"));
            signal(&[Node { party: 0, role: "worker".into(), index: 0, dir, pid }], Signal::KILL);
            rustix::process::kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
            assert_eq!(child.wait().unwrap().signal(), Some(ending.as_raw()));
        }
    }
}
