//! What a database holds, as plain data: its tables and their rules.
//!
//! This crate knows nothing of SQL's syntax, or of how definitions are stored and changed.

mod table;

use std::rc::Rc;

use base::HashMap;

pub use table::{Column, PrimaryKey, Table};

/// The version of PostgreSQL whose behaviour Ledgerline follows.
pub const POSTGRES_VERSION: &str = "15.0";

/// Some of the tables that one transaction sees, by name.
pub type Tables = HashMap<String, Rc<Table>>;
