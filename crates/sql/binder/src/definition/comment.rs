//! COMMENT ON.

use std::rc::Rc;

use catalog::{Object, Relation, View};
use parser::ast::definition::{Comment, Kind, Subject};
use types::{SqlError, SqlState};

use super::constraint::constraint_place;
use super::editor::{Editor, wrong_kind};
use super::index::index_mut;
use crate::Bound;
use crate::relation::target_column;

impl Editor<'_> {
    pub fn comment(
        &mut self,
        Comment {
            subject,
            name,
            text,
        }: &Comment,
    ) -> Bound<()> {
        let text = text.clone();
        let plpgsql = catalog::AvailableExtension::PLPGSQL;
        // Older dumps give it the comment that it has.
        if (subject, &*name.name, text.as_deref())
            == (
                &Subject::Whole(Kind::Extension),
                plpgsql.name,
                Some(plpgsql.comment),
            )
        {
            return Ok(());
        }
        match subject {
            Subject::Whole(Kind::Role) => {
                self.require_charge_of(self.find(Kind::Role, name)?, "comment on")?
            }
            Subject::Whole(kind) => self.require_ownership(self.find(*kind, name)?)?,
            Subject::DomainConstraint(_) => {
                self.require_ownership(self.find(Kind::Domain, name)?)?
            }
            Subject::Column(_) | Subject::Constraint(_) => {
                self.require_ownership(self.relation(name)?.oid())?
            }
        }
        let kind = match subject {
            Subject::Whole(kind) => *kind,
            Subject::DomainConstraint(it) => {
                return self.comment_on_domain_constraint(self.find(Kind::Domain, name)?, it, text);
            }
            Subject::Constraint(constraint) => {
                let table = self.table_named(name)?;
                let place = constraint_place(&table, constraint)?;
                self.change_table(table.oid, |_, it| it.constraints[place].comment = text);
                return Ok(());
            }
            Subject::Column(column) => {
                match self.relation(name)? {
                    Relation::Table(table) => {
                        let at = target_column(table, column)?;
                        self.change_table(table.oid, |_, it| it.columns[at].comment = text);
                    }
                    Relation::View(view) => {
                        let (at, mut view) = (view_column(view, column)?, View::clone(view));
                        view.columns[at].comment = text;
                        self.put(view);
                    }
                    _ => return Err(wrong_kind(&name.name, Kind::Table)),
                }
                return Ok(());
            }
        };
        self.comment_on_whole(self.find(kind, name)?, text);
        Ok(())
    }

    fn comment_on_whole(&mut self, oid: catalog::Oid, text: Option<String>) {
        if let Some(Relation::Index(table, _)) = self.catalog().relation(oid) {
            self.change_table(table.oid, |_, it| index_mut(it, oid).comment = text);
        } else if let Some(mut object) = self.catalog().object(oid) {
            *match &mut object {
                Object::Database(it) => &mut Rc::make_mut(it).comment,
                Object::Role(it) => &mut Rc::make_mut(it).comment,
                Object::Extension(it) => &mut Rc::make_mut(it).comment,
                Object::Publication(it) => &mut Rc::make_mut(it).comment,
                Object::EventTrigger(it) => &mut Rc::make_mut(it).comment,
                Object::Schema(it) => &mut Rc::make_mut(it).comment,
                Object::Table(it) => &mut Rc::make_mut(it).comment,
                Object::Routine(it) => &mut Rc::make_mut(it).comment,
                Object::View(it) => &mut Rc::make_mut(it).comment,
                Object::Sequence(it) => &mut Rc::make_mut(it).comment,
                Object::UserType(it) => &mut Rc::make_mut(it).comment,
                Object::Setting(_) | Object::DefaultAcl(_) => {
                    unreachable!("it has no name to be found by")
                }
            } = text;
            self.put(object);
        }
    }
}

pub fn view_column(view: &View, name: &str) -> Bound<usize> {
    let place = view.columns.iter().position(|it| it.name == name);
    place.ok_or_else(|| {
        let message = format!(
            "column \"{name}\" of relation \"{}\" does not exist",
            view.name
        );
        SqlError::new(SqlState::UNDEFINED_COLUMN, message)
    })
}
