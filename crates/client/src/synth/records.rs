//! Synthetic records for `workload/schema.sql`, distributed as in `workload/generate.sql`.
//!
//! Every value is a hash of a serial number, so any hospital's rows can be made on their own.

use trefoil_schema::{Datum, calendar};

use super::Population;

const DAYS: u64 = 3652;

/// What a random draw is for, so that draws for one serial number are independent.
#[derive(Clone, Copy)]
enum Draw {
    Token,
    Home,
    Elsewhere,
    Born,
    Typo,
    Sex,
    Race,
    Zip,
    Died,
    DeathDay,
    Person,
    Day,
    Diagnosis,
    Site,
    Kind,
    Stay,
    Code,
    Provider,
    Billed,
    Charge,
    Prescribed,
    Pharmacy,
    Linked,
    Lag,
    Usual,
    Drug,
    Supply,
    PatientNight,
    EncounterNight,
    MedicationNight,
}

/// One synthetic row.
pub struct Record {
    /// The number of its table in the schema.
    pub table: usize,
    /// The batch that it arrives in; 0 is the historical load.
    pub night: u32,
    /// In the order of the table's columns.
    pub values: Vec<Datum>,
}

impl Population {
    /// All rows of one hospital.
    pub fn records(&self, hospital: u32) -> impl Iterator<Item = Record> {
        let patients = (0..self.people()).filter_map(move |person| self.patient(person, hospital));
        let visits = (0..self.encounters).flat_map(move |serial| {
            // A few people have thousands of times the usual dozen encounters.
            let person = (self.people() as f64 * self.uniform(serial, Draw::Person).powi(2)) as u64;
            let is_here = |draw| self.hospital(person, serial, draw) == hospital;
            let is_prescribed = self.uniform(serial, Draw::Prescribed) < self.prescribed;
            let encounter = is_here(Draw::Site).then(|| self.encounter(person, serial, hospital));
            let medication = is_prescribed && is_here(Draw::Pharmacy);
            encounter.into_iter().chain(medication.then(|| self.medication(person, serial, hospital)))
        });
        patients.chain(visits)
    }

    fn patient(&self, person: u64, hospital: u32) -> Option<Record> {
        const RACES: [&str; 7] = ["white", "black", "asian", "other", "multiple", "native", "pacific"];
        let is_second = self.home(person) != hospital;
        if is_second && self.elsewhere(person) != Some(hospital) {
            return None;
        }
        let typo = if is_second && self.uniform(person, Draw::Typo) < 0.05 { 9 } else { 0 };
        let sex = match self.uniform(person, Draw::Sex) {
            ..0.52 => "F",
            ..0.995 => "M",
            _ => "U",
        };
        let race = RACES.get(self.zipf(person, Draw::Race, 8) as usize - 1);
        let values = vec![
            self.token(person),
            integer(hospital.into()),
            integer(1930 + self.pick(person, Draw::Born, 87) - typo),
            Datum::Text(sex.to_owned()),
            race.map_or(Datum::Null, |&race| Datum::Text(race.to_owned())),
            integer(229 + self.zipf(person, Draw::Zip, 60)),
            only_if(self.uniform(person, Draw::Died) < 0.06, date(self.pick(person, Draw::DeathDay, DAYS))),
        ];
        Some(Record { table: 0, night: self.night(person, Draw::PatientNight), values })
    }

    fn encounter(&self, person: u64, serial: u64, hospital: u32) -> Record {
        let kind = ["AV", "ED", "IP", "TH", "OS"][self.zipf(serial, Draw::Kind, 5) as usize - 1];
        let diagnosis = self.zipf(serial, Draw::Diagnosis, 530);
        let letter = char::from(b'A' + (diagnosis % 26) as u8);
        let cents = 5000 + self.zipf(serial, Draw::Charge, 5_000_000);
        let values = vec![
            self.token(person),
            integer(hospital.into()),
            integer(serial),
            date(self.pick(serial, Draw::Day, DAYS)),
            only_if(kind == "IP", integer(self.zipf(serial, Draw::Stay, 90))),
            Datum::Text(kind.to_owned()),
            integer(diagnosis),
            Datum::Text(format!("{letter}{:02}{}", diagnosis % 100, self.zipf(serial, Draw::Code, 40))),
            integer(self.zipf(serial, Draw::Provider, 40_000)),
            only_if(
                self.uniform(serial, Draw::Billed) < 0.97,
                Datum::Decimal { units: cents.into(), scale: 2 },
            ),
        ];
        Record { table: 1, night: self.night(serial, Draw::EncounterNight), values }
    }

