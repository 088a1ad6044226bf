//! The views that show the session itself.

use std::cell::Cell;
use std::rc::Rc;

use types::time::Timestamp;

use crate::relation::Definition;

/// One of the session's variables.
pub struct Setting {
    pub name: &'static str,
    /// As SHOW prints it.
    pub shown: String,
    /// These three are in the variable's `unit`.
    pub current: String,
    pub initial: String,
    pub default: &'static str,
    pub unit: Option<&'static str>,
    pub kind: &'static str,
    pub is_settable: bool,
}

/// A cursor that DECLARE has opened.
pub struct OpenCursor {
    pub name: String,
    pub is_held: bool,
    pub declared: Timestamp,
    /// Whether a routine has closed it, which a retry may undo.
    pub is_closed: Rc<Cell<bool>>,
}

pub const RELATIONS: &[Definition] = &[
    relation! {
        pg_settings 12104, Settings |settings| for setting in settings =>
        name text = setting.name,
        setting text = &setting.current,
        unit text = setting.unit,
        // postgres_exporter takes no null for a description.
        category text, short_desc text = "", extra_desc text,
        context text = if setting.is_settable { "user" } else { "internal" },
        vartype text = setting.kind,
        source text = match &setting.current {
            current if *current != setting.initial => "session",
            current if setting.is_settable && current != setting.default => "client",
            _ => "default",
        },
        min_val text, max_val text, enumvals _text,
        boot_val text = setting.default,
        reset_val text = &setting.initial,
        sourcefile text, sourceline int4,
        pending_restart bool = false,
    },
    relation! {
        pg_cursors 12077, Cursors |cursors| for cursor in cursors =>
        name text = &cursor.name,
        statement text,
        is_holdable bool = cursor.is_held,
        is_binary bool = false,
        is_scrollable bool = false,
        creation_time timestamptz = cursor.declared,
    },
];
