//! EXPLAIN: shows a plan and, with ANALYZE, what running it took.

use std::time::Duration;

use base::HashMap;
use coordinator::{Traffic, Transaction};
use parser::ast::{Explain, ExplainFormat, IsolationLevel};
use planner::{Fitness, Outline, Outliner, Root};
use serde_json::{Map, Value as Json, json};
use types::SqlError;

use super::activity::Activity;
use super::{Context, Executor, Permitted, Run};
use crate::interface::Nowhere;
use crate::route::{self, Choice, Circumstances};
use crate::{CommandTag, Failure, RowSink, SessionState, Templates};

struct Analysis {
    activities: HashMap<usize, Activity>,
    traffic: Traffic,
    time: Duration,
}

impl Executor {
    pub(super) async fn explain(
        &self,
        (plan, subject): (&Permitted, &Root),
        options: &Explain,
        (parameters, session_state): (&super::Parameters, &SessionState),
        txn: &mut Transaction,
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        let mirror = (self.mirrors).get(&session_state.names_in(plan.plan_context.catalog.clone()));
        let outline = Outliner::new(&plan.plan_context, &|table, expr| mirror.show(table, expr))
            .outline(subject);
        let mut outline =
            outline.ok_or_else(|| SqlError::internal("that has no plan to explain"))?;
        if !options.shows_costs {
            hide_forecasts(&mut outline);
        }
        let analysis = match options.analyze {
            true => Some(
                self.analyze((plan, subject), (parameters, session_state), txn)
                    .await?,
            ),
            false => None,
        };
        let mut totals = totals(&outline, analysis.as_ref(), options);
        if let Some(fitness) = plan.subjects_fitness.as_deref() {
            totals.extend(self.routes(fitness, session_state, (&outline, options)));
        }
        let activities = analysis.as_ref().map(|it| &it.activities);
        let mut lines = Vec::new();
        match options.format {
            ExplainFormat::Text => {
                write_text(&outline, activities, 0, &mut lines);
                let unit = |label: &str| if label.ends_with("Time") { " ms" } else { "" };
                lines.extend(totals.iter().map(|(label, it)| match it {
                    Json::String(text) => format!("{label}: {text}"),
                    _ => format!("{label}: {it}{}", unit(label)),
                }));
            }
            ExplainFormat::Json => {
                let totals = totals.into_iter().map(|(label, it)| (label.to_owned(), it));
                let plan = ("Plan".to_owned(), to_json(&outline, activities));
                lines.push(format!(
                    "{:#}",
                    json!([Map::from_iter(totals.chain([plan]))])
                ));
            }
        }
        sink.rows(lines.into_iter().map(|line| vec![line.into()]).collect())
            .await?;
        Ok(CommandTag::Plain("EXPLAIN"))
    }

    /// The lines that say how a statement with this `fitness` would be run.
    fn routes(
        &self,
        fitness: &Fitness,
        session_state: &SessionState,
        (outline, options): (&Outline, &Explain),
    ) -> Vec<(&'static str, Json)> {
        let in_pieces = Circumstances {
            has_advisory_locks: session_state.locks.guard_commits(),
            is_read_committed: matches!(
                session_state.variables.isolation(),
                IsolationLevel::ReadUncommitted | IsolationLevel::ReadCommitted
            ),
            ..Circumstances::default()
        };
        let whole = Circumstances {
            may_arrive_whole: true,
            is_read_ahead: self.settings.templates != Templates::Ignore,
            is_alone: true,
            ..in_pieces
        };
        let [whole, in_pieces] = [whole, in_pieces].map(|it| route::choose(Some(fitness), &it));
        let mut lines = Vec::new();
        if fitness.writes {
            let is_fast = whole.off_fast_path.is_none();
            let round_trips = fitness.round_trips(is_fast, outline.round_trips);
            lines.extend([
                (
                    "Fast Path",
                    because(if is_fast { "yes" } else { "no" }, whole.off_fast_path),
                ),
                ("Transaction Round Trips", round_trips.into()),
            ]);
        }
        if fitness.writes || fitness.against_write_set.is_none() || options.is_verbose {
            let route = |it: Choice, obstacle| because(it.route.name(), obstacle);
            // What a write could gain most by is the fast path, and what a query could is to run early.
            let off_fast_path = whole.off_fast_path.filter(|_| fitness.writes);
            lines.extend([
                (
                    "Route If Sent Whole",
                    route(whole, off_fast_path.or(whole.not_faster)),
                ),
                (
                    "Route If Sent In Pieces",
                    route(in_pieces, in_pieces.not_faster),
                ),
            ]);
        }
        lines
    }

