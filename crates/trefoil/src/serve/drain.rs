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
        return Err(Failure::bad_input(format!("no node of yours runs here with {}", config.display())));
    }
    let line = Line::new("Draining");
    while pids
        .iter()
        .any(|&pid| system.process(pid).is_some_and(|node| node.status() != ProcessStatus::Zombie))
    {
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
