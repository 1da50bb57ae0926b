//! File descriptors, for sockets and for what an event loop needs: `epoll` and `eventfd`.

use std::collections::BTreeMap;
use std::ffi::c_int;

use super::kernel::{Kernel, ProcessId, Wait};
use super::network::Socket;

/// Descriptors below this one are real, and name files.
pub const FIRST_DESCRIPTOR: c_int = 1 << 24;

/// The descriptor by which an object was first known. None is used twice.
pub type ObjectId = c_int;
/// A value of `errno`.
pub type Errno = c_int;

pub enum Kind {
    Socket(Box<Socket>),
    /// With the token of each object that has changed since it was last asked. It is always edge-triggered.
    Poller(BTreeMap<ObjectId, u64>),
    /// An `eventfd` that is only written, to wake a poller.
    Waker,
}

pub struct Object {
    pub kind: Kind,
    process: ProcessId,
    descriptors: usize,
    /// The pollers that watch it, with their tokens.
    watchers: Vec<(ObjectId, u64)>,
}

#[derive(Default)]
pub struct Objects {
    pub by_id: BTreeMap<ObjectId, Object>,
    duplicates: BTreeMap<c_int, ObjectId>,
    opened: c_int,
}

impl Objects {
    fn next_descriptor(&mut self) -> c_int {
        self.opened += 1;
        FIRST_DESCRIPTOR + self.opened
    }

    pub fn id(&self, descriptor: c_int) -> ObjectId {
        self.duplicates.get(&descriptor).copied().unwrap_or(descriptor)
    }

    pub fn duplicate(&mut self, descriptor: c_int) -> Result<c_int, Errno> {
        let (id, duplicate) = (self.id(descriptor), self.next_descriptor());
        self.by_id.get_mut(&id).ok_or(libc::EBADF)?.descriptors += 1;
        self.duplicates.insert(duplicate, id);
        Ok(duplicate)
    }

    pub fn socket(&mut self, id: ObjectId) -> Result<&mut Socket, Errno> {
        match self.by_id.get_mut(&id) {
            Some(Object { kind: Kind::Socket(socket), .. }) => Ok(socket),
            _ => Err(libc::EBADF),
        }
    }

    pub fn owner(&self, id: ObjectId) -> ProcessId {
        self.by_id[&id].process
    }

    /// As `epoll` would report it.
    pub fn readiness(&self, id: ObjectId) -> c_int {
        match self.by_id.get(&id).map(|object| &object.kind) {
            Some(Kind::Socket(socket)) => socket.readiness(),
            Some(Kind::Waker) => libc::EPOLLIN,
            Some(Kind::Poller(_)) | None => 0,
        }
    }

    /// Takes at most `count` of a poller's events: what is ready, and its token.
    pub fn take_events(&mut self, poller: ObjectId, count: usize) -> Vec<(c_int, u64)> {
        let Some(Object { kind: Kind::Poller(changed), .. }) = self.by_id.get_mut(&poller) else {
            return Vec::new();
        };
        let changed: Vec<_> = std::iter::from_fn(|| changed.pop_first()).take(count).collect();
        changed
            .into_iter()
            .map(|(id, token)| (self.readiness(id), token))
            .filter(|(ready, _)| *ready != 0)
            .collect()
    }

    pub fn unwatch(&mut self, poller: ObjectId, id: ObjectId) {
        if let Some(object) = self.by_id.get_mut(&id) {
            object.watchers.retain(|(watcher, _)| *watcher != poller);
        }
        if let Some(Object { kind: Kind::Poller(changed), .. }) = self.by_id.get_mut(&poller) {
            changed.remove(&id);
        }
    }
}

impl Kernel {
    pub fn open(&mut self, process: ProcessId, kind: Kind) -> ObjectId {
        let id = self.objects.next_descriptor();
        self.objects.by_id.insert(id, Object { kind, process, descriptors: 1, watchers: Vec::new() });
        id
    }

    pub fn close(&mut self, descriptor: c_int) {
        let id = self.objects.duplicates.remove(&descriptor).unwrap_or(descriptor);
        let Some(object) = self.objects.by_id.get_mut(&id) else { return };
        object.descriptors -= 1;
        if object.descriptors == 0 {
            self.hang_up(id);
            self.objects.by_id.remove(&id);
        }
    }

    /// Does to a process's sockets and files what its end does.
    pub fn disconnect(&mut self, process: ProcessId) {
        (self.processes[process].is_disconnected, self.processes[process].lag) = (true, Default::default());
        let owned = self.objects.by_id.iter().filter(|(_, object)| object.process == process);
        for id in owned.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.hang_up(id);
        }
        self.processes[process].output = None;
        super::file_locks::free_all_of(process);
    }

    pub fn watch(&mut self, poller: ObjectId, id: ObjectId, token: u64) {
        self.objects.unwatch(poller, id);
        if let Some(object) = self.objects.by_id.get_mut(&id) {
            object.watchers.push((poller, token));
            if matches!(object.kind, Kind::Socket(_)) {
                self.notify(id);
            }
        }
    }

    /// Tells all who wait for an object, or watch it, that it has changed.
    pub fn notify(&mut self, id: ObjectId) {
        self.wake(Wait::Object(id), usize::MAX);
        for (poller, token) in
            self.objects.by_id.get(&id).map(|object| object.watchers.clone()).unwrap_or_default()
        {
            if let Some(Object { kind: Kind::Poller(changed), .. }) = self.objects.by_id.get_mut(&poller) {
                changed.insert(id, token);
                self.wake(Wait::Object(poller), usize::MAX);
            }
        }
    }
}
