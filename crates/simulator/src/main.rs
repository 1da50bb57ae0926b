//! The simulator's command. `crates/simulator/README.md` says how it works and how to use it.

mod cluster;
mod faults;
mod merges;
mod nemesis;
mod scenarios;
mod servers;
mod session;
mod system;
mod year;

use std::fs::{self, File};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use clap::Parser;
use tracing_subscriber::EnvFilter;

/// Sets the level of the nodes' logs.
const LOG_VARIABLE: &str = "TREFOIL_LOG";
/// Wakes a planted bug, in a build that has them.
const MUTANT_VARIABLE: &str = "MUTANT";
/// One thread runs at a time, so one heap will do. That takes a third of the memory.
const ALLOCATOR_SETTINGS: &str = "glibc.malloc.arena_max=1:glibc.malloc.mxfast=0:\
    glibc.malloc.trim_threshold=4000000000:glibc.malloc.mmap_threshold=33554432:glibc.malloc.top_pad=16777216";
/// Tells a process that it is one run, in the current folder.
const ISOLATED_VARIABLE: &str = "TREFOIL_SIMULATION";
const REPORT_FILE: &str = "report.txt";

/// Runs whole Trefoil networks under load and faults, in simulated time. A seed always gives the same run.
#[derive(Parser)]
#[command(name = "simulate")]
enum Arguments {
    /// Run seeds, and check every promise on the clients' records
    Faults(Faults),
    /// Run a fault that is written out step by step, and check what should come of it
    Scenario {
        scenario: scenarios::Scenario,
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
    /// Run a year of nights and queries, and print what grows
    Year(year::Year),
}

#[derive(clap::Args)]
struct Faults {
    /// The first seed
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many seeds
    #[arg(long, default_value_t = 1)]
    runs: u64,
    /// How many faults in each run
    #[arg(long, default_value_t = 4)]
    faults: usize,
    /// How many runs at once [default: one for each processor]
    #[arg(long)]
    jobs: Option<NonZero<usize>>,
    /// Where the record and the logs of a run that fails are kept [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    folder: Option<PathBuf>,
    /// Keep those of every run
    #[arg(long)]
    keep: bool,
}

fn main() -> Result<ExitCode> {
    match (Arguments::parse(), std::env::var_os(ISOLATED_VARIABLE).is_some()) {
        (Arguments::Faults(options), false) => run_seeds(&options),
        (_, false) => run_once(),
        (Arguments::Faults(Faults { seed, faults, .. }), true) => {
            simulate(seed, |folder| faults::run(seed, faults, folder))
        }
        (Arguments::Scenario { scenario, seed }, true) => {
            simulate(seed, |folder| scenario.run(folder).map(|()| true))
        }
        (Arguments::Year(year), true) => simulate(1, |folder| year.run(folder).map(|()| true)),
    }
}

fn run_once() -> Result<ExitCode> {
    let folder = tempfile::Builder::new().prefix("simulation-").tempdir()?;
    let status = isolated(folder.path())?.args(std::env::args_os().skip(1)).status()?;
    if status.success() {
        return Ok(ExitCode::SUCCESS);
    }
    println!("FAILED ({status}); see {}", folder.keep().display());
    Ok(ExitCode::FAILURE)
}

fn run_seeds(options: &Faults) -> Result<ExitCode> {
    let (next, failed) = (AtomicU64::new(options.seed), AtomicU64::new(0));
    let work = |job: usize| -> Result<()> {
        // Each run keeps to one processor, so two must not take the same.
        system::keep_to_processor(std::process::id() as usize + job);
        let seeds = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        for seed in seeds.take_while(|seed| seed - options.seed < options.runs) {
            failed.fetch_add((!run_seed(options, seed)?).into(), Ordering::Relaxed);
        }
        Ok(())
    };
    let jobs = options.jobs.map_or_else(std::thread::available_parallelism, Ok)?;
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..jobs.get()).map(|job| scope.spawn(move || work(job))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
    })?;
    let failed = failed.into_inner();
    println!("{failed} of {} runs failed.", options.runs);
    Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run_seed(options: &Faults, seed: u64) -> Result<bool> {
    let parent = options.folder.clone().unwrap_or_else(std::env::temp_dir);
    let folder = tempfile::Builder::new().prefix(&format!("simulation-{seed}-")).tempdir_in(parent)?;
    let (mut command, report) = (isolated(folder.path())?, folder.path().join(REPORT_FILE));
    let output = File::create(&report)?;
    command
        .args(["faults", &format!("--seed={seed}"), &format!("--faults={}", options.faults)])
        .stdout(output.try_clone()?)
        .stderr(output);
    let status = command.status()?;
    let report = fs::read_to_string(report)?;
    let mut lines = vec![format!("seed {seed}: {}", report.lines().last().unwrap_or("no report"))];
    lines.extend(report.lines().filter(|line| line.starts_with("BROKEN")).map(|line| format!("  {line}")));
    if !status.success() {
        lines.push(format!("  FAILED ({status}); see the logs in {}", folder.keep().display()));
    } else if options.keep {
        lines.push(format!("  Kept in {}", folder.keep().display()));
    }
    println!("{}", lines.join("\n"));
    Ok(status.success())
}

/// This program again, in `folder`, with nothing of this machine that could make two runs differ.
fn isolated(folder: &Path) -> Result<Command> {
    system::keep_addresses_fixed();
    let mut command = Command::new(std::env::current_exe()?);
    let passed_on =
        std::env::vars().filter(|(name, _)| [LOG_VARIABLE, MUTANT_VARIABLE].contains(&name.as_str()));
    command.current_dir(folder).env_clear().envs(passed_on).env(ISOLATED_VARIABLE, "1");
    // A path of the same length in every run, since its length changes where later allocations fall.
    command.env("TMPDIR", "/proc/self/cwd").env("SSL_CERT_FILE", cluster::AUTHORITIES_FILE);
    command.env("GLIBC_TUNABLES", ALLOCATOR_SETTINGS).env("RUST_MIN_STACK", env!("RUST_MIN_STACK"));
    command.env("TREFOIL_SOFT_DELETE_IS_OFF", cluster::buckets());
    Ok(command)
}

/// Turns this process into a simulation, runs `scenario` in it, and ends with what that says.
fn simulate(seed: u64, scenario: impl FnOnce(&Path) -> Result<bool>) -> ! {
    system::enter(seed);
    let filter =
        EnvFilter::try_from_env(LOG_VARIABLE).unwrap_or_else(|_| EnvFilter::new("info,object_store=warn"));
    tracing_subscriber::fmt().with_env_filter(filter).with_ansi(false).with_writer(std::io::stderr).init();
    // Otherwise its threads would belong to the first client that needs them, and die with it.
    rayon::ThreadPoolBuilder::new().build_global().expect("nothing has used it yet");
    std::panic::set_hook(Box::new(|panic| {
        system::write_report(&format!("BROKEN by a panic: {}\n", panic.to_string().replace('\n', " ")));
        system::exit(1)
    }));
    let has_passed =
        scenario(Path::new(".")).inspect_err(|error| println!("BROKEN: {error:#}")).unwrap_or(false);
    let verdict = if has_passed { "passed" } else { "failed" };
    println!(
        "{verdict} after {} simulated seconds, with trace {:016x}",
        system::elapsed().as_secs(),
        system::trace()
    );
    system::exit((!has_passed).into())
}
