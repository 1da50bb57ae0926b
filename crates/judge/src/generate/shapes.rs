//! Queries of the shapes that the planner has rules for, which the other generators would seldom come upon.

use super::*;

const GRAMMAR: &str = include_str!("shapes.txt");

impl Generator<'_> {
    /// One text that the grammar has for `name`.
    pub(super) fn shape(&mut self, name: &str) -> String {
        let lines = GRAMMAR.lines().skip_while(|line| line.strip_suffix(':') != Some(name)).skip(1);
        let mut texts: Vec<&str> = lines.map_while(|line| line.strip_prefix("    ")).collect();
        texts.retain(|text| self.can_fail || !text.contains("/* can fail */"));
        let (mut rest, mut sql) = (self.choices.pick(&texts), String::new());
        while let Some((before, after)) = rest.split_once('{') {
            let (inner, after) = after.split_once('}').expect("each brace of the grammar is closed");
            sql = sql + before + &self.shape(inner);
            rest = after;
        }
        sql + rest
    }

    /// Such a relation in which a rule chooses among peers.
    pub(super) fn shape_with_open_ties(&mut self) -> Table {
        let columns = [
            ("k", Kind::Patient),
            ("d", Kind::Date),
            ("c", Kind::Integer),
            ("n", Kind::Integer),
            ("m", Kind::Integer),
        ];
        let from =
            format!("FROM (WITH {} {}) t (k, d, c, n, m)", self.shape("tables"), self.shape("open ties"));
        self.select("", &columns.map(|(name, kind)| Value::new(name.to_owned(), kind)), &from)
    }
}

#[test]
fn the_grammar_defines_no_name_twice() {
    let mut names = std::collections::BTreeSet::new();
    for name in
        GRAMMAR.lines().filter(|line| !line.starts_with([' ', '#'])).filter_map(|it| it.strip_suffix(':'))
    {
        assert!(names.insert(name), "{name}");
    }
}
