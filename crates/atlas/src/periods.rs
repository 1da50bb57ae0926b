//! An event's observation periods.

use crate::definition::Observed;
use crate::values::plus;
use crate::writer::Writer;

/// The furthest `last_day` of the `spans` that the person of `e` has begun by `day`.
pub(crate) fn reach(spans: &str, day: &str) -> String {
    format!(
        "(SELECT MAX(o.last_day) FROM {spans} o WHERE o.person_id = e.person_id AND o.first_day <= {day})"
    )
}

impl Observed {
    /// That the event `e` lies in the period `o`, far enough from its ends.
    pub(crate) fn within_period(self) -> String {
        let (first, last) = (self.first_day(), self.last_day());
        format!("o.person_id = e.person_id AND o.first_day <= {first} AND o.last_day >= {last}")
    }

    /// The day by which the period of the event `e` must have begun.
    pub(crate) fn first_day(self) -> String {
        plus("e.start_date", -self.prior_days.max(0))
    }

    /// The day until which it must last.
    pub(crate) fn last_day(self) -> String {
        plus("e.start_date", self.post_days.max(0))
    }
}

impl Writer<'_> {
    /// The table of periods, each with its `first_day` and `last_day`.
    pub(crate) fn all_periods(&mut self) -> String {
        let days = "observation_period_start_date AS first_day, observation_period_end_date AS last_day";
        self.add("periods", format!("SELECT person_id, {days} FROM observation_period"))
    }

    /// The `events` that are `observed` so long, each with the `period_start` and `period_end` of its longest period: the
    /// one that ends last, and of those the one that begins first.
    pub(crate) fn in_longest_period(&mut self, events: &str, observed: Observed) -> String {
        let (periods, day) = (self.all_periods(), observed.first_day());
        let earlier = reach(&periods, "e.first_day - 1");
        let longest = self.filtered("longest", &periods, &format!("({earlier} >= e.last_day) IS NOT TRUE"));
        let start = format!(
            "(SELECT MAX(o.first_day) FROM {longest} o WHERE o.person_id = e.person_id AND o.first_day <= {day})"
        );
        let end = reach(&periods, &day);
        let rows =
            format!("(SELECT e.*,\n  {start} AS period_start,\n  {end} AS period_end\nFROM {events} e)");
        self.filtered("observed", &rows, &format!("e.period_end >= {}", observed.last_day()))
    }

    /// The same, once for each of their periods. That lists pairs, which sorts.
    pub(crate) fn in_each_period(&mut self, events: &str, observed: Observed) -> String {
        let (periods, within) = (self.all_periods(), observed.within_period());
        let columns = "e.*, o.first_day AS period_start, o.last_day AS period_end";
        self.add("observed", format!("SELECT {columns} FROM {events} e JOIN {periods} o ON {within}"))
    }

    /// Spans that cover each day once less than `spans` do: of each, the part that an earlier one covers too.
    pub(crate) fn overlaps(&mut self, spans: &str) -> String {
        let place = "ROW_NUMBER() OVER (PARTITION BY person_id, first_day ORDER BY last_day DESC)";
        let earlier = reach(spans, "e.first_day - 1");
        let rows = format!("SELECT e.*, {place} = 1 AS is_first, {earlier} AS reached FROM {spans} e");
        let last_day = "CASE WHEN is_first AND reached < last_day THEN reached ELSE last_day END";
        self.add(
            "overlaps",
            format!("SELECT person_id, first_day, {last_day} AS last_day FROM ({rows}) e WHERE NOT is_first OR reached IS NOT NULL"),
        )
    }
}
