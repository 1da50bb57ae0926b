//! A researcher's text, through the front end, the policy and the planner to a graph of tasks.
#![no_main]

use std::sync::LazyLock;

use trefoil_client::synth;
use trefoil_plan::{Disclosure, Options};
use trefoil_schema::{Schema, Sizes};

static TIDEWATER: LazyLock<Schema> = LazyLock::new(|| Schema::parse(synth::SCHEMA, 2).expect("it is sound"));

/// A 256th of what a party allows, so that a run which takes long shows work that is not counted.
const STEPS: u64 = 1 << 20;
/// Few rows make small circuits, and so many runs. Some tables may be empty.
const TABLE_ROWS: [[usize; 3]; 4] = [[16, 32, 16], [16, 96, 0], [0, 0, 0], [32, 128, 48]];

#[global_allocator]
static ALLOCATOR: trefoil_fuzz::AtMostMib<512> = trefoil_fuzz::AtMostMib;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some((&setting, Ok(text))) = bytes.split_first().map(|(first, rest)| (first, str::from_utf8(rest)))
    else {
        return;
    };
    let sizes = Sizes::with_chunk_len(&TIDEWATER, TABLE_ROWS[usize::from(setting % 4)].into(), |_| 64);
    let disclosure = (setting & 4 != 0).then_some(Disclosure::self_service(11));
    let options = Options { disclosure, ..Options::default() };
    _ = trefoil_budget::within(STEPS, || trefoil_plan::compile(&TIDEWATER, &sizes, text, &options));
});

// Most changes of bytes end in the tokenizer. So three times in four, one word is put in another's place.
libfuzzer_sys::fuzz_mutator!(|data: &mut [u8], size: usize, max_size: usize, seed: u32| {
    let mut text = data[..size].to_vec();
    let is_word = |byte: &u8| byte.is_ascii_alphanumeric() || b"_.".contains(byte);
    let starts: Vec<_> = (2..size).filter(|&at| is_word(&text[at]) && !is_word(&text[at - 1])).collect();
    if seed.is_multiple_of(4) || starts.is_empty() {
        return libfuzzer_sys::fuzzer_mutate(data, size, max_size);
    }
    let word_at = |choice: u32| {
        let start = starts[choice as usize % starts.len()];
        start..start + text[start..].iter().take_while(|byte| is_word(byte)).count()
    };
    let (old, words) =
        (word_at(seed >> 4), include_str!("../../words.dict").lines().skip(1).collect::<Vec<_>>());
    let listed = words[(seed >> 16) as usize % words.len()].trim_matches(['"', ' ']);
    let new = match (seed % 4, listed.ends_with('(')) {
        (1, _) => text[word_at(seed >> 16)].to_vec(),
        (_, true) => [listed.as_bytes(), &text[old.clone()], b")"].concat(),
        (_, false) if listed.starts_with("::") => [&text[old.clone()], listed.as_bytes()].concat(),
        (_, false) => listed.into(),
    };
    text.splice(old, new);
    text.truncate(max_size.min(data.len()));
    data[..text.len()].copy_from_slice(&text);
    text.len()
});
