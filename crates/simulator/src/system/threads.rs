//! Real threads, of which one runs at a time.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ptr::{null, null_mut};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use super::kernel::{Kernel, ProcessId, ThreadId, Wait, kernel};
use super::libc::real;

pub type Start = extern "C" fn(*mut c_void) -> *mut c_void;

thread_local! {
    static IS_SIMULATED: Cell<bool> = const { Cell::new(false) };
    /// The process of the next thread that this one starts, if not its own.
    static NEXT_PROCESS: Cell<Option<ProcessId>> = const { Cell::new(None) };
}

/// The real thread that has just ended. The next waits until it has gone, so that even `malloc` sees one at a time.
static LEAVING: AtomicU64 = AtomicU64::new(0);
/// Its destructor is the last of a thread's that can reach the kernel.
static END_KEY: OnceLock<libc::pthread_key_t> = OnceLock::new();

/// A thread's permission to run.
#[derive(Default)]
pub struct Baton(AtomicU32);

impl Baton {
    fn give(&self) {
        self.0.store(1, Release);
        self.futex(libc::FUTEX_WAKE, 1);
    }

    fn take(&self) {
        while self.0.swap(0, Acquire) == 0 {
            self.futex(libc::FUTEX_WAIT, 0);
        }
        if let thread @ 1.. = LEAVING.swap(0, Relaxed) {
            // SAFETY: no real thread is detached, and only its successor joins one.
            unsafe { real::pthread_join(thread, null_mut()) };
        }
    }

    fn futex(&self, operation: c_int, value: usize) {
        let operation = (operation | libc::FUTEX_PRIVATE_FLAG) as usize;
        // SAFETY: the word is never freed, and no other pointer is passed.
        unsafe { real::syscall(libc::SYS_futex, self.0.as_ptr() as usize, operation, value, 0, 0, 0) };
    }
}

pub fn is_simulated() -> bool {
    IS_SIMULATED.get()
}

/// Has the programs that this one starts laid out at fixed addresses, since some hash tables are seeded by those.
pub fn keep_addresses_fixed() {
    // SAFETY: it takes no pointer.
    unsafe { libc::personality(libc::ADDR_NO_RANDOMIZE as _) };
}

/// Keeps the calling thread, and the programs that it starts, to the processor at this `place` among those that it has.
pub fn keep_to_processor(place: usize) {
    // SAFETY: the pointers are to a local of the right type.
    unsafe {
        let mut processors = std::mem::zeroed();
        assert_eq!(libc::sched_getaffinity(0, size_of_val(&processors), &mut processors), 0);
        let allowed = (0..libc::CPU_SETSIZE as usize).filter(|&number| libc::CPU_ISSET(number, &processors));
        pin(allowed.cycle().nth(place).expect("it runs somewhere"));
    }
}

fn pin(processor: usize) {
    // SAFETY: the pointers are to a local of the right type.
    unsafe {
        let mut processors = std::mem::zeroed();
        libc::CPU_SET(processor, &mut processors);
        assert_eq!(libc::sched_setaffinity(0, size_of_val(&processors), &processors), 0);
    }
}

/// Makes the calling thread, which must be the only one, the first of a simulation.
pub fn enter(seed: u64) {
    // SAFETY: the pointers are to locals of the right types.
    let key = unsafe {
        // On one processor a change of thread is quickest, and the program finds the same machine everywhere.
        pin(libc::sched_getcpu() as usize);
        // A thread that is woken should not interrupt the one that is about to sleep.
        libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed());
        let mut key = 0;
        assert_eq!(libc::pthread_key_create(&mut key, Some(end)), 0);
        key
    };
    END_KEY.get_or_init(|| key);
    Kernel::boot(seed, Box::leak(Box::default()));
    IS_SIMULATED.set(true);
}

/// Ends the real process. Its other threads all wait for their batons, so no destructor may wait for them.
pub fn exit(code: c_int) -> ! {
    // SAFETY: it takes no pointer.
    unsafe { libc::_exit(code) }
}

pub fn spawn_in(process: ProcessId, main: impl FnOnce() + Send + 'static) {
    NEXT_PROCESS.set(Some(process));
    std::thread::Builder::new().stack_size(8 << 20).spawn(main).expect("there is room for a thread");
}

/// Waits for something, or until `deadline`. Returns whether the deadline came first.
pub fn block(wait: Option<Wait>, deadline: Option<Duration>) -> bool {
    switch(|kernel| kernel.suspend(wait, deadline));
    let kernel = kernel();
    kernel.threads[kernel.running].has_timed_out
}

pub fn yield_now() {
    switch(|kernel| kernel.make_ready(kernel.running));
}

fn switch(step_aside: impl FnOnce(&mut Kernel)) {
    let mut kernel = kernel();
    step_aside(&mut kernel);
    let (own, next) = (kernel.threads[kernel.running].baton, kernel.choose_next());
    drop(kernel);
    if !std::ptr::eq(own, next) {
        next.give();
        own.take();
    }
}

struct Launch {
    baton: Baton,
    start: Start,
    argument: *mut c_void,
}

/// Starts a thread, which waits for its first turn.
///
/// # Safety
/// As for `pthread_create`.
pub unsafe fn create(
    attributes: *const libc::pthread_attr_t,
    start: Start,
    argument: *mut c_void,
) -> ThreadId {
    let launch: &'static Launch = Box::leak(Box::new(Launch { baton: Baton::default(), start, argument }));
    // SAFETY: `begin` takes a `Launch`, which is never freed.
    let failure =
        unsafe { real::pthread_create(&mut 0, attributes, begin, &raw const *launch as *mut c_void) };
    assert_eq!(failure, 0, "there is no room for another thread");
    let mut kernel = kernel();
    let process = NEXT_PROCESS.take().unwrap_or(kernel.running_process());
    kernel.add_thread(process, &launch.baton)
}

pub fn join(thread: ThreadId) {
    while !kernel().threads[thread].has_ended {
        block(Some(Wait::End(thread)), None);
    }
}

extern "C" fn begin(launch: *mut c_void) -> *mut c_void {
    // SAFETY: `create` passed it.
    let Launch { baton, start, argument } = unsafe { &*launch.cast::<Launch>() };
    baton.take();
    IS_SIMULATED.set(true);
    // SAFETY: the value is never read. It only must not be null, or the destructor would not run.
    unsafe {
        libc::pthread_setspecific(
            *END_KEY.get().expect("it is made first"),
            null::<c_void>().wrapping_byte_add(1),
        )
    };
    start(*argument)
}

extern "C" fn end(_: *mut c_void) {
    IS_SIMULATED.set(false);
    // SAFETY: it takes no pointer.
    LEAVING.store(unsafe { libc::pthread_self() }, Relaxed);
    let mut kernel = kernel();
    let own = kernel.running;
    kernel.threads[own].has_ended = true;
    kernel.wake(Wait::End(own), usize::MAX);
    let next = kernel.choose_next();
    drop(kernel);
    next.give();
}

/// Writes to the real standard output, whichever simulated process calls.
pub fn write_report(text: &str) {
    // SAFETY: the pointer and the length are those of a string.
    unsafe { real::write(1, text.as_ptr(), text.len()) };
}

/// What the real process has used so far. It differs between runs, so nothing simulated may depend on it.
pub fn processor_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a local of the right type.
    unsafe { real::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
