//! A coordinator that is paused inside a write keeps SQLite's lock, and would keep its standby out.
//!
//! Once it has been replaced it can only exit, so it is ended at once. That takes Linux 5.1, its `/proc`, and the same
//! account and process namespace.

use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Ends the processes of this very program that are stopped, and hold a write lock on `file`.
pub(super) fn end_holders_of(file: &Path) {
    end_holders_in(Path::new("/proc"), file)
}

fn end_holders_in(processes: &Path, file: &Path) {
    // The file is not opened: closing it again would release this process's own locks.
    let Ok(file) = fs::metadata(file) else { return };
    let writers = || {
        let locks = fs::read_to_string(processes.join("locks")).unwrap_or_default();
        Vec::from_iter(locks.lines().filter_map(|line| writer_in(line, file.ino())))
    };
    for pid in writers() {
        // A number can pass to another process, and may be another namespace's. An open folder stays with one process,
        // so all is checked again, and the signal sent, through that.
        let Ok(handle) = fs::File::open(processes.join(pid.to_string())) else { continue };
        let process = Path::new("/proc/self/fd").join(handle.as_raw_fd().to_string());
        if writers().contains(&pid)
            && is_this_program(&process)
            && has_open(&process, &file)
            && is_stopped(&process)
        {
            #[cfg(target_os = "linux")]
            let ended = rustix::process::pidfd_send_signal(&handle, rustix::process::Signal::KILL);
            #[cfg(not(target_os = "linux"))]
            let ended = "only on Linux";
            tracing::warn!(
                pid,
                ?ended,
                "ending a coordinator that is paused while it holds the catalog's lock"
            );
        }
    }
}

/// A line reads `1: POSIX ADVISORY WRITE pid major:minor:inode start end`.
fn writer_in(line: &str, inode: u64) -> Option<i32> {
    match line.split_whitespace().collect::<Vec<_>>()[..] {
        [_, "POSIX", _, "WRITE", pid, place, ..] if place.ends_with(&format!(":{inode}")) => pid.parse().ok(),
        _ => None,
    }
}

fn is_stopped(process: &Path) -> bool {
    fs::read_to_string(process.join("status")).is_ok_and(|status| status.contains("State:\tT"))
}

fn is_this_program(process: &Path) -> bool {
    fs::read(process.join("comm")).is_ok_and(|name| fs::read("/proc/self/comm").is_ok_and(|own| own == name))
}

/// Some file systems show another device in `/proc/locks` than to `stat`, so the inode there proves nothing alone.
fn has_open(process: &Path, file: &fs::Metadata) -> bool {
    let open = fs::read_dir(process.join("fd")).into_iter().flatten().flatten();
    open.filter_map(|it| fs::metadata(it.path()).ok())
        .any(|it| (it.dev(), it.ino()) == (file.dev(), file.ino()))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_number_that_means_another_process_here_ends_nobody() {
        let mut bystander = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        // What the `/proc` of another namespace shows, where a paused coordinator has the bystander's number.
        let (processes, file) = (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
        let (pid, inode) = (bystander.id(), file.as_file().metadata().unwrap().ino());
        let process = processes.path().join(pid.to_string());
        fs::write(
            processes.path().join("locks"),
            format!("1: POSIX ADVISORY WRITE {pid} 8:1:{inode} 120 120"),
        )
        .unwrap();
        fs::create_dir_all(process.join("fd")).unwrap();
        fs::write(process.join("status"), "State:\tT (stopped)").unwrap();
        fs::write(process.join("comm"), fs::read("/proc/self/comm").unwrap()).unwrap();
        std::os::unix::fs::symlink(file.path(), process.join("fd/3")).unwrap();

        end_holders_in(processes.path(), file.path());
        assert!(bystander.wait().unwrap().success());
    }

    /// The lock is made up, and the processes are real.
    #[test]
    fn only_this_program_is_ended_and_only_if_it_is_stopped_and_has_the_file_open_and_locked() {
        use std::os::unix::process::ExitStatusExt;

        let folder = tempfile::tempdir().unwrap();
        let (file, other_file) = (folder.path().join("file"), folder.path().join("other"));
        // A process has the name of the link that it was started by.
        let namesake = folder.path().join(fs::read_to_string("/proc/self/comm").unwrap().trim_end());
        std::os::unix::fs::symlink("/bin/bash", &namesake).unwrap();
        let signal = |name: &str, pid| {
            Command::new("bash").args(["-c", &format!("kill -{name} {pid}")]).status().unwrap()
        };
        for (program, open, stops, keeps_lock, is_ended) in [
            (&*namesake, &file, true, true, true),
            (Path::new("/bin/bash"), &file, true, true, false),
            (&namesake, &other_file, true, true, false),
            (&namesake, &file, false, true, false),
            (&namesake, &file, true, false, false),
        ] {
            let mut command = Command::new(program);
            command.args(["-c", "read; true"]).stdin(Stdio::piped()).stdout(fs::File::create(open).unwrap());
            let mut child = command.spawn().unwrap();
            let (pid, inode) = (child.id(), file.metadata().unwrap().ino());
            let process = Path::new("/proc").join(pid.to_string());
            while is_this_program(&process) != (program == namesake) || stops && !is_stopped(&process) {
                assert!(!stops || signal("STOP", pid).success());
            }
            std::os::unix::fs::symlink(&process, folder.path().join(pid.to_string())).unwrap();
            // The first look at the locks reads a pipe, and does not end until a file has taken its place.
            let (locks, line) =
                (folder.path().join("locks"), format!("1: POSIX ADVISORY WRITE {pid} 8:1:{inode} 120 120"));
            assert!(Command::new("mkfifo").arg(&locks).status().unwrap().success());
            std::thread::scope(|scope| {
                scope.spawn(|| end_holders_in(folder.path(), &file));
                let mut pipe = fs::File::options().write(true).open(&locks).unwrap();
                std::io::Write::write_all(&mut pipe, line.as_bytes()).unwrap();
                fs::remove_file(&locks).unwrap();
                fs::write(&locks, if keeps_lock { &line } else { "" }).unwrap();
            });
            fs::remove_file(locks).unwrap();
            signal("CONT", pid);
            let signal = child.wait().unwrap().signal();
            assert_eq!(signal.is_some(), is_ended, "{program:?}, {open:?}, {stops}, {keeps_lock}");
        }
    }
}
