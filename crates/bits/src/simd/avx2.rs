//! The vector interface on AVX2 and PCLMULQDQ (Haswell, Zen and later), as two 256-bit halves.
//!
//! Every `unsafe` block here only runs instructions that [`detected`] or [`wide_detected`] vouches for: see the parent module.
#![expect(unsafe_code)]

use std::arch::x86_64::*;
use std::mem::{MaybeUninit, transmute};
use std::ops::{BitAnd, BitXor};

use super::{ByteMap, Line, Vector};

pub(super) fn detected() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("pclmulqdq")
}

/// Zen 3 and Alder Lake have no AVX-512, but multiply a whole 256-bit half at once.
pub(super) fn wide_detected() -> bool {
    detected() && is_x86_feature_detected!("vpclmulqdq")
}

#[derive(Clone, Copy)]
pub(crate) struct Avx2<const WIDE: bool>([__m256i; 2]);

/// For processors that are [`detected`].
pub(crate) type Projection = Avx2<false>;
/// For processors that are [`wide_detected`].
pub(crate) type Wide = Avx2<true>;

/// Applies a two-operand function to both halves.
macro_rules! halves {
    ($function:expr, $a:expr, $b:expr) => {{
        let (Avx2(a), Avx2(b)) = ($a, $b);
        Avx2::<WIDE>(unsafe { [$function(a[0], b[0]), $function(a[1], b[1])] })
    }};
}

impl<const WIDE: bool> BitXor for Avx2<WIDE> {
    type Output = Self;
    #[inline(always)]
    fn bitxor(self, other: Self) -> Self {
        halves!(_mm256_xor_si256, self, other)
    }
}

impl<const WIDE: bool> BitAnd for Avx2<WIDE> {
    type Output = Self;
    #[inline(always)]
    fn bitand(self, other: Self) -> Self {
        halves!(_mm256_and_si256, self, other)
    }
}

impl<const WIDE: bool> Vector for Avx2<WIDE> {
    const PARTS: usize = 2;

    #[inline(always)]
    fn enter<R>(kernel: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx2,pclmulqdq")]
        fn enabled<R>(kernel: impl FnOnce() -> R) -> R {
            kernel()
        }
        #[target_feature(enable = "avx2,pclmulqdq,vpclmulqdq")]
        fn wide_enabled<R>(kernel: impl FnOnce() -> R) -> R {
            kernel()
        }
        unsafe { if WIDE { wide_enabled(kernel) } else { enabled(kernel) } }
    }

    #[inline(always)]
    fn load(line: &Line) -> Self {
        Avx2(unsafe { transmute::<Line, [__m256i; 2]>(*line) })
    }

    #[inline(always)]
    fn load_part(line: &Line, part: usize) -> Self {
        Avx2([unsafe { transmute::<&Line, &[__m256i; 2]>(line) }[part]; 2])
    }

    #[inline(always)]
    fn store_part(self, line: &mut Line, part: usize) {
        let halves = unsafe { transmute::<&mut Line, &mut [__m256i; 2]>(line) };
        halves[part] = self.0[0];
    }

    #[inline(always)]
    unsafe fn stream(self, place: &mut MaybeUninit<Line>) {
        let halves = place.as_mut_ptr().cast::<__m256i>();
        unsafe {
            _mm256_stream_si256(halves, self.0[0]);
            _mm256_stream_si256(halves.add(1), self.0[1]);
        }
    }

    #[inline(always)]
    fn line(self) -> Line {
        unsafe { transmute::<[__m256i; 2], Line>(self.0) }
    }

    #[inline(always)]
    fn shl(self, bits: u32) -> Self {
        halves!(_mm256_sllv_epi64, self, Self::splat(bits.into()))
    }

    #[inline(always)]
    fn shr(self, bits: u32) -> Self {
        halves!(_mm256_srlv_epi64, self, Self::splat(bits.into()))
    }

