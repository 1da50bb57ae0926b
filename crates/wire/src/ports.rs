//! Ports for local networks, which stay theirs while their nodes are down.
//!
//! A port looks free until its node starts, whenever that is down, and all the time at a standby. No socket can hold it
//! then, since a stopped network has no process. So each port is reserved by a symbolic link to its *owner*: a path that
//! exists for as long as the port is needed. All of a user's processes share one folder of these links.

use std::fs::{self, File};
use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use crate::random_bytes;

/// Below the ports that the system hands out, so that no outgoing connection takes one.
const PORTS: Range<u16> = 10_000..32_000;

/// The owner of ports that are needed until this process ends.
pub fn this_process() -> PathBuf {
    format!("/proc/{}", std::process::id()).into()
}

/// A loopback port that nobody else is given for as long as `owner` exists. That path must be absolute.
pub fn reserve(owner: &Path) -> io::Result<u16> {
    let name = format!("trefoil-ports-{}", rustix::process::geteuid().as_raw());
    // The environment's temporary folder comes second, since it differs between processes that share the ports.
    reserve_among(PORTS, &Path::new("/tmp").join(&name), owner)
        .or_else(|_| reserve_among(PORTS, &std::env::temp_dir().join(&name), owner))
        .map_err(|error| {
            io::Error::new(error.kind(), format!("cannot reserve a port in the temporary folder: {error}"))
        })
}

fn reserve_among(ports: Range<u16>, links: &Path, owner: &Path) -> io::Result<u16> {
    fs::create_dir_all(links)?;
    let turn = File::open(links)?;
    turn.lock()?;
    let link = |port: u16| links.join(port.to_string());
    let is_free =
        |&port: &u16| !link(port).exists() && TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    // A random start, so that a late client of one network seldom meets the next network at its port.
    let start = ports.start + u16::from_le_bytes(random_bytes()) % (ports.end - ports.start);
    let port = (start..ports.end).chain(ports.start..start).find(is_free).ok_or(io::ErrorKind::AddrInUse)?;
    if link(port).is_symlink() {
        fs::remove_file(link(port))?;
    }
    symlink(owner, link(port)).map(|()| port)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_is_given_out_again_only_once_its_owner_has_gone_and_nobody_listens() {
        let port = reserve(&this_process()).unwrap();
        let [links, first, second] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let reserve = |owner: &Path| reserve_among(port..port + 1, links.path(), owner).ok();
        assert_eq!((reserve(first.path()), reserve(second.path())), (Some(port), None));
        let node = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).unwrap();
        drop(first);
        assert_eq!(reserve(second.path()), None);
        drop(node);
        assert_eq!((reserve(second.path()), reserve(&this_process())), (Some(port), None));
    }
}
