//! Background processes that outlive the command that started them.
//!
//! A process holds a lock on its pid file for as long as it lives, so neither a stale file nor a
//! reused pid can be mistaken for it.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};

/// With 1, a node leaves the session that started it. With 0, nodes are started in the caller's.
///
/// Linux shares busy processors among sessions first, as it does among services. Within one session, a worker's many
/// threads would leave a planner, a client or the user's editor a quarter of a core.
const OWN_SESSION: &str = "TREFOIL_OWN_SESSION";

/// Gives this node a session of its own, if [`Process::start`] has asked for that.
pub fn leave_session() {
    if std::env::var_os(OWN_SESSION).is_some_and(|value| value == "1") {
        // After a switch of releases it has one already.
        _ = rustix::process::setsid();
    }
}

/// The files that track one process.
#[derive(Clone, Debug)]
pub struct Process {
    pub pid_file: PathBuf,
    pub log_file: PathBuf,
}

impl Process {
    /// Its pid, if it is running or paused.
    pub fn pid(&self) -> io::Result<Option<u32>> {
        let file = match File::open(&self.pid_file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        match file.try_lock_shared() {
            Ok(()) => Ok(None),
            Err(TryLockError::WouldBlock) => Ok(io::read_to_string(file)?.trim().parse().ok()),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    /// Runs `command` in the background unless the process is there already, and says which it was.
    pub fn start(&self, mut command: Command) -> io::Result<bool> {
        for file in [&self.pid_file, &self.log_file] {
            file.parent().map(fs::create_dir_all).transpose()?;
        }
        let mut lock =
            OpenOptions::new().create(true).truncate(false).write(true).read(true).open(&self.pid_file)?;
        match lock.try_lock() {
            Ok(()) => lock.set_len(0)?,
            Err(TryLockError::WouldBlock) => return Ok(false),
            Err(TryLockError::Error(error)) => return Err(error),
        }
        let log = OpenOptions::new().create(true).append(true).open(&self.log_file)?;
        // A session or a group of its own keeps Ctrl-C from it.
        let is_node = command.get_args().next().is_some_and(|verb| verb == "node");
        if is_node && std::env::var_os(OWN_SESSION).is_none_or(|value| value == "1") {
            command.env(OWN_SESSION, "1");
        } else {
            command.process_group(0);
        }
        // The child inherits the lock as its standard input.
        let mut child = command.stdin(lock.try_clone()?).stdout(log.try_clone()?).stderr(log).spawn()?;
        writeln!(lock, "{}", child.id())?;
        std::thread::spawn(move || child.wait());
        Ok(true)
    }

    /// Sends `signal`, and says whether the process was there.
    pub fn signal(&self, signal: Signal) -> io::Result<bool> {
        let pid = self.pid()?.and_then(|pid| Pid::from_raw(pid.try_into().ok()?));
        Ok(pid.is_some_and(|pid| self.send(pid, signal).is_ok()))
    }

    /// The process may have ended since its number was read, or another may hold the lock for a moment. So the signal
    /// goes through a handle, which stays with one process, and only if that has the pid file as its input.
    #[cfg(target_os = "linux")]
    fn send(&self, pid: Pid, signal: Signal) -> io::Result<()> {
        use std::os::unix::fs::MetadataExt;

        use rustix::io::Errno;
        use rustix::process::{PidfdFlags, pidfd_open, pidfd_send_signal};
        let handle = match pidfd_open(pid, PidfdFlags::empty()) {
            Err(Errno::NOSYS | Errno::PERM) => return Ok(kill_process(pid, signal)?),
            handle => handle?,
        };
        let own = fs::metadata(&self.pid_file)?;
        match fs::metadata(format!("/proc/{}/fd/0", pid.as_raw_nonzero())) {
            Ok(input) if (input.dev(), input.ino()) == (own.dev(), own.ino()) => {
                Ok(pidfd_send_signal(handle, signal)?)
            }
            Ok(_) => Err(io::ErrorKind::NotFound.into()),
            // It is ending and has closed its files, or it cannot be looked into.
            Err(_) => Ok(pidfd_send_signal(handle, signal)?),
        }
    }

    #[cfg(not(target_os = "linux"))]
    fn send(&self, pid: Pid, signal: Signal) -> io::Result<()> {
        Ok(kill_process(pid, signal)?)
    }

    /// The last lines that it wrote.
    pub fn last_words(&self) -> String {
        let log = fs::read_to_string(&self.log_file).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(5)..].join("\n")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_is_started_once_and_known_to_be_gone() {
        let folder = tempfile::tempdir().unwrap();
        let process =
            Process { pid_file: folder.path().join("run/pid"), log_file: folder.path().join("log") };
        let sleep = || {
            let mut command = Command::new("sleep");
            command.arg("600");
            command
        };
        assert_eq!(process.pid().unwrap(), None);
        assert!(process.start(sleep()).unwrap());
        assert!(!process.start(sleep()).unwrap());
        assert!(process.signal(Signal::KILL).unwrap());
        while process.pid().unwrap().is_some() {
            std::thread::yield_now();
        }
        assert!(!process.signal(Signal::KILL).unwrap());
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_process_that_has_taken_the_number_gets_no_signal() {
        use std::os::unix::process::ExitStatusExt;
        let folder = tempfile::tempdir().unwrap();
        let process = Process { pid_file: folder.path().join("pid"), log_file: folder.path().join("log") };
        let mut other = Command::new("sleep").arg("600").stdin(std::process::Stdio::null()).spawn().unwrap();
        let mut lock = File::create(&process.pid_file).unwrap();
        lock.lock().and_then(|()| writeln!(lock, "{}", other.id())).unwrap();
        process.signal(Signal::KILL).unwrap();
        kill_process(Pid::from_child(&other), Signal::TERM).unwrap();
        assert_eq!(other.wait().unwrap().signal(), Some(Signal::TERM.as_raw()));
    }
}
