//! The findings as a web page.

use indicatif::HumanCount;

use super::table::{COLUMNS, Row, rows};
use super::{examples, headline, remarks, standing, targets, timeline};
use crate::check::{Findings, Standing, Verdict};
use crate::record::Record;

const STYLE: &str = include_str!("page.css");

pub fn page(record: &Record, findings: &Findings) -> String {
    let is_sound = findings.broken().is_empty() && findings.failures.is_empty();
    let mood = if is_sound { "kept" } else { "broken" };
    let headline = headline(findings);
    let commits = HumanCount(record.ticks.iter().map(|tick| tick.commits).sum());
    let (faults, seconds) = (record.faults.len(), record.span().length().as_secs());
    let load = escape(&record.opening.load);
    let failures = list(findings.failures.iter().cloned());
    let timeline = timeline::draw(record);
    let verdicts = (1..).zip(&findings.verdicts);
    let verdicts: String = verdicts
        .map(|(number, it)| card(record, number, it))
        .collect();
    let titles = COLUMNS.map(|it| format!("<th class='{}'>{}</th>", class(it.is_number), it.title));
    let titles = titles.concat();
    let rows: String = rows(record, &findings.recoveries).iter().map(row).collect();
    let (targets, remarks) = (targets(findings), list(remarks(record)));
    format!(
        "<!doctype html>
<html lang='en'>
<meta charset='utf-8'>
<meta name='viewport' content='width=device-width, initial-scale=1'>
<title>Ledgerline drill: {headline}</title>
<style>{STYLE}</style>
<header class='{mood}'>
<p class='brand'>Ledgerline drill</p>
<h1>{headline}</h1>
<p>{commits} commits through {faults} faults in {seconds} s. The load was {load}.</p>
{failures}
</header>
<section class='panel'>{timeline}</section>
<h2>The promises</h2>
<section class='cards'>{verdicts}</section>
<h2>Recovery</h2>
<p>{targets}</p>
<section class='panel'><table><tr>{titles}</tr>{rows}</table></section>
{remarks}
</html>
"
    )
}

fn card(record: &Record, number: usize, verdict: &Verdict) -> String {
    let mood = match verdict.standing {
        Standing::Kept => "kept",
        Standing::Broken => "broken",
        Standing::Untested => "untested",
    };
    format!(
        "<article class='{mood}'><h3>{number}. {} <span>{}</span></h3>\
         <p class='promise'>{}</p><p>{}</p>{}</article>\n",
        verdict.promise.name(),
        standing(verdict.standing),
        verdict.promise.words(),
        escape(&verdict.evidence),
        list(examples(record, &verdict.violations)),
    )
}

fn row(row: &Row) -> String {
    let cells = row.iter().zip(COLUMNS).map(|(cell, column)| {
        let missed = if cell.misses_target { " missed" } else { "" };
        let (class, text) = (class(column.is_number), escape(&cell.value));
        format!("<td class='{class}{missed}'>{text}</td>")
    });
    format!("<tr>{}</tr>\n", cells.collect::<String>())
}

fn class(is_number: bool) -> &'static str {
    if is_number { "number" } else { "words" }
}

fn list(items: impl Iterator<Item = String>) -> String {
    let items = items.map(|item| format!("<li>{}</li>", escape(&item)));
    format!("<ul>{}</ul>", items.collect::<String>())
}

/// For the text of an element.
pub fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
