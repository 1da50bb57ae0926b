//! Where a worker's memory comes from, and when it goes back to the system.
//!
//! Memory that is given back after one query must be faulted in and cleared for the next, which takes longer than
//! computing on it. So a worker keeps what it has freed, but only while it is within its allowance, and has work.

use std::ffi::c_long;
use std::time::{Duration, Instant};

use mimalloc::MiMalloc;
use mimalloc::sys::mi_option_purge_delay;
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
use trefoil_bits::Region;

/// The program's allocator.
pub static ALLOCATOR: Region<MiMalloc> = Region::new(MiMalloc);

/// Free memory is kept for so long after the last work.
const KEEP: Duration = Duration::from_secs(600);
/// Between two looks at the process's size, while it has work and while it has none.
const LOOK_EVERY: Duration = Duration::from_millis(10);
const IDLE_LOOK_EVERY: Duration = Duration::from_millis(250);
/// A worker that really uses more than its allowance must not fault all of it in again and again. So it rests, unless it
/// has grown beyond that by an eighth and so much.
const REST_AFTER_GIVING_BACK: Duration = Duration::from_secs(2);
const SPARE_MIB: u64 = 192;

/// Sets a region aside for planes, and starts a thread that gives free memory back whenever the process holds more
/// than `allowance_mib`. Where its size cannot be read, the allocator is left as it is.
pub fn keep_freed_within(allowance_mib: u64) -> std::io::Result<()> {
    let mut system = System::new();
    if resident_mib(&mut system).is_none() {
        return Ok(());
    }
    let allowance_mib = allowance_mib.min(system_mib(&mut system));
    let most_mib = allowance_mib + allowance_mib / 8 + SPARE_MIB;
    ALLOCATOR.reserve((most_mib << 20) as usize / 2 * 3)?;
    // mimalloc keeps its large areas for four times its delay.
    mimalloc::option_set(mi_option_purge_delay, KEEP.as_millis() as c_long / 4);
    let watch = move || {
        let [mut last_used, mut last_given_back] = [Instant::now(); 2];
        loop {
            if ALLOCATOR.was_used() {
                last_used = Instant::now();
            }
            let mib = resident_mib(&mut system).unwrap_or(0);
            let has_rested = last_given_back.elapsed() > REST_AFTER_GIVING_BACK;
            if mib > most_mib || has_rested {
                let kept_mib = if last_used.elapsed() > KEEP { 0 } else { allowance_mib };
                let mut fits = || resident_mib(&mut system).is_some_and(|mib| mib <= kept_mib);
                // Huge pages go first, since they are soonest had again.
                ALLOCATOR.give_back(&mut fits);
                mimalloc::collect(!fits());
                last_given_back = Instant::now();
            }
            let has_work = last_used.elapsed() < REST_AFTER_GIVING_BACK;
            std::thread::sleep(if has_work { LOOK_EVERY } else { IDLE_LOOK_EVERY });
        }
    };
    std::thread::Builder::new().name("memory".into()).spawn(|| trefoil_wire::vital::run(watch)).map(drop)
}

fn system_mib(system: &mut System) -> u64 {
    system.refresh_memory();
    system.total_memory() >> 20
}

fn resident_mib(system: &mut System) -> Option<u64> {
    let own = sysinfo::get_current_pid().ok()?;
    let memory_alone = ProcessRefreshKind::nothing().without_tasks().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[own]), false, memory_alone);
    Some(system.process(own)?.memory() >> 20)
}
