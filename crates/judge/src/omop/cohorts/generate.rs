//! Draws cohort definitions.

use serde_json::{Value, json};
use trefoil_client::synth::omop::{Concepts, Domain};

use crate::Choices;

/// Each kind of criterion, with the domain of its concepts and how often it is drawn.
const KINDS: [(&str, Option<Domain>, usize); 11] = [
    ("ConditionOccurrence", Some(Domain::Condition), 10),
    ("DrugExposure", Some(Domain::Drug), 6),
    ("ProcedureOccurrence", Some(Domain::Procedure), 3),
    ("Measurement", Some(Domain::Measurement), 4),
    ("Observation", Some(Domain::Observation), 3),
    ("DeviceExposure", Some(Domain::Device), 1),
    ("ConditionEra", Some(Domain::Condition), 1),
    ("DrugEra", Some(Domain::Drug), 2),
    ("VisitOccurrence", None, 4),
    ("ObservationPeriod", None, 1),
    ("Death", None, 1),
];

pub fn definition(seed: u64, concepts: Concepts) -> Value {
    Drawing { choices: Choices::random(seed), concepts, is_plain: seed % 2 == 1, sets: Vec::new() }
        .definition()
}

struct Drawing {
    choices: Choices,
    concepts: Concepts,
    /// Whether it keeps to many events, and to windows on their starts. Periods that overlap then decide most.
    is_plain: bool,
    sets: Vec<Value>,
}

impl Drawing {
    fn definition(mut self) -> Value {
        let [primary, qualified, expression] =
            [(); 3].map(|()| self.choices.pick(&["All", "All", "All", "First", "Last"]));
        let primary = if self.is_plain { "All" } else { primary };
        let additional = self.choices.chance(25).then(|| self.group(1));
        let rules = self.some(&[4, 3, 3, 1], |this| json!({"name": "rule", "expression": this.group(1)}));
        let entries = self.some(&[0, 3, 2], |it| it.criterion(1));
        let mut window = json!({});
        if self.choices.chance(10) {
            window = json!({"StartDate": "2014-03-01", "EndDate": "2022-12-31"});
        }
        json!({
            "PrimaryCriteria": {
                "CriteriaList": entries,
                "ObservationWindow": {"PriorDays": self.choices.pick(&[0, 0, 30, 180, 365]), "PostDays": self.choices.pick(&[0, 0, 0, 1, 90])},
                "PrimaryCriteriaLimit": {"Type": primary},
            },
            "AdditionalCriteria": additional,
            "QualifiedLimit": {"Type": qualified},
            "ExpressionLimit": {"Type": expression},
            "InclusionRules": rules,
            "EndStrategy": self.exit(),
            "CensoringCriteria": self.some(&[8, 2, 1], |this| this.criterion(0)),
            "CollapseSettings": {"CollapseType": "ERA", "EraPad": self.choices.pick(&[0, 0, 1, 30, 180])},
            "CensorWindow": window,
            "ConceptSets": self.sets,
        })
    }

    /// Whether to draw something that a plain definition does not have.
    fn adds(&mut self, percent: usize) -> bool {
        !self.is_plain && self.choices.chance(percent)
    }

    /// The `weights` are those of drawing none, one, two and so on.
    fn some(&mut self, weights: &[usize], mut draw: impl FnMut(&mut Self) -> Value) -> Vec<Value> {
        (0..self.choices.weighted(weights)).map(|_| draw(self)).collect()
    }

    fn exit(&mut self) -> Value {
        match self.choices.weighted(&[3, 5, 2]) {
            0 => Value::Null,
            1 => {
                let field = if self.choices.chance(50) { "EndDate" } else { "StartDate" };
                json!({"DateOffset": {"DateField": field, "Offset": self.choices.pick(&[0, 1, 7, 30, 365])}})
            }
            _ => json!({"CustomEra": {
                "DrugCodesetId": self.set(Domain::Drug, false),
                "GapDays": self.choices.pick(&[0, 30, 90]),
                "Offset": self.choices.pick(&[0, 0, 7]),
                "DaysSupplyOverride": self.choices.pick(&[None, None, Some(30)]),
            }}),
        }
    }