    #[inline(always)]
    fn interleave<const BYTES: usize>(self, other: Self) -> [Self; 2] {
        let (a, b) = (self, other);
        match BYTES {
            1 => [halves!(_mm256_unpacklo_epi8, a, b), halves!(_mm256_unpackhi_epi8, a, b)],
            2 => [halves!(_mm256_unpacklo_epi16, a, b), halves!(_mm256_unpackhi_epi16, a, b)],
            4 => [halves!(_mm256_unpacklo_epi32, a, b), halves!(_mm256_unpackhi_epi32, a, b)],
            _ => [halves!(_mm256_unpacklo_epi64, a, b), halves!(_mm256_unpackhi_epi64, a, b)],
        }
    }

    #[inline(always)]
    fn pick(self, other: Self, picks: &Line) -> Self {
        let sources = [self.0[0], self.0[1], other.0[0], other.0[1]];
        let Avx2([low, high]) = Self::load(picks);
        Avx2(unsafe { [pick_eight(sources, low), pick_eight(sources, high)] })
    }

    #[inline(always)]
    fn shuffle_bytes(self, order: [u8; 16]) -> Self {
        halves!(_mm256_shuffle_epi8, self, table(order))
    }

    #[inline(always)]
    fn top_bits(self) -> u8 {
        let (low, high) = unsafe { (_mm256_castsi256_pd(self.0[0]), _mm256_castsi256_pd(self.0[1])) };
        unsafe { (_mm256_movemask_pd(low) | _mm256_movemask_pd(high) << 4) as u8 }
    }

    #[inline(always)]
    fn flip_lanes(self, lanes: u8) -> Self {
        let bits = Self::load(&Line([1, 2, 4, 8, 16, 32, 64, 128]));
        self ^ halves!(_mm256_cmpeq_epi64, Self::splat(lanes.into()) & bits, bits)
    }

    #[inline(always)]
    fn clmul(self, other: Self) -> [Self; 2] {
        if WIDE {
            [
                halves!(_mm256_clmulepi64_epi128::<0x00>, self, other),
                halves!(_mm256_clmulepi64_epi128::<0x11>, self, other),
            ]
        } else {
            [halves!(clmul_blocks::<0x00>, self, other), halves!(clmul_blocks::<0x11>, self, other)]
        }
    }

    #[inline(always)]
    fn map_bytes(self, map: &ByteMap, byte: usize) -> Self {
        let nibble = Self::splat(0x0F0F_0F0F_0F0F_0F0F);
        let [low, high] = map.nibbles[byte];
        halves!(_mm256_shuffle_epi8, table(low), self & nibble)
            ^ halves!(_mm256_shuffle_epi8, table(high), self.shr(4) & nibble)
    }
}

#[inline(always)]
fn table(entries: [u8; 16]) -> Projection {
    Avx2([unsafe { _mm256_broadcastsi128_si256(transmute::<[u8; 16], __m128i>(entries)) }; 2])
}

#[inline]
#[target_feature(enable = "avx2,pclmulqdq")]
fn clmul_blocks<const LANES: i32>(a: __m256i, b: __m256i) -> __m256i {
    _mm256_set_m128i(
        _mm_clmulepi64_si128::<LANES>(_mm256_extracti128_si256::<1>(a), _mm256_extracti128_si256::<1>(b)),
        _mm_clmulepi64_si128::<LANES>(_mm256_castsi256_si128(a), _mm256_castsi256_si128(b)),
    )
}

#[inline]
#[target_feature(enable = "avx2")]
fn pick_eight(sources: [__m256i; 4], picks: __m256i) -> __m256i {
    let from = |source: usize| _mm256_castsi256_ps(_mm256_permutevar8x32_epi32(sources[source], picks));
    // A blend looks at the sign bit; bits 3 and 4 of a pick name its source.
    let bit_3 = _mm256_castsi256_ps(_mm256_slli_epi32::<28>(picks));
    let bit_4 = _mm256_castsi256_ps(_mm256_slli_epi32::<27>(picks));
    let (low, high) = (_mm256_blendv_ps(from(0), from(1), bit_3), _mm256_blendv_ps(from(2), from(3), bit_3));
    _mm256_castps_si256(_mm256_blendv_ps(low, high, bit_4))
}
