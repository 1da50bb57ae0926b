//! What the page can ask.

use std::sync::Arc;

use hyper::body::HttpBody;
use hyper::{Body, Request, Response, StatusCode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use trefoil_client::explain::{self, Links};
use trefoil_client::notes::Notes;
use trefoil_client::retention::RetentionClient;
use trefoil_proxy::{View, WithViews};
use trefoil_schema::Schema;
use trefoil_wire::Profile;

use crate::cohort::Cohort;
use crate::guard::Admitted;
use crate::history::History;
use crate::problem::Problem;
use crate::run::Answers;

/// Twice the longest query that the parties take.
const MAX_BODY_BYTES: u64 = 2 << 20;

pub struct Api {
    pub profile: Profile,
    notes: Notes,
    pub history: History,
    pub answers: Answers,
    schema: Schema,
    /// The page asks for a plan at each pause in the typing. They are made one at a time.
    planning: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Deserialize)]
struct Draft {
    sql: String,
}

impl Api {
    pub fn new(profile: Profile, schema: Schema, notes: Notes) -> Api {
        let (history, answers) = (History::new(notes.clone()), Answers::default());
        Api { profile, notes, history, answers, schema, planning: Arc::default() }
    }

    pub async fn answer(
        self: Arc<Self>,
        _: Admitted,
        request: Request<Body>,
    ) -> Result<Response<Body>, Problem> {
        let (head, body) = request.into_parts();
        let path: Vec<&str> = head.uri.path().split('/').skip(1).collect();
        Ok(match (head.method.as_str(), &path[..]) {
            ("GET", ["api", "network"]) => {
                json(&crate::tables::describe(&self.profile, &self.schema, &View::lasting(&self.notes)?))
            }
            ("GET", ["api", "snapshots"]) => json(&self.snapshots().await?),
            ("POST", ["api", "cohort"]) => {
                json(&read::<Cohort>(body).await?.query(&self.schema).map_err(Problem::bad_input)?)
            }
            ("POST", ["api", "plan"]) => json(&self.plan(read(body).await?).await?),
            ("POST", ["api", "run"]) => self.run(read(body).await?),
            ("GET", ["api", "answers", number, format]) => self.answers.export(number, format)?,
            ("GET", ["api", "history"]) => json(&self.history.entries()?),
            ("DELETE", ["api", "history"]) => json(&self.history.clear()?),
            _ => return Err(Problem::new(StatusCode::NOT_FOUND, "there is no such page")),
        })
    }

    async fn snapshots(&self) -> Result<Value, Problem> {
        let retention = RetentionClient::new(&self.profile)?;
        let mut kept = retention.leases().await?;
        kept.dedup_by_key(|hold| hold.snapshot);
        Ok(json!({"newest": retention.newest().await?, "kept": kept}))
    }

    pub async fn with_views(&self, sql: &str, pinned: Option<u64>) -> Result<WithViews, Problem> {
        WithViews::new(&self.profile, &self.notes, sql, pinned)
            .await
            .map_err(|error| Problem::of_query(error, sql))
    }

    /// The query's cost, or what is wrong with it. Its text does not leave this machine.
    async fn plan(self: Arc<Self>, Draft { sql }: Draft) -> Result<Value, Problem> {
        // A request that is dropped while it waits costs nothing. One that has begun keeps its turn to the end.
        let turn = self.planning.clone().lock_owned().await;
        let planned = tokio::spawn(async move {
            let _turn = turn;
            let whole = self.with_views(&sql, None).await?;
            explain::run_on(&self.profile, &whole.sql, whole.snapshot)
                .await
                .map_err(|error| Problem::of_query(whole.locate(error), &sql))
        });
        let forecast =
            planned.await.map_err(|_| Problem::bad_input("the planner failed on this query"))??;
        let Links { delay_ms, bandwidth_mbit } = Links::default();
        let seconds = forecast.explanation.expected_seconds(forecast.cores, delay_ms, bandwidth_mbit);
        Ok(json!({"seconds": seconds, "plan": forecast.explanation}))
    }
}

pub fn json(value: &impl Serialize) -> Response<Body> {
    crate::response("application/json", serde_json::to_vec(value).expect("plain data has a JSON form"))
}

async fn read<T: DeserializeOwned>(body: Body) -> Result<T, Problem> {
    if body.size_hint().upper().is_none_or(|bytes| bytes > MAX_BODY_BYTES) {
        return Err(Problem::new(StatusCode::PAYLOAD_TOO_LARGE, "the request is too long"));
    }
    let bytes = hyper::body::to_bytes(body).await.map_err(Problem::bad_input)?;
    serde_json::from_slice(&bytes).map_err(Problem::bad_input)
}
