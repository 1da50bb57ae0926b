//! What the tests of whole nodes share.

use std::sync::{Once, OnceLock, mpsc};
use std::time::Duration;

use tokio::runtime::Runtime;
use trefoil_node::{Config, Duty, Monitor};

const THREADS: usize = 2;

/// A node on a runtime of its own, so that dropping it stops all its tasks at once, like a crash.
///
/// Dropping it fails the test if any node has panicked.
pub struct Node(Option<Runtime>);

impl Node {
    pub fn start(config: Config) -> Self {
        // Otherwise a node that cannot start shows only as a refused connection.
        Self::running(async move {
            let monitor = Monitor::new(&config);
            let ended = match &config.duty {
                Duty::Coordinator(own) => crate::run(&config, own, &monitor).await,
                Duty::Worker(own) => trefoil_worker::run(&config, own, &monitor).await,
            };
            ended.inspect_err(|error| eprintln!("a node stopped: {error}"))
        })
    }

    pub fn running(node: impl Future<Output: Send> + Send + 'static) -> Self {
        note_panics();
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.thread_name("node").worker_threads(THREADS).enable_all().build().unwrap();
        runtime.spawn(node);
        Self(Some(runtime))
    }

    /// Keeps each of its runtime's threads waiting until what is returned is dropped.
    fn pause(&self) -> [mpsc::Sender<()>; THREADS] {
        std::array::from_fn(|_| {
            let ((has_paused, paused), (hold, held)) = (mpsc::channel(), mpsc::channel());
            self.0.as_ref().unwrap().spawn(async move { (has_paused.send(()), held.recv()) });
            paused.recv().unwrap();
            hold
        })
    }
}

/// Runs `harm` while these nodes stand still. It is the one way to damage or delete the files of running nodes, which
/// would otherwise repair the first file from the copy that was to go next.
pub fn harm<'a, T>(nodes: impl Iterator<Item = &'a Node>, harm: impl FnOnce() -> T) -> T {
    let _holds = Vec::from_iter(nodes.map(Node::pause));
    // Calls on files that have begun are on further threads, which sleep once those have ended.
    let is_busy = |thread: std::fs::DirEntry| {
        let stat = std::fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
        stat.contains("(node) R") || stat.contains("(node) D")
    };
    while std::fs::read_dir("/proc/self/task").unwrap().flatten().any(is_busy) {
        std::thread::sleep(Duration::from_millis(1));
    }
    harm()
}

#[test]
fn a_node_stands_still_while_it_is_harmed_and_then_goes_on() {
    let (steps, taken) = mpsc::channel();
    let node = Node::running(async move {
        while steps.send(()).is_ok() {
            tokio::task::yield_now().await;
        }
    });
    taken.recv().unwrap();
    harm([&node].into_iter(), || {
        taken.try_iter().for_each(drop);
        assert!(taken.recv_timeout(Duration::from_millis(50)).is_err());
    });
    taken.recv().unwrap();
}

impl Drop for Node {
    fn drop(&mut self) {
        let runtime = self.0.take();
        std::thread::spawn(move || drop(runtime)).join().unwrap();
        if let Some(panic) = FIRST_PANIC.get().filter(|_| !std::thread::panicking()) {
            panic!("a node has {panic}");
        }
    }
}

/// Each test has a process of its own.
static FIRST_PANIC: OnceLock<String> = OnceLock::new();
/// Whether one counts on any thread, and not only on those that a node has named.
pub static COUNTS_EVERY_PANIC: OnceLock<()> = OnceLock::new();

/// A node outlives most panics and tries again, so the answers alone would not show one.
fn note_panics() {
    static HOOKED: Once = Once::new();
    HOOKED.call_once(|| {
        let print = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            let text = panic.to_string();
            // Unlike a real crash, a drop leaves threads running, which then miss their runtime.
            let is_dropped =
                ["it is being shutdown", "JoinError::Cancelled"].iter().any(|it| text.contains(it));
            let is_in_a_node = matches!(std::thread::current().name(), Some("node" | "attempt"));
            if (is_in_a_node || COUNTS_EVERY_PANIC.get().is_some()) && !is_dropped {
                _ = FIRST_PANIC.set(text);
            }
            print(panic);
        }));
    });
}

#[test]
#[should_panic(expected = "a node has panicked")]
fn a_panic_in_a_node_fails_its_test() {
    let (alive, ended) = mpsc::channel::<()>();
    let _node = Node::running(async move { assert!(alive.send(()).is_err()) });
    ended.iter().for_each(drop);
}

pub async fn eventually(condition: impl AsyncFn() -> bool) {
    let waiting = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), waiting).await.expect("it never came about");
}

/// A researcher's key whose certificates ran out yesterday. Nobody has had reason to revoke it.
pub(crate) fn expired(keys: &trefoil_node::dev::DevNetwork, researcher: &str) -> trefoil_wire::Profile {
    let mut profile = keys.profile(trefoil_wire::Role::Researcher(researcher.into())).unwrap();
    let expiry = std::time::SystemTime::now() - std::time::Duration::from_secs(crate::audit::DAY_S);
    profile.certificates = std::array::from_fn(|party| {
        keys.authority(party).certify_until(profile.role.clone(), profile.key.public(), expiry).unwrap()
    });
    profile
}

/// The votes that the three parties would give with their offers.
#[cfg(test)]
pub(crate) fn votes_for(
    keys: &trefoil_node::dev::DevNetwork,
    id: trefoil_records::RecordId,
) -> trefoil_records::SignedVotes {
    let vote = |party| {
        let Duty::Coordinator(own) = keys.coordinator(party, 0, "".as_ref()).unwrap().duty else {
            unreachable!()
        };
        trefoil_records::SignedVote::new(id, party, &own.signing_key)
    };
    trefoil_records::SignedVotes((0..trefoil_wire::PARTIES).map(vote).collect())
}
