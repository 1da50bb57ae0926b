//! `trefoil node`: one coordinator or worker, in the foreground.

pub mod drain;
mod http;
pub mod memory;
pub mod releases;

use std::convert::Infallible;
use std::ffi::{CString, OsString};
use std::io::{IsTerminal, stderr};
use std::net::{IpAddr, SocketAddr};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;
use trefoil_node::{Config, Duty, Monitor, NodeError};
use trefoil_store::StoreError;
use trefoil_wire::{Release, vital};

use crate::failure::{Blame, Failure};
use crate::files;

/// After its drain a coordinator gives up its term, if its catalog answers within this time.
const RESIGNING: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(
    after_help = "SIGTERM drains the node, which then exits with 0. A second SIGTERM, or Ctrl-C, ends it at once."
)]
pub struct Arguments {
    /// The node's settings and keys
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Serve /healthz, /readyz and /metrics here, in plain HTTP: keep it inside the party
    #[arg(long, value_name = "IP:PORT", env = "TREFOIL_MONITOR")]
    monitor: Option<SocketAddr>,
    /// The form of the log on standard error. TREFOIL_LOG sets its level
    #[arg(long, value_name = "FORM", env = "TREFOIL_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
    /// The longest that a drain takes
    #[arg(long, value_name = "SECONDS", env = "TREFOIL_DRAIN_SECONDS", default_value_t = 60)]
    drain_seconds: u32,
    /// A worker's address, in place of the one in its settings, so that workers can share them
    #[arg(long, value_name = "IP")]
    host: Option<IpAddr>,
    /// A coordinator's name, in place of the one in its settings
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    releases: releases::Releases,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    /// One object on each line
    Json,
}

pub async fn run(arguments: Arguments) -> Result<(), Failure> {
    crate::dev::process::leave_session();
    take_program_s_name();
    let mut stop = signal(SignalKind::terminate()).or_unavailable("listening for SIGTERM")?;
    start_log(arguments.log_format);
    // Each running attempt has connections of its own, and the usual soft limit is 1,024 files.
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::warn!(%error, "the limit on open files stays as it is");
    }
    let config = settings(&arguments)?;
    if let Duty::Worker(worker) = &config.duty {
        memory::keep_freed_within(worker.memory_mib)
            .or_unavailable("cannot set the worker's memory aside")?;
    }
    let monitor = Monitor::new(&config);
    if let Some(address) = arguments.monitor {
        let listener =
            TcpListener::bind(address).await.or_unavailable(format!("cannot listen on {address}"))?;
        tracing::info!(address = %listener.local_addr().or_unavailable(address)?, "serving health and metrics");
        tokio::spawn(vital::task(http::serve(listener, monitor.clone())));
    }
    let run_node = async {
        match &config.duty {
            // Each caller would otherwise have copies of this large future on its stack.
            Duty::Coordinator(own) => Box::pin(trefoil_coordinator::run(&config, own, &monitor)).await,
            Duty::Worker(own) => trefoil_worker::run(&config, own, &monitor).await,
        }
    };
    let run_node = async {
        let endpoint = config.endpoint()?;
        tokio::select! {
            ended = run_node => ended,
            release = arguments.releases.follow_coordinator(&config, &endpoint) => Err(NodeError::Superseded(release)),
        }
    };
    // The node drains itself. But one that is still starting may wait for its store or its catalog, and not hear of it.
    let out_of_time = async {
        stop.recv().await;
        let timeout = Duration::from_secs(arguments.drain_seconds.into());
        monitor.drain(timeout);
        let timeout = if monitor.is_serving() { timeout } else { Duration::ZERO };
        _ = tokio::time::timeout(timeout + RESIGNING, stop.recv()).await;
    };
    tokio::select! {
        ended = run_node => {
            if let Err(NodeError::Store(error @ StoreError::WentBack)) = &ended {
                tracing::error!(%error, "starting over");
                match start_over().or_unavailable("the node cannot start over")? {}
            }
            if let Err(NodeError::Superseded(release)) = &ended {
                return if monitor.is_draining() { Ok(()) } else { switch(&arguments.releases, release) };
            }
            ended.inspect_err(|error| tracing::error!(%error, "stopped")).or_unavailable("the node stopped")
        }
        () = out_of_time => Ok(()),
    }
}

/// Replaces this process with a new one, which remembers nothing that the catalog has lost. It returns only if it fails.
fn start_over() -> std::io::Result<Infallible> {
    execute(&crate::planner::running_program()?, std::env::args_os().next().unwrap_or_default())
}

