//! Which thread runs next, and what time it is.

use std::collections::BTreeMap;
use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::Ipv4Addr;
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::network::{Network, NetworkEvent};
use super::objects::{ObjectId, Objects};
use super::threads::Baton;

/// The time that passes whenever a thread is given the processor, so that even a busy loop lets timers fire.
const STEP: Duration = Duration::from_micros(2);
/// The first of January 2027.
const START_OF_TIME: Duration = Duration::from_secs(1_798_761_600);

pub type ProcessId = usize;
pub type ThreadId = usize;
/// When a timer fires, and how many were set before it.
type TimerKey = (Duration, u64);

/// Only the one thread that runs ever takes this lock, so taking it never waits.
static KERNEL: OnceLock<Mutex<Kernel>> = OnceLock::new();

pub fn kernel() -> MutexGuard<'static, Kernel> {
    KERNEL.get().and_then(|kernel| kernel.try_lock().ok()).expect("the kernel runs, and never calls itself")
}

/// What a thread can wait for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wait {
    /// At this address.
    Futex(usize),
    /// Any change in it.
    Object(ObjectId),
    End(ThreadId),
}

pub enum Timer {
    Timeout(ThreadId),
    /// A thread of a slow process gets its turn.
    Lagged(ThreadId),
    Network(NetworkEvent),
}

pub struct ProcessState {
    pub host: Ipv4Addr,
    pub output: Option<[File; 2]>,
    pub lag: Duration,
    /// It has ended, and can open no socket.
    pub is_disconnected: bool,
    /// While it is paused: the threads that could otherwise run.
    held: Option<Vec<ThreadId>>,
}

pub struct Thread {
    pub process: ProcessId,
    pub baton: &'static Baton,
    pub has_timed_out: bool,
    pub has_ended: bool,
    waits_for: Option<Wait>,
    timer: Option<TimerKey>,
}

/// All of the simulated system. It must use no hash table, since those ask for random numbers.
pub struct Kernel {
    pub now: Duration,
    /// The time of day at which `now` was zero.
    pub start_of_time: Duration,
    pub clock_errors_s: BTreeMap<Ipv4Addr, i64>,
    pub random: Xoshiro256PlusPlus,
    pub processes: Vec<ProcessState>,
    pub threads: Vec<Thread>,
    pub running: ThreadId,
    pub objects: Objects,
    pub network: Network,
    ready: Vec<ThreadId>,
    waiting: BTreeMap<Wait, Vec<ThreadId>>,
    timers: BTreeMap<TimerKey, Timer>,
    timers_set: u64,
    trace: DefaultHasher,
}

impl Kernel {
    /// Starts the system with one process, whose one thread is the caller.
    pub fn boot(seed: u64, baton: &'static Baton) {
        let mut kernel = Self {
            now: Duration::ZERO,
            start_of_time: START_OF_TIME,
            clock_errors_s: BTreeMap::new(),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            processes: Vec::new(),
            threads: Vec::new(),
            running: 0,
            objects: Objects::default(),
            network: Network::default(),
            ready: Vec::new(),
            waiting: BTreeMap::new(),
            timers: BTreeMap::new(),
            timers_set: 0,
            trace: DefaultHasher::new(),
        };
        let process = kernel.add_process(Ipv4Addr::LOCALHOST, None);
        kernel.add_thread(process, baton);
        kernel.choose_next();
        assert!(KERNEL.set(Mutex::new(kernel)).is_ok(), "a real process holds one simulation");
    }

    pub fn add_process(&mut self, host: Ipv4Addr, output: Option<[File; 2]>) -> ProcessId {
        self.processes.push(ProcessState {
            host,
            output,
            lag: Duration::ZERO,
            is_disconnected: false,
            held: None,
        });
        self.processes.len() - 1
    }