    async fn analyze(
        &self,
        (plan, subject): (&Permitted, &Root),
        (parameters, session_state): (&super::Parameters, &SessionState),
        txn: &mut Transaction,
    ) -> Result<Analysis, Failure> {
        txn.start_counting();
        let (start, mut run) = (self.host.now(), Run::new(plan, parameters, txn));
        run.kept.activities = Some(Box::default());
        let outcome = Context::new(self, session_state, &run, txn)
            .run_to_end(subject, &mut Nowhere)
            .await;
        let traffic = txn.stop_counting();
        outcome?;
        Ok(Analysis {
            activities: run.kept.activities.unwrap_or_default().0.into_inner(),
            traffic,
            time: self.host.now() - start,
        })
    }
}

fn because(verdict: &str, obstacle: Option<&str>) -> Json {
    obstacle.map_or(verdict.into(), |it| {
        format!("{verdict}, because {it}").into()
    })
}

fn hide_forecasts(outline: &mut Outline) {
    outline.forecast = None;
    outline.inputs.iter_mut().for_each(hide_forecasts);
}

fn totals(
    outline: &Outline,
    analysis: Option<&Analysis>,
    options: &Explain,
) -> Vec<(&'static str, Json)> {
    let Some(Analysis { traffic, time, .. }) = analysis else {
        return vec![("Expected Round Trips", outline.round_trips.into())];
    };
    let mut totals = vec![
        ("Shards Touched", traffic.shards.len().into()),
        ("Requests", traffic.requests.into()),
        ("Round Trips", traffic.round_trips.into()),
    ];
    let milliseconds = time.as_micros() as f64 / 1000.0;
    totals.extend((options.is_timed).then(|| ("Execution Time", milliseconds.into())));
    totals
}

/// What the outline's node did, if it has one and the statement was analysed.
fn activity(outline: &Outline, activities: Option<&HashMap<usize, Activity>>) -> Option<Activity> {
    Some(
        activities?
            .get(&outline.identity?)
            .cloned()
            .unwrap_or_default(),
    )
}

fn write_text(
    outline: &Outline,
    activities: Option<&HashMap<usize, Activity>>,
    depth: usize,
    lines: &mut Vec<String>,
) {
    let arrow = if depth == 0 { "" } else { "->  " };
    let mut line = format!("{arrow:>0$}{1}", 6 * depth, outline.kind);
    line.extend(outline.index.iter().map(|index| format!(" using {index}")));
    line.extend(outline.relation.iter().map(|name| format!(" on {name}")));
    line.extend(outline.forecast.map(|it| {
        format!(
            "  (cost={:.2}..{:.2} rows={:.0})",
            it.startup,
            it.cost,
            it.rows.max(1.0)
        )
    }));
    line.extend(
        activity(outline, activities).map(|it| match (it.loops, it.shards.len()) {
            (0, _) => " (never executed)".to_owned(),
            (loops, 0) => format!(" (rows={} loops={loops})", it.rows),
            (loops, shards) => format!(" (rows={} loops={loops} shards={shards})", it.rows),
        }),
    );
    lines.push(line);
    let indent = " ".repeat(6 * depth + 2);
    lines.extend((outline.details.iter()).map(|(label, text)| format!("{indent}{label}: {text}")));
    for input in &outline.inputs {
        write_text(input, activities, depth + 1, lines);
    }
}

fn to_json(outline: &Outline, activities: Option<&HashMap<usize, Activity>>) -> Json {
    let mut node = json!({ "Node Type": outline.kind });
    let names = [
        ("Relation Name", &outline.relation),
        ("Index Name", &outline.index),
    ];
    let names = names
        .into_iter()
        .filter_map(|(label, name)| Some((label, name.clone()?)));
    for (label, text) in names.chain(outline.details.clone()) {
        node[label] = text.into();
    }
    if let Some(forecast) = outline.forecast {
        node["Startup Cost"] = forecast.startup.round().into();
        node["Total Cost"] = forecast.cost.round().into();
        node["Plan Rows"] = (forecast.rows.max(1.0).round() as u64).into();
    }
    if let Some(activity) = activity(outline, activities) {
        node["Actual Rows"] = activity.rows.into();
        node["Actual Loops"] = activity.loops.into();
        node["Shards Touched"] = activity.shards.len().into();
    }
    if !outline.inputs.is_empty() {
        node["Plans"] = (outline.inputs.iter().map(|it| to_json(it, activities))).collect();
    }
    node
}
