//! Running a query for the page, and exporting its answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper::body::Sender;
use hyper::{Body, Response, StatusCode};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use trefoil_client::query::{Answer, Progress};
use trefoil_client::{export, fit};
use trefoil_models::Request;
use trefoil_operators::{Heading, Kind, Rows};
use trefoil_sandbox::planning::without_settings;
use trefoil_schema::Datum;

use crate::api::Api;
use crate::history::Entry;
use crate::problem::Problem;
use crate::saved::Made;
use crate::script::Effect;

const PROGRESS_PERIOD: Duration = Duration::from_millis(100);
/// The page gets so many rows. An export has all.
const SHOWN_ROWS: usize = 2000;
const KEPT_ANSWERS: usize = 16;

#[derive(Deserialize)]
pub struct Order {
    sql: String,
    snapshot: Option<u64>,
    /// What the cohort builder held, if the query is its work. It is only stored in the history.
    cohort: Option<Value>,
    /// The table that the text makes, if it is the work of a form.
    makes: Option<Made>,
}

impl Api {
    /// Sends a line of JSON for each bit of progress, and one for the ending. If the page hangs up, the query is
    /// dropped, and so cancelled on the cluster.
    pub fn run(self: Arc<Self>, Order { sql, snapshot, cohort, makes }: Order) -> Response<Body> {
        let (mut page, body) = Body::channel();
        tokio::spawn(async move {
            let (started, progress) = (Instant::now(), Mutex::new(Progress::default()));
            let ask = async {
                let answer = self.ask(&sql, snapshot, &progress).await?;
                makes.map_or(Ok(()), |made| made.remember(&self.network.notes))?;
                Ok(answer)
            };
            let ending = tokio::select! {
                ending = ask => ending,
                () = report_until_gone(&mut page, &progress) => Err(Problem::bad_input("cancelled")),
            };
            let seconds = started.elapsed().as_secs_f64();
            if let Err(error) = self.history.add(Entry::new(sql, cohort, seconds, &ending)) {
                eprintln!("The history cannot be saved: {error}");
            }
            let line = match ending {
                Ok(Some(answer)) => json!({"answer": self.answers.show(answer, seconds)}),
                Ok(None) => json!({"answer": {"seconds": seconds}}),
                Err(problem) => json!({"problem": problem}),
            };
            send(&mut page, &line).await;
        });
        crate::response("application/x-ndjson", body)
    }

    /// A script has an answer only if it ends with a query.
    async fn ask(
        &self,
        sql: &str,
        pinned: Option<u64>,
        progress: &Mutex<Progress>,
    ) -> Result<Option<Answer>, Problem> {
        let report = |now| *progress.lock() = now;
        let Some(last) = self.up_to_last_query(sql, pinned, Effect::Lasting, report).await? else {
            return Ok(None);
        };
        let answer = last.whole.run(&self.network.profile, report).await;
        let mut answer = answer.map_err(|error| last.problem(error))?;
        if let Ok(Some((model, _))) = Request::take(&without_settings(&last.whole.sql).unwrap_or_default()) {
            fit::add_tests(&mut answer.rows, model.family);
        }
        Ok(Some(answer))
    }
}

async fn report_until_gone(page: &mut Sender, progress: &Mutex<Progress>) {
    let now = || json!({"progress": *progress.lock()});
    while send(page, &now()).await {
        tokio::time::sleep(PROGRESS_PERIOD).await;
    }
}

/// Returns whether the page is still there.
async fn send(page: &mut Sender, line: &Value) -> bool {
    page.send_data(format!("{line}\n").into()).await.is_ok()
}

pub fn kind_name(kind: Kind) -> &'static str {
    match kind {
        Kind::Integer | Kind::Decimal { .. } | Kind::Numeric | Kind::Double => "number",
        Kind::Date | Kind::Timestamp => "date",
        Kind::Boolean | Kind::Text => "text",
    }
}

/// The last few answers, by number. They are in memory alone, for export, and never answer another query.
#[derive(Default)]
pub struct Answers(Mutex<BTreeMap<u64, Rows>>);

impl Answers {
    /// Keeps an answer, and gives what the page shows of it. Values go as text, so that no digit is lost.
    fn show(&self, Answer { rows, stats }: Answer, seconds: f64) -> Value {
        let column = |Heading { name, kind }: &Heading| json!({"name": name, "kind": kind_name(*kind)});
        let cell = |datum: &Datum| (*datum != Datum::Null).then(|| datum.to_string());
        let shown = rows.rows.iter().take(SHOWN_ROWS).map(|row| row.iter().map(cell).collect::<Value>());

        let mut kept = self.0.lock();
        let number = kept.last_key_value().map_or(0, |(last, _)| last + 1);
        let answer = json!({
            "number": number,
            "columns": rows.columns.iter().map(column).collect::<Value>(),
            "rows": shown.collect::<Value>(),
            "count": rows.rows.len(),
            "suppression": rows.suppression.map(|suppression| suppression.to_string()),
            "hasMasked": rows.suppression.is_some_and(|it| it.masked_cells > 0),
            "stats": stats,
            "seconds": seconds,
        });
        kept.insert(number, rows);
        if kept.len() > KEPT_ANSWERS {
            kept.pop_first();
        }
        answer
    }

    pub fn export(&self, number: &str, format: &str) -> Result<Response<Body>, Problem> {
        let kept = self.0.lock();
        let rows = number.parse().ok().and_then(|number: u64| kept.get(&number));
        let rows = rows.ok_or_else(|| Problem::new(StatusCode::GONE, "this answer is gone; run it again"))?;
        let bytes = match format {
            "csv" => export::csv(rows).into_bytes(),
            "json" => export::json(rows).into_bytes(),
            "parquet" => export::parquet(rows).map_err(Problem::bad_input)?,
            _ => return Err(Problem::bad_input("the formats are csv, json and parquet")),
        };
        Ok(crate::response("application/octet-stream", bytes))
    }
}