    /// The id of a new concept set.
    fn set(&mut self, domain: Domain, is_mapped: bool) -> usize {
        let item = |this: &mut Self, is_excluded: bool| {
            let number = if is_excluded {
                2 + this.choices.below(8)
            } else {
                this.choices.weighted(&[7, 5, 2, 2, 1, 1, 1])
            };
            json!({
                // A vocabulary may lack a concept, and a set may then be empty.
                "concept": concept(if number == 6 && !is_excluded { 1 } else { this.concepts.id(domain, number as u64) }),
                "isExcluded": is_excluded,
                "includeDescendants": this.choices.chance(80),
                "includeMapped": is_mapped || this.choices.chance(10),
            })
        };
        let items = [self.some(&[0, 2, 2, 1], |it| item(it, false)), self.some(&[3, 1], |it| item(it, true))]
            .concat();
        self.listed(items)
    }

    fn listed(&mut self, items: Vec<Value>) -> usize {
        self.sets.push(json!({"id": self.sets.len(), "name": "set", "expression": {"items": items}}));
        self.sets.len() - 1
    }

    fn range(&mut self, low: Value, high: Value) -> Value {
        let op = self.choices.pick(&["gte", "gt", "lte", "lt", "bt", "!bt", "!eq"]);
        json!({"Op": op, "Value": if op.starts_with('l') { &high } else { &low }, "Extent": high})
    }

    /// What can be asked of any event's person and day.
    fn demographic(&mut self) -> (&'static str, Value) {
        match self.choices.below(3) {
            0 => ("Age", self.range(json!(18), json!(65))),
            1 => ("Gender", json!([concept(self.choices.pick(&[8507, 8532]))])),
            _ => ("OccurrenceStartDate", self.range(json!("2013-01-01"), json!("2023-6-30"))),
        }
    }

    fn criterion(&mut self, depth: usize) -> Value {
        let (kind, domain, _) = KINDS
            [self.choices.weighted(&KINDS.map(|kind| kind.2)[..if self.is_plain { 4 } else { KINDS.len() }])];
        let mut attributes = json!({});
        if let Some(domain) = domain {
            let is_by_source = !kind.ends_with("Era") && self.choices.chance(10);
            let name = if is_by_source { format!("{domain:?}SourceConcept") } else { "CodesetId".to_owned() };
            attributes[name] = json!(self.set(domain, is_by_source));
        } else if kind == "VisitOccurrence" {
            let visits = self.choices.pick(&[[9201, 9203], [9202, 9201]]);
            attributes["CodesetId"] =
                json!(self.listed(visits.map(|id| json!({"concept": concept(id)})).into()));
        }
        // Circe's Python port ignores it for devices.
        if !["Death", "DeviceExposure"].contains(&kind) && self.adds(20) {
            attributes["First"] = json!(true);
        }
        if self.adds(30) && kind != "DeviceExposure" {
            let (name, value) = self.attribute(kind);
            attributes[name] = value;
        }
        if depth > 0 && self.adds(15) {
            attributes["CorrelatedCriteria"] = self.group(depth - 1);
        }
        json!({kind: attributes})
    }

    fn attribute(&mut self, kind: &str) -> (&'static str, Value) {
        match (kind, self.choices.below(5)) {
            ("ConditionOccurrence", 0) => ("ConditionType", json!([concept(32817)])),
            ("ConditionOccurrence", 1) => ("ConditionStatus", json!([concept(32902)])),
            ("ConditionOccurrence" | "ProcedureOccurrence", 2) => ("VisitType", json!([concept(9202)])),
            ("DrugExposure", 0) => ("DaysSupply", self.range(json!(30), json!(60))),
            ("DrugExposure", 1) => ("Refills", self.range(json!(0), json!(1))),
            ("DrugExposure", 2) => ("ProviderSpecialty", json!([concept(38004446)])),
            ("Measurement" | "Observation", 0 | 1) => ("ValueAsNumber", self.range(json!(40.5), json!(150))),
            ("Measurement", 2) => ("Unit", json!([concept(8554), concept(8840)])),
            ("Measurement", 3) => ("RangeHighRatio", self.range(json!(0.5), json!(1.1))),
            ("VisitOccurrence", 0 | 1) => ("VisitLength", self.range(json!(0), json!(7))),
            ("ConditionEra" | "DrugEra", 0 | 1) => ("EraLength", self.range(json!(7), json!(30))),
            ("ConditionEra" | "DrugEra", _) => ("AgeAtStart", self.range(json!(18), json!(65))),
            ("ObservationPeriod", 0 | 1) => {
                ("UserDefinedPeriod", json!({"StartDate": "2020-01-01", "EndDate": "2020-12-31"}))
            }
            ("ObservationPeriod", _) => ("PeriodLength", self.range(json!(365), json!(2000))),
            _ => self.demographic(),
        }
    }

