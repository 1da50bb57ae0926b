//! Where messages wait for their attempt's thread.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex, MutexGuard};

use super::{Address, Header, LANES, Mark, Tag};
use crate::{PARTIES, Party, WireError};

/// A peer may start an attempt before we hear of it, but sends no more than a greeting until we answer.
const EARLY_MESSAGE_BYTES: usize = 1024;
/// How many such messages are kept from each party. The oldest give way.
const EARLY_MESSAGES: usize = 8192;
/// What a waiting message costs beside its bytes.
const MESSAGE_OVERHEAD_BYTES: usize = 64;

pub(super) struct Message {
    pub header: Header,
    /// When it may be handed over.
    pub due: Instant,
    pub bytes: Bytes,
}

/// All of a worker's inboxes.
#[derive(Default)]
pub(super) struct Inboxes(Mutex<Directory>);

#[derive(Default)]
struct Directory {
    open: HashMap<Tag, Arc<Inbox>>,
    early: [VecDeque<Message>; PARTIES],
}

impl Inboxes {
    pub fn open(&self, tag: Tag, workers: [Address; PARTIES], ahead_bytes: usize) -> Arc<Inbox> {
        let inbox = Arc::new(Inbox {
            workers,
            ahead_bytes,
            closed: false.into(),
            marks: Default::default(),
            lanes: Default::default(),
        });
        let mut directory = self.0.lock();
        for (party, early) in directory.early.iter_mut().enumerate() {
            // Messages that are still wanted are the newest; older ones are for attempts that have ended.
            for index in (0..early.len()).rev() {
                if early[index].header.tag == tag {
                    inbox.put(party, early.remove(index).expect("the index is in range"));
                }
            }
            while early.pop_front_if(|message| message.due.elapsed() > Duration::from_secs(30)).is_some() {}
        }
        if let Some(replaced) = directory.open.insert(tag, inbox.clone()) {
            replaced.close();
        }
        inbox
    }

    pub fn remove(&self, tag: &Tag, inbox: &Arc<Inbox>) {
        let open = &mut self.0.lock().open;
        if open.get(tag).is_some_and(|current| Arc::ptr_eq(current, inbox)) {
            open.remove(tag);
        }
    }

    pub fn deliver(&self, from: Party, message: Message) {
        let mut directory = self.0.lock();
        if let Some(inbox) = directory.open.get(&message.header.tag).cloned() {
            drop(directory);
            inbox.put(from, message);
        } else if message.bytes.len() <= EARLY_MESSAGE_BYTES {
            let early = &mut directory.early[from];
            if early.len() == EARLY_MESSAGES {
                early.pop_front();
            }
            early.push_back(message);
        }
    }

    /// A connection from `worker` has ended, and any line to it may have lost a message.
    pub fn lost(&self, party: Party, worker: Address) {
        self.0
            .lock()
            .open
            .values()
            .filter(|inbox| inbox.workers[party] == worker)
            .for_each(|inbox| inbox.close());
    }
}

/// One attempt's messages.
pub(super) struct Inbox {
    workers: [Address; PARTIES],
    ahead_bytes: usize,
    closed: AtomicBool,
    /// Of the first message taken from each party. The protocol's handshake shows that its line is a live one.
    marks: [OnceLock<Mark>; PARTIES],
    lanes: [[(Mutex<Lane>, Condvar); LANES]; PARTIES],
}

#[derive(Default)]
struct Lane {
    next: u32,
    /// The number of the message whose arrival wakes the attempt.
    wanted: u32,
    waiting: BTreeMap<u32, Message>,
    waiting_bytes: usize,
}

impl Inbox {
    fn put(&self, from: Party, message: Message) {
        let (lane, changed) = &self.lanes[from][usize::from(message.header.lane)];
        let mut lane = lane.lock();
        let number = message.header.number;
        lane.waiting_bytes += message.bytes.len() + MESSAGE_OVERHEAD_BYTES;
        if lane.waiting_bytes > self.ahead_bytes || number < lane.next || lane.waiting.contains_key(&number) {
            drop(lane);
            return self.close();
        }
        lane.waiting.insert(number, message);
        if number == lane.wanted {
            drop(lane);
            changed.notify_all();
        }
    }

    pub fn take(&self, from: Party, lane: u8, timeout: Duration) -> Result<Bytes, WireError> {
        let mut lane = self.locked_with(from, lane, 1, timeout)?;
        let next = lane.next;
        let Message { header, bytes, .. } = lane.waiting.remove(&next).expect("it was just seen");
        if *self.marks[from].get_or_init(|| header.mark) != header.mark {
            drop(lane);
            self.close();
            return Err(WireError::Closed);
        }
        lane.next += 1;
        lane.waiting_bytes -= bytes.len() + MESSAGE_OVERHEAD_BYTES;
        Ok(bytes)
    }

    pub fn has_next(&self, from: Party, lane: u8) -> bool {
        let lane = self.lanes[from][usize::from(lane)].0.lock();
        lane.waiting.get(&lane.next).is_some_and(|message| message.due <= Instant::now())
    }

    pub fn wait(&self, from: Party, lane: u8, messages: u32, timeout: Duration) {
        _ = self.locked_with(from, lane, messages, timeout);
    }

    /// The lane, once the last of the next so many messages is due.
    fn locked_with(
        &self,
        from: Party,
        lane: u8,
        messages: u32,
        timeout: Duration,
    ) -> Result<MutexGuard<'_, Lane>, WireError> {
        let deadline = Instant::now() + timeout;
        let (lane, changed) = &self.lanes[from][usize::from(lane)];
        let mut lane = lane.lock();
        lane.wanted = lane.next + messages - 1;
        while !self.is_closed() {
            let now = Instant::now();
            match lane.waiting.get(&lane.wanted).map(|message| message.due) {
                Some(due) if due <= now => return Ok(lane),
                None if deadline <= now => return Err(WireError::Timeout),
                due => changed.wait_until(&mut lane, due.unwrap_or(deadline)),
            };
        }
        Err(WireError::Closed)
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Ordering::SeqCst)
    }

    pub fn close(&self) {
        self.closed.store(true, Ordering::SeqCst);
        for (lane, changed) in self.lanes.iter().flatten() {
            // With the lock taken, no thread is between looking at the flag and waiting.
            drop(lane.lock());
            changed.notify_all();
        }
    }
}