/// Linux calls a process that has started over `exe`, and a standby ends only a paused holder with its own name.
fn take_program_s_name() {
    let program = PathBuf::from(std::env::args_os().next().unwrap_or_default());
    _ = std::fs::write("/proc/self/comm", program.file_name().unwrap_or_default().as_encoded_bytes());
}

/// Replaces this process with one of another release.
fn switch(releases: &releases::Releases, release: &Release) -> Result<(), Failure> {
    tracing::info!(from = %Release::own(), to = %release, "switching releases");
    let Err(why) = releases
        .program_of(release)
        .and_then(|it| execute(&it, it.clone().into()).map_err(|error| error.to_string()));
    tracing::error!(%release, why, "cannot switch");
    Err(why).or_unavailable(format!("the parties have agreed on release {release}"))
}

fn execute(program: &Path, name: OsString) -> std::io::Result<Infallible> {
    let words = [name].into_iter().chain(std::env::args_os().skip(1));
    let words = words.map(|word| CString::new(word.into_vec())).collect::<Result<Vec<_>, _>>()?;
    // The standard library's way first stops ignoring SIGPIPE, while other threads still write to closing connections.
    Ok(nix::unistd::execv(&CString::new(program.as_os_str().as_encoded_bytes())?, &words)?)
}

fn settings(arguments: &Arguments) -> Result<Config, Failure> {
    let mut config: Config = files::read_toml(&arguments.config)?;
    match (&mut config.duty, arguments.host, &arguments.name) {
        (_, None, None) => {}
        (Duty::Worker(worker), Some(host), None) => worker.host = host,
        (Duty::Coordinator(coordinator), None, Some(name)) => coordinator.name = name.clone(),
        _ => return Err(Failure::bad_input("--host is for a worker, and --name for a coordinator")),
    }
    Ok(config)
}

fn start_log(format: LogFormat) {
    // The S3 client notes every retry, and a store that is down is probed four times a second.
    let usual = || EnvFilter::new("info,object_store=warn");
    let filter = EnvFilter::try_from_env("TREFOIL_LOG").unwrap_or_else(|_| usual());
    // A line that cannot be written is lost. To say so on standard error would fail too, with a panic.
    let log =
        tracing_subscriber::fmt().log_internal_errors(false).with_env_filter(filter).with_writer(stderr);
    match format {
        LogFormat::Text => log.with_ansi(stderr().is_terminal()).init(),
        LogFormat::Json => log.json().flatten_event(true).init(),
    }
    let print_backtrace = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        tracing::error!(thread = std::thread::current().name(), "{panic}");
        if matches!(format, LogFormat::Text) {
            print_backtrace(panic);
        }
    }));
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::process::Command;

    const PROGRAM: &str = "own-name";
    const MARK: &str = "TREFOIL_TEST_HAS_STARTED_OVER";

    /// See journal/bugs/B2616.
    #[test]
    fn a_process_whose_file_is_gone_starts_over_under_its_name() {
        let Some(mark) = std::env::var_os(MARK).map(std::path::PathBuf::from) else {
            let own = std::env::current_exe().unwrap();
            let folder = tempfile::tempdir_in(own.parent().unwrap()).unwrap();
            let [program, mark] = [PROGRAM, "mark"].map(|name| folder.path().join(name));
            std::fs::hard_link(own, &program).unwrap();
            let ended = Command::new(program).arg("a_process_whose_file").env(MARK, &mark).output().unwrap();
            return assert!(ended.status.success() && mark.exists(), "{ended:?}");
        };
        if std::fs::create_dir(&mark).is_ok() {
            std::fs::remove_file(mark.with_file_name(PROGRAM)).unwrap();
            panic!("{:?}", super::start_over());
        }
        super::take_program_s_name();
        assert_eq!(std::fs::read_to_string("/proc/self/comm").unwrap().trim(), PROGRAM);
    }

    #[test]
    fn a_process_starts_over_while_another_thread_writes_to_a_closed_connection() {
        let Some(mark) = std::env::var_os(MARK) else {
            for _ in 0..5 {
                let folder = tempfile::tempdir().unwrap();
                let mut child = Command::new(std::env::current_exe().unwrap());
                child.arg("a_process_starts_over_while").env(MARK, folder.path().join("mark"));
                let status = child.output().unwrap().status;
                assert!(status.success() && folder.path().join("mark").exists(), "{status}");
            }
            return;
        };
        if std::fs::create_dir(mark).is_ok() {
            let (mut closed, (began, has_begun)) =
                (std::io::pipe().unwrap().1, std::sync::mpsc::sync_channel(0));
            std::thread::spawn(move || {
                while closed.write(b"late").is_err() {
                    _ = began.try_send(());
                }
            });
            has_begun.recv().unwrap();
            panic!("{:?}", super::start_over());
        }
    }
}
