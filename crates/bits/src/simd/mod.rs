//! One 512-bit vector interface with five implementations, chosen at run time.
//!
//! The three parties own different machines, so every implementation must give the same bytes.
//! Kernels are written once, generic over [`Vector`], and entered through [`dispatch!`].
//!
//! # Safety
//! The x86 and ARM vector types run instructions that the processor may lack. They are private to this crate
//! and named only by [`dispatch!`], which needs an [`Isa`], and an `Isa` comes only from detection.

#[cfg(target_arch = "x86_64")]
pub(crate) mod avx2;
#[cfg(target_arch = "x86_64")]
pub(crate) mod avx512;
mod byte_map;
#[cfg(target_arch = "aarch64")]
pub(crate) mod neon;
pub(crate) mod portable;

use std::mem::MaybeUninit;
use std::ops::{BitAnd, BitXor};
use std::sync::LazyLock;

use bytemuck::{Pod, Zeroable};

pub(crate) use byte_map::ByteMap;

/// One cache line: 512 bits, or eight field elements.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct Line(pub [u64; 8]);

impl Line {
    /// All bits clear.
    pub const ZERO: Line = Line([0; 8]);
    /// Bits in a line.
    pub const BITS: usize = 512;

    /// Clears all bits of `lines` from bit number `len` on.
    #[inline]
    pub fn clear_from(lines: &mut [Line], len: usize) {
        if let Some([partial, rest @ ..]) = bytemuck::cast_slice_mut::<Line, u64>(lines).get_mut(len / 64..) {
            *partial &= (1 << (len % 64)) - 1;
            rest.fill(0);
        }
    }
}

/// An instruction set that this processor is known to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Isa(pub(crate) Level);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Level {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx2Wide,
    #[cfg(target_arch = "x86_64")]
    Avx512,
    #[cfg(target_arch = "aarch64")]
    Neon,
}

#[cfg(test)]
thread_local!(static PRETENDED_BEST: std::cell::Cell<Option<Isa>> = const { std::cell::Cell::new(None) });

impl Isa {
    /// The fastest instruction set of this processor.
    pub fn best() -> Isa {
        static BEST: LazyLock<Isa> = LazyLock::new(|| Isa::available()[0]);
        #[cfg(test)]
        if let Some(isa) = PRETENDED_BEST.get() {
            return isa;
        }
        *BEST
    }

    /// Runs `test` as if this were the fastest instruction set.
    #[cfg(test)]
    pub(crate) fn as_best<R>(self, test: impl FnOnce() -> R) -> R {
        PRETENDED_BEST.set(Some(self));
        let result = test();
        PRETENDED_BEST.set(None);
        result
    }

    /// Every instruction set of this processor, the fastest first.
    pub fn available() -> Vec<Isa> {
        let levels = [
            #[cfg(target_arch = "x86_64")]
            (Level::Avx512, avx512::detected()),
            #[cfg(target_arch = "x86_64")]
            (Level::Avx2Wide, avx2::wide_detected()),
            #[cfg(target_arch = "x86_64")]
            (Level::Avx2, avx2::detected()),
            #[cfg(target_arch = "aarch64")]
            (Level::Neon, neon::detected()),
            (Level::Portable, true),
        ];
        levels.into_iter().filter_map(|(level, detected)| detected.then_some(Isa(level))).collect()
    }
}

/// `dispatch!(isa, V => expression)` evaluates the expression with `V` as the vector type of `isa`,
/// compiled for that instruction set. All that it calls must be `#[inline(always)]` to share in that.
macro_rules! dispatch {
    ($isa:expr, $vector:ident => $body:expr) => {
        match $isa.0 {
            $crate::simd::Level::Portable => dispatch!(@with $vector = portable::Portable, $body),
            #[cfg(target_arch = "x86_64")]
            $crate::simd::Level::Avx2 => dispatch!(@with $vector = avx2::Projection, $body),
            #[cfg(target_arch = "x86_64")]
            $crate::simd::Level::Avx2Wide => dispatch!(@with $vector = avx2::Wide, $body),
            #[cfg(target_arch = "x86_64")]
            $crate::simd::Level::Avx512 => dispatch!(@with $vector = avx512::Avx512, $body),
            #[cfg(target_arch = "aarch64")]
            $crate::simd::Level::Neon => dispatch!(@with $vector = neon::Neon, $body),
        }
    };
    (@with $vector:ident = $module:ident::$name:ident, $body:expr) => {{
        type $vector = $crate::simd::$module::$name;
        <$vector as $crate::simd::Vector>::enter(
            #[inline(always)]
            || $body,
        )
    }};
}
pub(crate) use dispatch;

/// A loop over `0..8` that is sure to be unrolled. An array that it indexes can then stay in registers.
macro_rules! each_of_eight {
    ($index:ident => $body:expr) => {
        each_of_eight!($index => $body, 0 1 2 3 4 5 6 7)
    };
    ($index:ident => $body:expr, $($value:literal)*) => {{
        $({
            let $index: usize = $value;
            $body;
        })*
    }};
}
pub(crate) use each_of_eight;

