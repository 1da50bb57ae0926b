//! Damaged queries, which may be refused but must never crash the planner.

use trefoil_plan::{Disclosure, Options, compile};
use trefoil_schema::{Schema, Sizes};

use crate::{Choices, Class, query};

/// Words that the generator does not use, or not in such places.
const STRAYS: &str = "( ) , * NULL 0 -1 1e400 99999999999999999999999999999999999999 .5 '' 'é%' '\\' \"\" ; :: . || \
    SELECT DISTINCT ALL FROM LATERAL NATURAL CROSS FULL JOIN USING ON WHERE GROUP BY ROLLUP GROUPING SETS HAVING \
    OVER PARTITION ROWS RANGE PRECEDING FOLLOWING UNBOUNDED FILTER WITHIN ORDER LIMIT OFFSET UNION EXCEPT VALUES WITH \
    AS NOT IN ANY EXISTS BETWEEN LIKE ESCAPE CASE END INTERVAL DATE TIMESTAMP ARRAY[] true patients t1 t2 r0 \
    COUNT SUM LAG NTILE ROUND POWER COALESCE CONCAT SUBSTRING AGE DATE_TRUNC generate_series 2147483648";

/// A generated query with a few words dropped, repeated, swapped or replaced.
pub fn mangled(seed: u64) -> String {
    let choices = &mut Choices::random(seed);
    let class = choices.pick(&[Class::Cohort, Class::General]);
    let sql = query(choices, class).replace('(', " ( ").replace(')', " ) ").replace(',', " , ");
    let (mut words, strays): (Vec<_>, Vec<_>) =
        (sql.split_whitespace().collect(), STRAYS.split(' ').collect());
    for _ in 0..=choices.weighted(&[6, 2, 1]) {
        let (place, other) = (choices.below(words.len()), choices.below(words.len()));
        // A word in place of one that begins alike most often leaves a query that can be planned.
        let alike: Vec<_> =
            words.iter().chain(&strays).copied().filter(|word| sort(word) == sort(words[place])).collect();
        match choices.weighted(&[8, 2, 1, 1, 1]) {
            0 => words[place] = choices.pick(&alike),
            1 => words[place] = choices.pick(&strays),
            2 => words.insert(place, choices.pick(&strays)),
            3 => words.swap(place, other),
            _ => _ = words.remove(place),
        }
    }
    words.join(" ")
}

/// Whether compiling `sql`, with or without a disclosure policy, ends in anything but a plan or a refusal.
pub fn crashes(schema: &Schema, sql: &str) -> bool {
    let sizes = Sizes::new(schema, vec![4; schema.tables.len()]);
    [None, Some(Disclosure::self_service(11)), Some(Disclosure::approved(11))].into_iter().any(|disclosure| {
        let outcome = std::panic::catch_unwind(|| {
            compile(schema, &sizes, sql, &Options { disclosure, ..Options::default() })
        });
        outcome.map_or(true, |plan| plan.is_err_and(|error| error.message.contains("a fault in Trefoil")))
    })
}

/// Keywords, values and punctuation.
fn sort(word: &str) -> u8 {
    match word.as_bytes().first() {
        Some(b'A'..=b'Z') if word != "NULL" => 0,
        Some(b'(' | b')' | b',') => 1,
        Some(b'<' | b'=' | b'>' | b'+' | b'*' | b'/' | b'%' | b'|') => 2,
        _ => 3,
    }
}
