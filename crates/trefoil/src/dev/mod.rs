//! `trefoil dev`: a whole network on one machine, every node a process of its own.

mod alter;
mod folder;
pub mod process;
mod settings;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

pub use folder::Folder;
use folder::Member;
use futures::future::join_all;
use rustix::process::Signal;
use settings::Settings;
pub use settings::{MIN_CELL, Options, default_cores, default_memory_mib};
use trefoil_protocol::status::Status;
use trefoil_store::Shares;
use trefoil_wire::{Endpoint, PARTIES, Profile};

use crate::failure::{Blame, Exit, Failure};
use crate::files;

const POLL: Duration = Duration::from_millis(20);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const READY_TIMEOUT: Duration = Duration::from_secs(120);
/// A wait for the network says so often what is in the way, if that has changed.
const NOTICE_PERIOD: Duration = Duration::from_secs(5);
/// A node that ends this often before the network is ready will not get better.
const MAX_STARTS: u32 = 5;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start the nodes that are not running, and wait until the network can take work
    Up {
        /// The network's folder
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        options: Options,
    },
    /// Sign a new schema as all three parties, and wait until the data has followed it
    Alter(alter::Arguments),
    /// List the running nodes
    Ps {
        /// The network's folder
        #[arg(long)]
        dir: PathBuf,
        /// As JSON
        #[arg(long)]
        json: bool,
    },
    /// Stop all nodes. The data stays
    Down {
        /// The network's folder
        #[arg(long)]
        dir: PathBuf,
    },
}

pub async fn run(command: Command) -> Result<(), Failure> {
    match command {
        Command::Up { dir, options } => {
            let folder = up(&dir, &options).await?;
            eprintln!("The network is up. Its credentials are in {}.", folder.0.join("profiles").display());
            Ok(())
        }
        Command::Alter(arguments) => alter::run(arguments).await,
        Command::Ps { dir, json } => ps(&existing(&dir)?, json),
        Command::Down { dir } => down(&existing(&dir)?).await,
    }
}

fn existing(dir: &Path) -> Result<Folder, Failure> {
    let folder = dir.canonicalize().map(Folder).ok().filter(|folder| folder.state().exists());
    folder.ok_or_else(|| {
        Failure::bad_input(format!("{} holds no network; `trefoil dev up` makes one", dir.display()))
    })
}

/// Keeps two commands from starting and stopping one network at once.
fn lock(folder: &Folder) -> Result<File, Failure> {
    File::open(&folder.0).and_then(|file| file.lock().map(|()| file)).or_bad_input(folder.0.display())
}

/// Starts what is not running, and returns once every party has all its workers.
pub async fn up(dir: &Path, options: &Options) -> Result<Folder, Failure> {
    let folder =
        Folder(fs::create_dir_all(dir).and_then(|()| dir.canonicalize()).or_bad_input(dir.display())?);
    let _lock = lock(&folder)?;
    let settings = Settings::establish(&folder, options)?;
    let endpoint = Endpoint::client(&Profile::load(&folder.profile("researcher"))?)?;
    let deadline = Instant::now() + READY_TIMEOUT;
    let mut starts: BTreeMap<Member, u32> = BTreeMap::new();
    let (mut notice, mut next_notice) = (String::new(), Instant::now() + NOTICE_PERIOD);
    // A node that was killed a moment ago may still look alive, so each pass looks at all of them.
    while Instant::now() < deadline {
        let mut all_were_running = true;
        for node in settings.nodes() {
            if !start(&folder, &settings, &node)? {
                continue;
            }
            all_were_running = false;
            if *starts.entry(node.clone()).and_modify(|count| *count += 1).or_insert(1) > MAX_STARTS {
                let words = folder.process(&node).last_words();
                return Err(Failure::new(Exit::Unavailable, format!("{node} keeps stopping:\n{words}")));
            }
        }
        if all_were_running {
            let Err(obstacles) = check_ready(&endpoint, &settings).await else { return Ok(folder) };
            if Instant::now() > next_notice && !obstacles.is_empty() && obstacles != notice {
                eprintln!("The network is not ready yet:{obstacles}");
                (notice, next_notice) = (obstacles, Instant::now() + NOTICE_PERIOD);
            }
        }
        tokio::time::sleep(POLL).await;
    }
    let logs = folder.0.join("party-*/logs");
    Err(Failure::new(
        Exit::Unavailable,
        format!("the network did not get ready in time; see {}{notice}", logs.display()),
    ))
}

