//! Every control message, its frame, and what the scheduler and a coordinator then do with it.
#![no_main]

use std::sync::LazyLock;

use trefoil_store::Scratch;

static SCRATCH: LazyLock<Scratch> = LazyLock::new(|| Scratch::open("scratch").expect("a folder can be made"));

#[global_allocator]
static ALLOCATOR: trefoil_fuzz::AtMostMib<64> = trefoil_fuzz::AtMostMib;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| match bytes.split_first() {
    Some((255, certificate)) => trefoil_wire::fuzzing::certificate(certificate),
    _ => trefoil_coordinator::fuzzing::message(bytes, &SCRATCH),
});