    /// It follows an encounter by up to 60 days; half are the usual drug for the diagnosis.
    fn medication(&self, person: u64, serial: u64, hospital: u32) -> Record {
        let drug = match self.uniform(serial, Draw::Usual) {
            ..0.5 => 7 * self.zipf(serial, Draw::Diagnosis, 530),
            _ => self.zipf(serial, Draw::Drug, 4095),
        };
        let supply = [30, 90, 7, 14].get(self.zipf(serial, Draw::Supply, 5) as usize - 1);
        let values = vec![
            self.token(person),
            integer(hospital.into()),
            only_if(self.uniform(serial, Draw::Linked) < 0.8, integer(serial)),
            date(self.pick(serial, Draw::Day, DAYS) + self.pick(serial, Draw::Lag, 61)),
            integer(drug),
            supply.map_or(Datum::Null, |&days| integer(days)),
        ];
        Record { table: 2, night: self.night(serial, Draw::MedicationNight), values }
    }

    fn people(&self) -> u64 {
        self.encounters.div_ceil(12)
    }

    fn token(&self, person: u64) -> Datum {
        Datum::Integer(self.hash(person, Draw::Token).cast_signed())
    }

    fn home(&self, person: u64) -> u32 {
        let draw = self.uniform(person, Draw::Home);
        1 + (f64::from(self.hospitals) * draw * draw.sqrt()) as u32
    }

    /// One person in five also uses a second hospital.
    fn elsewhere(&self, person: u64) -> Option<u32> {
        let step = || self.pick(person, Draw::Elsewhere, u64::from(self.hospitals) - 1) as u32;
        person.is_multiple_of(5).then(|| 1 + (self.home(person) + step()) % self.hospitals)
    }

    fn hospital(&self, person: u64, serial: u64, draw: Draw) -> u32 {
        self.elsewhere(person)
            .filter(|_| self.uniform(serial, draw) < 0.4)
            .unwrap_or_else(|| self.home(person))
    }

    fn night(&self, serial: u64, draw: Draw) -> u32 {
        let night = 1 + (serial % 7) as u32;
        if night <= self.nights && self.uniform(serial, draw) < 0.004 { night } else { 0 }
    }

    /// From 1 to `most`, with `k` about as likely as `1/k`.
    fn zipf(&self, serial: u64, draw: Draw, most: u64) -> u64 {
        most.min((most as f64 + 1.0).powf(self.uniform(serial, draw)) as u64)
    }

    fn pick(&self, serial: u64, draw: Draw, choices: u64) -> u64 {
        (self.uniform(serial, draw) * choices as f64) as u64
    }

    fn uniform(&self, serial: u64, draw: Draw) -> f64 {
        (self.hash(serial, draw) >> 11) as f64 / (1_u64 << 53) as f64
    }

    fn hash(&self, serial: u64, draw: Draw) -> u64 {
        mix(mix(self.seed.wrapping_shl(8) ^ draw as u64)
            .wrapping_add(serial.wrapping_mul(0x9E37_79B9_7F4A_7C15)))
    }
}

/// The finaliser of SplitMix64: a bijection, so no two people share a token.
fn mix(word: u64) -> u64 {
    let word = (word ^ word >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let word = (word ^ word >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    word ^ word >> 31
}

fn integer(value: u64) -> Datum {
    Datum::Integer(value.cast_signed())
}

fn date(days_since_2017: u64) -> Datum {
    Datum::Date(calendar::day_of(2017, 1, 1).expect("a date") + days_since_2017 as i32)
}

fn only_if(is_known: bool, value: Datum) -> Datum {
    if is_known { value } else { Datum::Null }
}
