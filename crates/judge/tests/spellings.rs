//! Queries that mean the same cost about the same, however they are spelled.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use trefoil_judge::{Data, Oracle, Verdict};

/// For each question, beside those that differ from the first spelling in one place.
const RANDOM_SPELLINGS: usize = 12;

/// The spellings of each meaning.
struct Grammar(BTreeMap<&'static str, Vec<&'static str>>);

impl Grammar {
    fn read() -> Grammar {
        let (mut meanings, mut name) = (BTreeMap::<_, Vec<_>>::new(), "");
        for line in include_str!("spellings/grammar.txt").lines() {
            if let Some(spelling) = line.strip_prefix("    ") {
                meanings.entry(name).or_default().push(spelling);
            } else if let Some(heading) = line.strip_suffix(':') {
                name = heading;
            }
        }
        Grammar(meanings)
    }

    fn questions(&self) -> impl Iterator<Item = &'static str> {
        self.0.keys().copied().filter(|name| name.starts_with("question"))
    }

    /// Spells a meaning out. `choose` is given each meaning on the way and its number of spellings.
    fn spell(&self, name: &str, choose: &mut dyn FnMut(&str, usize) -> usize) -> String {
        let mut text = self.0[name][choose(name, self.0[name].len())].to_owned();
        for inner in self.0.keys() {
            let slot = format!("<{inner}>");
            while text.contains(&slot) {
                text = text.replacen(&slot, &self.spell(inner, choose), 1);
            }
        }
        text
    }

    /// Every spelling that departs from the first in one meaning, and some that are drawn at random.
    fn spellings(&self, question: &str) -> BTreeSet<String> {
        let mut all = BTreeSet::new();
        for (varied, spellings) in &self.0 {
            for choice in 0..spellings.len() {
                all.insert(self.spell(question, &mut |name, _| if name == *varied { choice } else { 0 }));
            }
        }
        let mut rng = StdRng::seed_from_u64(0);
        for _ in 0..RANDOM_SPELLINGS {
            all.insert(self.spell(question, &mut |_, count| rng.random_range(0..count)));
        }
        all
    }
}

#[test]
fn every_spelling_is_answered_rightly() {
    let (grammar, mut oracle) = (Grammar::read(), Oracle::open().unwrap());
    for seed in 0..2 {
        oracle.load(&Data::hostile(&oracle.schema, seed, 1)).unwrap();
        oracle.plain.options.prefers_projections = seed == 1;
        for sql in grammar.questions().flat_map(|question| grammar.spellings(question)) {
            let verdict = oracle.judge(&sql).unwrap();
            assert!(matches!(verdict, Verdict::Right { .. }), "{verdict:?} on data {seed}:\n{sql}");
        }
    }
}
