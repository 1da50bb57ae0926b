//! Random choices that are recorded, so that a failing case can be made again with simpler ones.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// A source of choices. By convention choice 0 is the simplest.
pub struct Choices {
    source: Source,
    /// The choices so far.
    pub made: Vec<usize>,
}

enum Source {
    Random(Box<StdRng>),
    /// Once these run out, every choice is 0.
    Replay(Vec<usize>),
}

impl Choices {
    /// The same seed gives the same choices.
    pub fn random(seed: u64) -> Choices {
        Choices { source: Source::Random(Box::new(StdRng::seed_from_u64(seed))), made: Vec::new() }
    }

    /// Makes these choices, as far as they fit.
    pub fn replay(choices: Vec<usize>) -> Choices {
        Choices { source: Source::Replay(choices), made: Vec::new() }
    }

    /// A place in `weights`, each as likely as its weight.
    pub fn weighted(&mut self, weights: &[usize]) -> usize {
        let choice = match &mut self.source {
            Source::Random(random) => {
                let (point, mut sum) = (random.random_range(0..weights.iter().sum()), 0);
                weights.iter().position(|weight| {
                    sum += weight;
                    point < sum
                })
            }
            Source::Replay(choices) => choices.get(self.made.len()).copied(),
        };
        let possible = |place: &usize| weights.get(*place).is_some_and(|&weight| weight > 0);
        let choice = choice.filter(possible).or_else(|| (0..weights.len()).find(possible));
        self.made.extend(choice);
        choice.expect("some choice has weight")
    }

    /// A number less than `bound`.
    pub fn below(&mut self, bound: usize) -> usize {
        self.weighted(&vec![1; bound])
    }

    /// True so many times in a hundred.
    pub fn chance(&mut self, percent: usize) -> bool {
        self.weighted(&[100 - percent, percent]) == 1
    }

    /// One of `options`.
    pub fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())].clone()
    }
}
