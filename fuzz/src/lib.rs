//! libFuzzer's own limit on one allocation needs a sanitizer, which stable Rust lacks. This takes its place.

use std::alloc::{GlobalAlloc, Layout, System};

/// The system's allocator, which fails, and so ends the run, when it is asked for more than `MIB` at once.
pub struct AtMostMib<const MIB: usize>;

// SAFETY: every call goes to `System` unchanged, or is refused with a null pointer.
unsafe impl<const MIB: usize> GlobalAlloc for AtMostMib<MIB> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() > MIB << 20 { std::ptr::null_mut() } else { unsafe { System.alloc(layout) } }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}
