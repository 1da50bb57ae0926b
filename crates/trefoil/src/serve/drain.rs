//! `trefoil drain`: SIGTERM, and a wait. It opens no port, so only those who may signal a node can stop it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use sysinfo::{
    Pid, Process, ProcessRefreshKind, ProcessStatus, ProcessesToUpdate, Signal, System, UpdateKind,
};

use crate::failure::{Blame, Failure};
use crate::progress::Line;

#[derive(clap::Args)]
pub struct Arguments {
    /// The settings that the node was started with
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub async fn run(Arguments { config }: Arguments) -> Result<(), Failure> {
    let settings = config.canonicalize().or_bad_input(config.display())?;
    let wanted = ProcessRefreshKind::nothing()
        .with_cmd(UpdateKind::Always)
        .with_cwd(UpdateKind::Always)
        .without_tasks();
    let mut system = System::new();
    system.refresh_processes_specifics(ProcessesToUpdate::All, true, wanted);
    let mut pids: Vec<Pid> = Vec::new();
    for node in system.processes().values().filter(|process| runs_node(process, &settings) == Some(true)) {
        if node.kill_with(Signal::Term) != Some(true) {
            return Err(Failure::bad_input(format!("you may not signal process {}", node.pid())));
        }
        pids.push(node.pid());
    }
    if pids.is_empty() {
        return Err(Failure::bad_input(format!(
            "no node of yours runs here with {}; under systemd, `systemctl stop` drains one",
            config.display()
        )));
    }
    let line = Line::new("Draining");
    while pids.iter().any(|&pid| system.process(pid).is_some_and(has_threads)) {
        tokio::time::sleep(Duration::from_millis(50)).await;
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&pids), true, wanted);
    }
    drop(line);
    eprintln!("The node has stopped.");
    Ok(())
}

fn runs_node(process: &Process, settings: &Path) -> Option<bool> {
    let [_, verb, options @ ..] = process.cmd() else { return None };
    let words: Vec<&str> =
        options.iter().flat_map(|word| word.to_str()).flat_map(|word| word.splitn(2, '=')).collect();
    let config = words.iter().skip_while(|word| **word != "--config").nth(1)?;
    Some(verb == "node" && process.cwd()?.join(config).canonicalize().ok()? == settings)
}

/// A process is a zombie once its first thread has ended. Its ports stay open until the last one has.
fn has_threads(process: &Process) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{}/task", process.pid())).map_or(0, Iterator::count);
    process.status() != ProcessStatus::Zombie || threads > 1
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_process_is_waited_for_until_its_last_thread_has_ended() {
        let script = "import ctypes, os, threading
threading.Thread(target=lambda: (os.read(0, 1), os._exit(0))).start()
ctypes.CDLL(None).pthread_exit(0)";
        let mut child = Command::new("python3").args(["-c", script]).stdin(Stdio::piped()).spawn().unwrap();
        let (pid, mut system) = (Pid::from_u32(child.id()), System::new());
        let mut is = |test: fn(&Process) -> bool| {
            std::thread::sleep(Duration::from_millis(10));
            system.refresh_processes(ProcessesToUpdate::Some(&[pid]), true);
            test(system.process(pid).unwrap())
        };
        while !is(|process| process.status() == ProcessStatus::Zombie) {}
        assert!(is(has_threads));
        drop(child.stdin.take());
        while is(has_threads) {}
        child.wait().unwrap();
    }
}
