//! Work on a text from outside, in a child process with limits on memory and time.
//!
//! The planner counts its steps, so that all parties refuse alike. But its libraries count nothing, and a thread can
//! be neither limited nor stopped. So it runs in a copy of this program, which holds no key or share. The child reads
//! one [`Work`] from its standard input and writes the result to its standard output. It ends as soon as its input
//! is closed, and so cannot outlive its parent.

pub mod constants;
pub mod permit;
pub mod planning;

use std::io::{self, Read, Write};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::sync::OnceLock;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use trefoil_protocol::query::Refusal;
use trefoil_schema::Sizes;
use trefoil_store::upload::Failure;
use trefoil_store::{decode, encode};

use crate::planning::STACK_BYTES;

/// The child's first argument. The second is [`Work::NAME`].
pub const COMMAND: &str = "plan";
/// A child that has not used up its processor time by then is paused, or its machine is overloaded.
const TIMEOUT: Duration = Duration::from_secs(300);
const WATCH_PERIOD: Duration = Duration::from_millis(5);
/// What stacks and the allocator reserve and do not touch. The system's own limit on memory counts that too.
const RESERVED_BYTES: u64 = 2 << 30;
const EXIT_OUT_OF_MEMORY: i32 = 100;
const EXIT_PANICKED: i32 = 101;

static PROGRAM: OnceLock<PathBuf> = OnceLock::new();

/// All that a child is told, and what it does with it.
pub trait Work: Serialize + DeserializeOwned + Send + 'static {
    /// Tells the program which type to [`serve`].
    const NAME: &str;
    /// What comes back.
    type Output: Serialize + DeserializeOwned + Send + 'static;

    /// The most that it may take.
    fn limits(&self) -> Limits {
        Limits::FULL
    }

    /// It has a stack of [`STACK_BYTES`].
    fn run(self) -> Result<Self::Output, Refusal>;
}

/// What a child may take.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Limits {
    /// Resident memory of its own.
    pub memory_bytes: u64,
    /// Processor time, so that a busy machine refuses nothing more than an idle one.
    pub processor_s: u64,
}

impl Limits {
    /// Enough for all the steps that the planner may count.
    pub const FULL: Limits = Limits { memory_bytes: 2560 << 20, processor_s: 60 };

    /// The full limits for a plan on tables of these sizes. Some cohort queries take 3.3 GiB at a billion rows.
    pub fn for_tables(sizes: &Sizes) -> Limits {
        const LARGE_NETWORK_ROWS: usize = 1 << 28;
        let is_large = sizes.table_rows.iter().sum::<usize>() > LARGE_NETWORK_ROWS;
        Limits { memory_bytes: Limits::FULL.memory_bytes * if is_large { 2 } else { 1 }, ..Limits::FULL }
    }
}

/// Why a child gave no result.
#[derive(Debug)]
pub enum Stopped {
    /// It ran out of memory, stack or time.
    OverLimit,
    /// The work has a bug.
    Panicked,
    /// It could not be started, or somebody else ended it. The work may be tried again.
    Lost(String),
}

impl From<io::Error> for Stopped {
    fn from(error: io::Error) -> Stopped {
        Stopped::Lost(error.to_string())
    }
}

impl From<Stopped> for Refusal {
    fn from(stopped: Stopped) -> Refusal {
        Refusal::Failed(match stopped {
            Stopped::OverLimit => Failure::Refused(
                "the query takes too much memory or time to plan: split it into several queries".into(),
            ),
            Stopped::Panicked => Failure::Refused(
                "the planner failed on this query; please report it, and try another spelling".into(),
            ),
            Stopped::Lost(why) => Failure::Unavailable(format!("the planner's process was lost: {why}")),
        })
    }
}

/// Names a `program` that answers [`COMMAND`] with [`serve`]. Until then, as in a library's tests, work is done on a
/// thread, with no limits.
pub fn enable(program: PathBuf) {
    PROGRAM.get_or_init(|| program);
}

/// Does `work` within its own limits. Dropping the future ends it.
pub async fn run<W: Work>(work: &W) -> Result<W::Output, Refusal> {
    run_within(work, work.limits()).await?
}

/// The same, for a caller that cannot wait asynchronously.
pub fn run_blocking<W: Work + Sync>(work: &W) -> Result<W::Output, Refusal> {
    let wait = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.map_err(Stopped::from)?.block_on(run(work))
    };
    // The caller's thread may belong to another runtime.
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, wait).map_err(Stopped::from)?;
        thread.join().map_err(|_| Stopped::Panicked)?
    })
}

