//! What holds only while a routine runs: its `SET` clauses, and its owner's rights.

use std::rc::Rc;

use catalog::Role;
use parser::ast::SetScope;
use types::SqlError;

use super::{Moment, Values, Variables, table};

/// Keeps a routine's role and settings in force. Dropping it ends them, however the routine has ended.
#[must_use]
pub struct Inside<'a> {
    variables: &'a Variables,
    settings: &'a [(String, String)],
    lasting: Rc<Values>,
    before: Rc<Values>,
    /// Absent until all of its clauses have been accepted.
    entered: Option<Rc<Values>>,
    has_left: bool,
}

impl Values {
    fn act_as(&mut self, actor: catalog::Actor, definer: Option<Rc<str>>) -> Result<(), SqlError> {
        (self.actor, self.definer) = (actor, definer);
        // That changes what `$user` means.
        let path = self.get(&table::SEARCH_PATH).to_owned();
        self.set(table::SEARCH_PATH.name, &path)
    }
}

impl Variables {
    /// Differs wherever other `SET` clauses are in force.
    pub fn clauses_hash(&self) -> u64 {
        self.current.borrow().clauses_hash
    }

    /// Whether leaving a routine undoes all that its `SET` clause for this variable has done. One for a
    /// mode of the transaction lasts until that ends, and a custom variable outlives its value.
    pub fn clause_leaves_no_trace(name: &str) -> bool {
        let modes = [
            table::READ_ONLY.name,
            table::ISOLATION.name,
            table::DEFERRABLE.name,
        ];
        table::find(name).is_some_and(|variable| !modes.contains(&variable.name))
    }

    pub fn enter_routine<'a>(
        &'a self,
        definer: Option<&Role>,
        settings: &'a [(String, String)],
    ) -> Result<Inside<'a>, SqlError> {
        let [_, lasting, before] = self.versions();
        let mut inside = Inside {
            variables: self,
            settings,
            lasting,
            before,
            entered: None,
            has_left: false,
        };
        if let Some(role) = definer {
            let actor = inside.before.actor.acting_as(role.oid);
            Rc::make_mut(&mut self.current.borrow_mut())
                .act_as(actor, Some(role.name.as_str().into()))?;
        }
        for (name, text) in settings {
            self.set(name, Some(text), SetScope::Local, Moment::AfterQuery)?;
            let mut current = self.current.borrow_mut();
            let hash = &mut Rc::make_mut(&mut current).clauses_hash;
            for word in [name, text] {
                *hash = xxhash_rust::xxh3::xxh3_64_with_seed(word.as_bytes(), *hash);
            }
        }
        let [_, lasting, entered] = self.versions();
        (inside.lasting, inside.entered) = (lasting, Some(entered));
        Ok(inside)
    }
}

impl Inside<'_> {
    /// As dropping it, but fails if what the routine has set cannot be kept.
    pub fn leave(mut self) -> Result<(), SqlError> {
        self.end()
    }

    fn end(&mut self) -> Result<(), SqlError> {
        self.has_left = true;
        let inner = self.variables.current.replace(self.before.clone());
        if (self.entered.as_ref()).is_some_and(|it| !Rc::ptr_eq(it, &inner)) {
            self.variables.current.replace(self.outlasting(inner)?);
        }
        Ok(())
    }

    /// As in PostgreSQL, a plain SET inside the routine outlasts it, even if it has a clause for that variable.
    fn outlasting(&self, mut inner: Rc<Values>) -> Result<Rc<Values>, SqlError> {
        let (before, now_lasting) = (&self.before, self.variables.lasting.borrow());
        let values = Rc::make_mut(&mut inner);
        for name in self.settings.iter().map(|it| it.0.as_str()) {
            let [then, now] =
                [&self.lasting, &*now_lasting].map(|it| it.texts.get(name).map(Rc::as_ptr));
            let source = if then == now { before } else { &*now_lasting };
            let default = table::find(name).map_or("", |it| it.default);
            values.set(name, source.texts.get(name).map_or(default, |it| it))?;
        }
        values.clauses_hash = before.clauses_hash;
        values.act_as(before.actor, before.definer.clone())?;
        Ok(inner)
    }
}

impl Drop for Inside<'_> {
    fn drop(&mut self) {
        if !self.has_left {
            let _is_as_before = self.end();
        }
    }
}
