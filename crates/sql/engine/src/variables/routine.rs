//! What holds only while a routine runs: its `SET` clauses, and its owner's rights.

use std::rc::Rc;

use catalog::Role;
use parser::ast::SetScope;
use types::SqlError;

use super::{Moment, Values, Variables, table};

/// The values around a routine. After an error it is simply dropped, since a rollback follows.
pub struct Outside {
    lasting: Rc<Values>,
    before: Rc<Values>,
    entered: Rc<Values>,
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

    pub fn enter_routine(
        &self,
        definer: Option<&Role>,
        settings: &[(String, String)],
    ) -> Result<Outside, SqlError> {
        let before = self.current.borrow().clone();
        if let Some(role) = definer {
            let actor = before.actor.acting_as(role.oid);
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
        Ok(Outside {
            lasting,
            before,
            entered,
        })
    }

    /// As in PostgreSQL, a plain SET inside the routine outlasts it, even if it has a clause for that variable.
    pub fn leave_routine(
        &self,
        Outside {
            lasting,
            before,
            entered,
        }: Outside,
        settings: &[(String, String)],
    ) -> Result<(), SqlError> {
        let (mut current, now_lasting) = (self.current.borrow_mut(), self.lasting.borrow());
        if Rc::ptr_eq(&current, &entered) {
            *current = before;
            return Ok(());
        }
        let values = Rc::make_mut(&mut current);
        for name in settings.iter().map(|it| it.0.as_str()) {
            let [then, now] =
                [&lasting, &*now_lasting].map(|it| it.texts.get(name).map(Rc::as_ptr));
            let source = if then == now { &before } else { &*now_lasting };
            let default = table::find(name).map_or("", |it| it.default);
            values.set(name, source.texts.get(name).map_or(default, |it| it))?;
        }
        values.clauses_hash = before.clauses_hash;
        values.act_as(before.actor, before.definer.clone())
    }
}
