//! What the maker of a dump must know, and the dump itself cannot say.

use types::{SqlError, SqlState};

use super::Session;

impl Session {
    /// For `pg_dump`, if the database has the locale C from a release that gave no choice. Only
    /// `CREATE DATABASE` carries a locale, so a restore cannot tell that it is changing one.
    pub(super) fn warn_a_dump(&self) {
        let variables = &self.session_state.variables;
        let is = |name, text| variables.show(name).is_ok_and(|it| it == text);
        let is_at_risk = self.engine.executor().placement.map().predates_locales()
            && is("application_name", "pg_dump")
            && is("lc_ctype", types::Locale::C.name());
        if is_at_risk {
            let name = &self.session_state.database;
            let message =
                format!("database \"{name}\" has the locale C, but new databases have C.UTF-8");
            let hint = "To keep it, use pg_dumpall or --create, \
                        or restore into a database that was made with LOCALE 'C'.";
            let warning = SqlError::new(SqlState::WARNING, message).with_hint(hint);
            self.unsolicited()
                .push(crate::Unsolicited::Warning(warning));
        }
    }
}