    fn group(&mut self, depth: usize) -> Value {
        let demographic = |this: &mut Self| {
            let (name, value) =
                if this.choices.chance(15) { ("Race", json!([concept(8527)])) } else { this.demographic() };
            json!({name: value})
        };
        json!({
            "Type": self.choices.pick(&["ALL", "ALL", "ANY", "ANY", "AT_LEAST", "AT_MOST"]),
            "Count": self.choices.pick(&[0, 1, 1, 2]),
            "CriteriaList": self.some(&[0, 6, 3], |this| this.correlated(depth)),
            "DemographicCriteriaList": self.some(&[4, 1], demographic),
            "Groups": self.some(&[6, depth], |this| this.group(0)),
        })
    }

    fn correlated(&mut self, depth: usize) -> Value {
        let (comparison, count) =
            self.choices.pick(&[(2, 1), (2, 1), (2, 1), (0, 0), (0, 0), (2, 2), (1, 1), (0, 1), (2, 3)]);
        if self.adds(12) {
            return self.during_a_stay(comparison, count);
        }
        let criteria = self.criterion(depth);
        let mut occurrence = json!({"Type": comparison, "Count": count, "IsDistinct": false});
        if count > 0 && self.choices.chance(25) {
            occurrence["IsDistinct"] = json!(true);
            // Circe's Python port writes a script that fails, if it counts the concepts of some domains.
            let has_concepts = ["ConditionOccurrence", "DrugExposure"].iter().any(|kind| {
                criteria.get(kind).is_some_and(|attributes| attributes.get("CorrelatedCriteria").is_none())
            });
            occurrence["CountColumn"] =
                json!(if has_concepts && self.choices.chance(40) { "DOMAIN_CONCEPT" } else { "START_DATE" });
        }
        json!({
            "Criteria": criteria,
            "StartWindow": self.window(false),
            "EndWindow": self.adds(12).then(|| self.window(true)),
            "Occurrence": occurrence,
            "RestrictVisit": self.adds(6),
            "IgnoreObservationPeriod": self.choices.chance(25),
        })
    }

    /// That the event lies in a visit, or shortly before one.
    fn during_a_stay(&mut self, comparison: i32, count: i32) -> Value {
        let visits = self.listed([9201, 9202].map(|id| json!({"concept": concept(id)})).into());
        let [late, early] = [[0, 1, 1, 7], [0, 0, 1, 30]].map(|days| self.choices.pick(&days));
        json!({
            "Criteria": {"VisitOccurrence": {"CodesetId": visits}},
            "StartWindow": {"Start": {"Coeff": -1}, "End": {"Days": late, "Coeff": 1}},
            "EndWindow": {"Start": {"Days": early, "Coeff": -1}, "End": {"Coeff": 1}, "UseEventEnd": true},
            "Occurrence": {"Type": comparison, "Count": count},
            "IgnoreObservationPeriod": self.choices.chance(40),
        })
    }

    fn window(&mut self, is_of_end: bool) -> Value {
        let before = [None, None, Some(-365), Some(-180), Some(-30), Some(0), Some(1), Some(30)];
        let start = self.choices.pick(&before);
        let after = [None, Some(-30), Some(-1), Some(0), Some(0), Some(30), Some(90), Some(365)];
        let end = self.choices.pick(&after).map(|days: i32| days.max(start.unwrap_or(days)));
        let endpoint = |days: Option<i32>, unbounded: i32| json!({"Days": days.map(i32::abs), "Coeff": days.map_or(unbounded, |days| if days < 0 { -1 } else { 1 })});
        json!({
            "Start": endpoint(start, -1),
            "End": endpoint(end, 1),
            "UseIndexEnd": self.adds(12),
            "UseEventEnd": is_of_end != self.adds(8),
        })
    }
}

fn concept(id: i64) -> Value {
    json!({"CONCEPT_ID": id, "CONCEPT_NAME": "a concept"})
}
