//! The findings on a terminal.

use super::table::{COLUMNS, rows};
use super::{examples, headline, remarks, standing, targets};
use crate::check::Findings;
use crate::record::Record;

pub fn text(record: &Record, findings: &Findings) -> String {
    let mut lines = vec![format!("Load: {}", record.opening.load), String::new()];
    if !record.faults.is_empty() {
        lines.extend(table(record, findings));
        lines.push(String::new());
        lines.extend(remarks(record));
        lines.extend([targets(findings), String::new()]);
    }
    for (number, verdict) in (1..).zip(&findings.verdicts) {
        let (name, standing) = (verdict.promise.name(), standing(verdict.standing));
        lines.push(format!(
            "{number}  {name:<11} {standing:<11} {}",
            verdict.evidence
        ));
        lines.extend(examples(record, &verdict.violations).map(|it| format!("     {it}")));
    }
    lines.extend([String::new(), format!("{}.", headline(findings))]);
    lines.join("\n")
}

fn table(record: &Record, findings: &Findings) -> Vec<String> {
    let mut table = vec![COLUMNS.map(|column| column.title.to_owned())];
    let rows = rows(record, &findings.recoveries).into_iter();
    table.extend(rows.map(|row| row.map(|cell| cell.value)));
    let lay_out = |(index, text): (usize, &String)| {
        let widths = table.iter().map(|row| row[index].chars().count());
        let width = widths.max().unwrap_or(0);
        if COLUMNS[index].is_number {
            format!("{text:>width$}  ")
        } else {
            format!("{text:<width$}  ")
        }
    };
    let lines = table.iter().map(|row| {
        let line: String = row.iter().enumerate().map(lay_out).collect();
        line.trim_end().to_owned()
    });
    lines.collect()
}