/// Starts `node` unless it is running, and says whether it did.
fn start(folder: &Folder, settings: &Settings, node: &Member) -> Result<bool, Failure> {
    let process = folder.process(node);
    if process.pid().or_unavailable(node)?.is_some() {
        return Ok(false);
    }
    let mut command = command(folder, settings, node)?;
    fs::create_dir_all(folder.own(node)).or_unavailable(node)?;
    command.current_dir(folder.own(node));
    let what = format!("cannot run {} as {node}", command.get_program().display());
    process.start(command).or_unavailable(what)
}

fn command(folder: &Folder, settings: &Settings, node: &Member) -> Result<std::process::Command, Failure> {
    let party = folder.party(node.party);
    match node.role.as_str() {
        "etcd" => Ok(settings.servers()[node.party].etcd(node.index, &party.join("catalog"))),
        "s3" => {
            fs::create_dir_all(party.join("store")).or_unavailable(node)?;
            Ok(settings.servers()[node.party].s3(&party.join("store")))
        }
        _ => {
            files::write_toml(&folder.config(node), &settings.config(folder, node)?)?;
            let mut command = std::process::Command::new(std::env::current_exe().or_unavailable(node)?);
            command.arg("node").arg("--config").arg(folder.config(node));
            Ok(command)
        }
    }
}

/// The error has a line for each obstacle that a party names.
async fn check_ready(endpoint: &Endpoint, settings: &Settings) -> Result<(), String> {
    for servers in settings.servers() {
        let listing = async { Shares::open(&servers.store())?.timeline_folders().await };
        if !matches!(tokio::time::timeout(STATUS_TIMEOUT, listing).await, Ok(Ok(_))) {
            return Err(String::new());
        }
    }
    let statuses = join_all((0..PARTIES).map(|party| Status::ask(endpoint, party, STATUS_TIMEOUT))).await;
    let is_ready = statuses.iter().zip(settings.workers).all(|(status, workers)| {
        status.as_ref().is_ok_and(|status| {
            status.ready && status.workers.iter().filter(|worker| !worker.suspected).count() >= workers
        })
    });
    let lines = statuses.iter().enumerate().flat_map(|(party, status)| {
        let obstacles = status.iter().flat_map(|status| &status.obstacles);
        obstacles.map(move |why| format!("\n  party {party}: {why}"))
    });
    is_ready.then_some(()).ok_or_else(|| lines.collect())
}

fn ps(folder: &Folder, json: bool) -> Result<(), Failure> {
    let mut listed = Vec::new();
    for member in folder.members() {
        let Some(pid) = folder.process(&member).pid().or_unavailable(&member)? else { continue };
        let (dir, Member { party, role, index }) = (folder.own(&member), member);
        if json {
            listed.push(
                serde_json::json!({"party": party, "role": role, "index": index, "pid": pid, "dir": dir}),
            );
        } else {
            println!("party {party}  {role:<11} {index:<3}  pid {pid:<7}  {}", dir.display());
        }
    }
    if json {
        println!("{}", serde_json::Value::Array(listed));
    }
    Ok(())
}

/// Kills every process. Nodes are built to survive that, and it also ends those that are paused.
pub async fn down(folder: &Folder) -> Result<(), Failure> {
    let _lock = lock(folder)?;
    let deadline = Instant::now() + READY_TIMEOUT;
    while Instant::now() < deadline {
        let mut any_was_running = false;
        for member in folder.members() {
            any_was_running |= folder.process(&member).signal(Signal::KILL).or_unavailable(&member)?;
        }
        if !any_was_running {
            return Ok(());
        }
        tokio::time::sleep(POLL).await;
    }
    Err(Failure::new(Exit::Unavailable, "some nodes have not ended; `trefoil dev ps` lists them"))
}