/// Eight 64-bit lanes, which pair up into four 128-bit blocks.
pub(crate) trait Vector: Copy + BitXor<Output = Self> + BitAnd<Output = Self> {
    /// Runs `kernel` in a function that is compiled for this instruction set.
    fn enter<R>(kernel: impl FnOnce() -> R) -> R;

    /// The registers that a line takes, where there are too few to work on whole lines.
    const PARTS: usize = 1;

    fn load(line: &Line) -> Self;
    fn line(self) -> Line;

    /// One part of a line, for operations that keep to their blocks. The compiler drops all work on the other parts.
    #[inline(always)]
    fn load_part(line: &Line, _part: usize) -> Self {
        Self::load(line)
    }

    /// The inverse of [`Vector::load_part`].
    #[inline(always)]
    fn store_part(self, line: &mut Line, _part: usize) {
        *line = self.line();
    }

    /// Shifts each lane towards its high end, by less than 64.
    fn shl(self, bits: u32) -> Self;
    /// Shifts each lane towards its low end, by less than 64.
    fn shr(self, bits: u32) -> Self;

    /// In each block, alternates `BYTES`-wide pieces of `self` and `other`: first those of the blocks'
    /// low halves, then those of their high halves.
    fn interleave<const BYTES: usize>(self, other: Self) -> [Self; 2];

    /// Half-word `i` of the result is half-word number `picks[i]`, below 32, of `self` and then `other`.
    fn pick(self, other: Self, picks: &Line) -> Self;

    /// In each block, byte `i` of the result is byte number `order[i]`, below 16.
    fn shuffle_bytes(self, order: [u8; 16]) -> Self;

    /// Bit `i` is the top bit of lane `i`.
    fn top_bits(self) -> u8;
    /// Complements each lane `i` for which bit `i` of `lanes` is set.
    fn flip_lanes(self, lanes: u8) -> Self;

    /// In each block, the 128-bit carry-less products of the low lanes, and of the high lanes.
    fn clmul(self, other: Self) -> [Self; 2];

    /// Replaces each byte with byte number `byte` of its image under `map`.
    fn map_bytes(self, map: &ByteMap, byte: usize) -> Self;

    /// Writes the vector without fetching the line that it replaces, where the processor can.
    ///
    /// # Safety
    /// This thread must run a store fence before anything else touches `place`.
    #[expect(unsafe_code)]
    #[inline(always)]
    unsafe fn stream(self, place: &mut MaybeUninit<Line>) {
        place.write(self.line());
    }

    #[inline(always)]
    fn splat(lane: u64) -> Self {
        Self::load(&Line([lane; 8]))
    }

    /// The bits of `one` where `self` is set, and those of `zero` elsewhere.
    #[inline(always)]
    fn select(self, one: Self, zero: Self) -> Self {
        zero ^ (self & (one ^ zero))
    }

    /// Exchanges the bits of `high` that are set in `self` with those that lie `shift` places further up in `low`.
    #[inline(always)]
    fn exchange(self, [low, high]: [Self; 2], shift: u32) -> [Self; 2] {
        let differences = (low.shr(shift) ^ high) & self;
        [low ^ differences.shl(shift), high ^ differences]
    }
}

/// In each byte, moves bit `i` of line `j` to bit `j` of line `i`.
#[inline(always)]
pub(crate) fn transpose_bits<V: Vector>(lines: &mut [V; 8]) {
    swap_bits::<V, 1>(lines);
    swap_bits::<V, 2>(lines);
    swap_bits::<V, 4>(lines);
}

#[inline(always)]
fn swap_bits<V: Vector, const STEP: usize>(lines: &mut [V; 8]) {
    let mask = V::splat(const { u64::MAX / ((1 << STEP) + 1) });
    for pair in 0..4 {
        let i = pair / STEP * 2 * STEP + pair % STEP;
        [lines[i], lines[i + STEP]] = mask.exchange([lines[i], lines[i + STEP]], STEP as u32);
    }
}

/// Asks for a cache line ahead of its use. Any address will do, valid or not.
#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub(crate) fn prefetch(line: *const Line) {
    #[cfg(target_arch = "x86_64")]
    #[expect(unsafe_code)]
    // SAFETY: SSE is part of x86-64, and a prefetch never faults.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(line.cast());
    }
}

/// Multiplies polynomials over GF(2) in constant time, by integer products of every fifth bit: at most
/// 13 ones meet in a column, so their carries never reach the next column that is kept.
pub(crate) fn carryless_product(a: u64, b: u64) -> u128 {
    const FIFTHS: u128 = 0x2108_4210_8421_0842_1084_2108_4210_8421;
    let part = |x: u64, i: usize| u128::from(x & (FIFTHS << i) as u64);
    (0..5).fold(0, |product, column| {
        let sum = (0..5).fold(0, |sum, i| sum ^ (part(a, i) * part(b, (5 + column - i) % 5)));
        product | sum & FIFTHS << column
    })
}