/// Does `work` within `limits`. Dropping the future ends it.
pub async fn run_within<W: Work>(work: &W, limits: Limits) -> Result<Result<W::Output, Refusal>, Stopped> {
    let request = encode(&(limits, work));
    let Some(program) = PROGRAM.get() else {
        let (_, work): (Limits, W) = decode(&request).expect("it was just encoded");
        return tokio::task::spawn_blocking(|| on_large_stack(work)).await.map_err(io::Error::other)?;
    };
    let output = tokio::time::timeout(TIMEOUT, converse(program, W::NAME, &request)).await;
    let output = output.map_err(|_| Stopped::Lost("it stood still".into()))??;
    if !output.status.success() {
        return Err(cause(output.status));
    }
    let decoded = tokio::task::spawn_blocking(move || decode(&output.stdout)).await;
    decoded.ok().flatten().ok_or_else(|| Stopped::Lost("its answer is damaged".into()))
}

async fn converse(program: &Path, name: &str, request: &[u8]) -> io::Result<std::process::Output> {
    let mut command = tokio::process::Command::new(program);
    command.arg0("trefoil").args([COMMAND, name]).env_clear();
    // In a group of its own, it is spared the signals that a terminal sends to its parent.
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0).kill_on_drop(true);
    let mut child = command.spawn()?;
    let mut input = child.stdin.take().expect("it is piped");
    // If the child has ended already, its status says why.
    _ = input.write_all(&[&(request.len() as u64).to_le_bytes(), request].concat()).await;
    child.wait_with_output().await
}

fn cause(status: ExitStatus) -> Stopped {
    // A refused allocation and an overflow of the stack both abort.
    match (status.code(), status.signal().and_then(Signal::from_named_raw)) {
        (Some(EXIT_OUT_OF_MEMORY), _) | (_, Some(Signal::XCPU | Signal::ABORT)) => Stopped::OverLimit,
        (Some(EXIT_PANICKED), _) => Stopped::Panicked,
        _ => Stopped::Lost(status.to_string()),
    }
}

/// The child's side. If it returns `Ok`, the process is to end with success.
pub fn serve<W: Work>() -> io::Result<()> {
    let mut length = [0; 8];
    io::stdin().read_exact(&mut length)?;
    let mut request = Vec::new();
    io::stdin().take(u64::from_le_bytes(length)).read_to_end(&mut request)?;
    let (limits, work): (Limits, W) = decode(&request).ok_or(io::ErrorKind::InvalidData)?;
    impose(limits)?;
    std::thread::Builder::new().spawn(|| {
        _ = io::stdin().read(&mut [0]);
        _ = rustix::process::kill_process(rustix::process::getpid(), Signal::KILL);
    })?;
    match on_large_stack(work) {
        Ok(result) => io::stdout().write_all(&encode(&result)).and_then(|()| io::stdout().flush()),
        Err(Stopped::Lost(why)) => Err(io::Error::other(why)),
        Err(_) => std::process::exit(EXIT_PANICKED),
    }
}

fn on_large_stack<W: Work>(work: W) -> Result<Result<W::Output, Refusal>, Stopped> {
    let thread = std::thread::Builder::new().name("planner".into()).stack_size(STACK_BYTES);
    thread.spawn(|| work.run())?.join().map_err(|_| Stopped::Panicked)
}

fn impose(Limits { memory_bytes, processor_s }: Limits) -> io::Result<()> {
    let limits =
        [(Resource::Core, 0), (Resource::Cpu, processor_s), (Resource::Data, memory_bytes + RESERVED_BYTES)];
    for (resource, limit) in limits {
        let inherited = getrlimit(resource);
        let current = Some(inherited.current.map_or(limit, |current| current.min(limit)));
        setrlimit(resource, Rlimit { current, ..inherited })?;
    }
    // A machine that runs out of memory all the same should end this process, and not a node.
    _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    // The system cannot limit what is resident.
    let watch = move || {
        while resident_bytes().is_none_or(|bytes| bytes <= memory_bytes) {
            std::thread::sleep(WATCH_PERIOD);
        }
        std::process::exit(EXIT_OUT_OF_MEMORY)
    };
    std::thread::Builder::new().spawn(watch).map(drop)
}

/// Without the program's own pages, which it shares.
fn resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?.trim().strip_suffix(" kB")?;
    Some(kib.parse::<u64>().ok()? << 10)
}
