//! A peer's gate traffic, from the fuzzer.

use std::time::{Duration, Instant};

use super::inbox::{Inboxes, Message};
use super::{Address, Greeting, Header, LANES};

/// Sorts a connection's bytes into the inbox of the attempt whose tag is zero, and reads what can be read.
pub fn gate_frames(mut bytes: &[u8]) {
    _ = postcard::from_bytes::<Greeting>(bytes);
    let (inboxes, worker) = (Inboxes::default(), Address { run: 0, socket: ([127, 0, 0, 1], 1).into() });
    let mut inbox = None;
    while let Some((header, rest)) = bytes.split_first_chunk() {
        let Ok(header) = Header::parse(*header) else { return };
        let Some((body, rest)) = rest.split_at_checked(header.len as usize) else { return };
        bytes = rest;
        // Some messages come before the attempt has begun.
        if header.number % 2 == 1 {
            inbox.get_or_insert_with(|| inboxes.open([0; 16], [worker; 3], 1000));
        }
        inboxes.deliver(1, Message { header, due: Instant::now(), bytes: body.to_vec().into() });
        for (inbox, lane) in inbox.iter().flat_map(|inbox| (0..LANES as u8).map(move |lane| (inbox, lane))) {
            _ = inbox.take(1, lane, Duration::ZERO);
        }
    }
}
