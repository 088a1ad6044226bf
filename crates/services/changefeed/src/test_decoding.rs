//! The lines of PostgreSQL's `test_decoding`, which people can read.

use std::io::{Result, Write};

use types::identifier::quote;
use types::time::Style;
use types::{Category, Type, Value};

use crate::Options;
use crate::output::{Event, time_of};
use crate::relation::{Column, Edit, Relation};

pub fn write(event: Event<'_>, options: &Options, style: &Style, out: &mut Vec<u8>) {
    line(event, options, style, out).expect("a vector takes any write");
}

fn line(event: Event<'_>, options: &Options, style: &Style, out: &mut Vec<u8>) -> Result<()> {
    let name = |it: &Relation| format!("{}.{}", quote(&it.schema), quote(&it.name));
    let xid = |id| options.shows_xids.then(|| format!(" {id}"));
    match event {
        Event::Begin(_, id) => write!(out, "BEGIN{}", xid(id).unwrap_or_default()),
        Event::Commit(commit, id) => {
            let time = Value::TimestampTz(time_of(commit));
            let time = options
                .shows_times
                .then(|| format!(" (at {})", time.styled(style)));
            write!(
                out,
                "COMMIT{}{}",
                xid(id).unwrap_or_default(),
                time.unwrap_or_default()
            )
        }
        Event::Truncate(relations, it) => {
            let names = Vec::from_iter(relations.iter().map(|it| name(it)));
            let flags = match (it.restarts_identity, it.cascades) {
                (false, false) => "(no-flags)",
                (true, false) => "restart_seqs",
                (false, true) => "cascade",
                (true, true) => "restart_seqs cascade",
            };
            write!(out, "table {}: TRUNCATE: {flags}", names.join(", "))
        }
        Event::Edit(relation, edit) => {
            write!(out, "table {}: ", name(relation))?;
            write_edit(relation, edit, style, out)
        }
        Event::Type(..) | Event::Relation(_) => Ok(()),
    }
}

fn write_edit(relation: &Relation, edit: &Edit, style: &Style, out: &mut Vec<u8>) -> Result<()> {
    let mut row = |label: &str, values: &[Value], is_old: bool| {
        out.extend(label.bytes());
        let all = relation.columns.iter().map(|it| (it, &values[it.position]));
        let mut shown =
            all.filter(|(column, value)| !is_old || (column.is_key && !value.is_null()));
        shown.try_for_each(|(column, value)| write_field(column, value, style, out))
    };
    match edit {
        Edit::Insert(new) => row("INSERT:", new, false),
        Edit::Delete(old) => row("DELETE:", old, true),
        Edit::Update(old, new) => match relation.old_identity(old.as_deref(), new) {
            Some(old) => {
                row("UPDATE: old-key:", old, true).and_then(|()| row(" new-tuple:", new, false))
            }
            None => row("UPDATE:", new, false),
        },
    }
}

fn write_field(column: &Column, value: &Value, style: &Style, out: &mut Vec<u8>) -> Result<()> {
    write!(out, " {}[{}]:", quote(&column.name), column.shown_type)?;
    match value {
        Value::Null => write!(out, "null"),
        Value::Boolean(truth) => write!(out, "{truth}"),
        _ if matches!(column.ty, Type::Bit | Type::Varbit) => write!(out, "B'{value}'"),
        _ if column.ty.category() == Category::Number
            && column.type_name.is_none()
            && !column.ty.is_reference() =>
        {
            write!(out, "{value}")
        }
        _ => write!(
            out,
            "'{}'",
            value.styled(style).to_string().replace('\'', "''")
        ),
    }
}
