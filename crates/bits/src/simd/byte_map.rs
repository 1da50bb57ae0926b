//! A linear map from bytes to 64-bit words, in the form that each instruction set wants.

use std::array::from_fn;

/// The map that sends a byte to the XOR of `images[j]` over its set bits `j`.
#[derive(Clone)]
#[repr(C, align(64))]
#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
pub(crate) struct ByteMap {
    /// For each byte of the result, its 8x8 bit matrix as GFNI takes it.
    pub matrices: [u64; 8],
    /// For each byte of the result, its value for every low nibble and every high nibble.
    pub nibbles: [[[u8; 16]; 2]; 8],
    pub images: [u64; 8],
}

impl ByteMap {
    pub fn new(images: [u64; 8]) -> ByteMap {
        let [low, high] = [0, 4].map(|first| {
            let mut sums = [0u64; 16];
            for nibble in 1..16usize {
                sums[nibble] = sums[nibble & (nibble - 1)] ^ images[first + nibble.trailing_zeros() as usize];
            }
            sums
        });
        let byte_of = |byte: usize| move |word: u64| word.to_le_bytes()[byte];
        ByteMap {
            matrices: from_fn(|byte| transpose(u64::from_le_bytes(images.map(byte_of(byte)))).swap_bytes()),
            nibbles: from_fn(|byte| [low.map(byte_of(byte)), high.map(byte_of(byte))]),
            images,
        }
    }
}

/// Transposes an 8x8 bit matrix whose rows are bytes.
fn transpose(mut matrix: u64) -> u64 {
    for (shift, mask) in [(7, 0x00AA_00AA_00AA_00AA), (14, 0x0000_CCCC_0000_CCCC), (28, 0xF0F0_F0F0)] {
        let swapped = (matrix ^ (matrix >> shift)) & mask;
        matrix ^= swapped ^ (swapped << shift);
    }
    matrix
}