    pub fn add_thread(&mut self, process: ProcessId, baton: &'static Baton) -> ThreadId {
        let thread = self.threads.len();
        self.threads.push(Thread {
            process,
            baton,
            has_timed_out: false,
            has_ended: false,
            waits_for: None,
            timer: None,
        });
        self.make_ready(thread);
        thread
    }

    pub fn running_process(&self) -> ProcessId {
        self.threads[self.running].process
    }

    /// By the running thread's host.
    pub fn time_of_day(&self) -> Duration {
        let error_s = self.clock_errors_s.get(&self.processes[self.running_process()].host).unwrap_or(&0);
        let time = self.start_of_time + self.now;
        Duration::new(time.as_secs().saturating_add_signed(*error_s), time.subsec_nanos())
    }

    pub fn trace(&self) -> u64 {
        self.trace.finish()
    }

    pub fn set_paused(&mut self, process: ProcessId, is_paused: bool) {
        let held = &mut self.processes[process].held;
        if is_paused {
            let threads = &self.threads;
            held.get_or_insert_default()
                .extend(self.ready.extract_if(.., |id| threads[*id].process == process));
        } else {
            self.ready.extend(held.take().into_iter().flatten());
        }
    }

    pub fn set_timer(&mut self, at: Duration, timer: Timer) -> TimerKey {
        self.timers_set += 1;
        self.timers.insert((at, self.timers_set), timer);
        (at, self.timers_set)
    }

    /// Has the running thread wait for something, or until `deadline`.
    pub fn suspend(&mut self, wait: Option<Wait>, deadline: Option<Duration>) {
        let id = self.running;
        if let Some(wait) = wait {
            self.waiting.entry(wait).or_default().push(id);
        }
        let timer = deadline.map(|deadline| self.set_timer(deadline, Timer::Timeout(id)));
        let thread = &mut self.threads[id];
        (thread.waits_for, thread.timer, thread.has_timed_out) = (wait, timer, false);
    }

    /// Wakes at most `count` of the threads that wait for something, and says how many that were.
    pub fn wake(&mut self, wait: Wait, count: usize) -> usize {
        let first = |kernel: &Self| kernel.waiting.get(&wait).map(|threads| threads[0]);
        (0..count).map_while(|_| first(self).map(|thread| self.resume(thread))).count()
    }

    fn resume(&mut self, id: ThreadId) {
        let thread = &mut self.threads[id];
        if let Some(timer) = thread.timer.take() {
            self.timers.remove(&timer);
        }
        if let Some(wait) = thread.waits_for.take() {
            let others = self.waiting.get_mut(&wait).expect("this thread is there");
            others.retain(|&other| other != id);
            if others.is_empty() {
                self.waiting.remove(&wait);
            }
        }
        match self.processes[thread.process].lag {
            Duration::ZERO => self.make_ready(id),
            lag => {
                let at = self.now + lag.mul_f64(self.random.random());
                self.set_timer(at, Timer::Lagged(id));
            }
        }
    }

    pub fn make_ready(&mut self, id: ThreadId) {
        self.processes[self.threads[id].process].held.as_mut().unwrap_or(&mut self.ready).push(id);
    }

    /// Lets time pass until some thread can run, and draws one.
    pub fn choose_next(&mut self) -> &'static Baton {
        self.now += STEP;
        while self.ready.is_empty()
            || self.timers.first_key_value().is_some_and(|((at, _), _)| *at <= self.now)
        {
            let ((at, _), timer) = self.timers.pop_first().expect("every thread waits for ever");
            self.now = self.now.max(at);
            match timer {
                Timer::Timeout(thread) => {
                    self.threads[thread].has_timed_out = true;
                    self.resume(thread);
                }
                Timer::Lagged(thread) => self.make_ready(thread),
                Timer::Network(event) => self.on_network_event(event),
            }
        }
        self.running = self.ready.swap_remove(self.random.random_range(0..self.ready.len()));
        (self.now, self.running).hash(&mut self.trace);
        self.threads[self.running].baton
    }
}
