//! Progress on standard error: redrawn in place on a terminal, and as plain lines anywhere else.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::time::Duration;

use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};

use super::{Progress, Run, SecondReport};

const REFRESH: Duration = Duration::from_millis(100);
const CHART_SECONDS: usize = 40;
const CHART_LEVELS: [char; 9] = [' ', '▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];

/// A bar for [`load`](super::load) or [`verify`](super::verify), which clears itself when dropped.
pub fn progress_bar(activity: &'static str) -> ProgressBar {
    let style = style("{msg} {wide_bar:.cyan/blue} {human_pos} of {human_len} rows, {eta} left");
    let bar = ProgressBar::no_length().with_style(style.progress_chars("━╸─"));
    if bar.is_hidden() {
        // The work goes on even if nobody is listening.
        let _ = writeln!(io::stderr(), "{activity}...");
    }
    bar.with_message(activity)
        .with_finish(ProgressFinish::AndClear)
}

/// Shows each second of `run`, until it is over.
pub async fn show_progress(run: &Run) -> io::Result<()> {
    let panel = ProgressBar::new_spinner().with_style(style("{msg}"));
    let mut history = VecDeque::<SecondReport>::new();
    while !run.is_over() {
        tokio::time::sleep(REFRESH).await;
        let progress = run.progress();
        let shown = history.back().map(|second| second.unix_time);
        let Some(second) = progress.last_second.filter(|it| Some(it.unix_time) > shown) else {
            continue;
        };
        if history.len() == CHART_SECONDS {
            history.pop_front();
        }
        history.push_back(second);
        if panel.is_hidden() {
            writeln!(io::stderr(), "{}", line(&progress, &second))?;
        } else {
            panel.set_message(summary(&progress, &second, &chart(&history)));
        }
    }
    Ok(())
}

fn style(template: &str) -> ProgressStyle {
    ProgressStyle::with_template(template).expect("the template is valid")
}

fn line(progress: &Progress, second: &SecondReport) -> String {
    format!(
        "{:>4} s {:>8} commits/s   p50 {:>6.1} ms   p99 {:>6.1} ms   audits {}",
        progress.elapsed.as_secs(),
        HumanCount(second.counts.commits).to_string(),
        second.latency.p50_ms,
        second.latency.p99_ms,
        verdict(progress),
    )
}

fn summary(progress: &Progress, second: &SecondReport, chart: &str) -> String {
    format!(
        "commits/s      {:<9} {chart}\n\
         latency        p50 {:.1} ms, p99 {:.1} ms\n\
         committed      {} in {} s; {} declined for lack of funds\n\
         audits         {}; {:.0} ms each",
        HumanCount(second.counts.commits).to_string(),
        second.latency.p50_ms,
        second.latency.p99_ms,
        HumanCount(progress.counts.commits),
        progress.elapsed.as_secs(),
        HumanCount(progress.counts.declines),
        verdict(progress),
        progress.audits.p50_ms,
    )
}

fn verdict(progress: &Progress) -> String {
    let audits = progress.audits.count;
    let exact = format!("{} of {audits} exact", audits - progress.wrong_audits);
    match progress.wrong_answers {
        0 => exact,
        wrong => format!("{exact}; WRONG ANSWERS: {wrong}"),
    }
}

fn chart(history: &VecDeque<SecondReport>) -> String {
    let rates = history.iter().map(|second| second.counts.commits as usize);
    let peak = rates.clone().max().unwrap_or(0).max(1);
    let level = |rate: usize| (rate * (CHART_LEVELS.len() - 1)).div_ceil(peak);
    rates.map(|rate| CHART_LEVELS[level(rate)]).collect()
}
