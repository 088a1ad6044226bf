//! Publications, and `REPLICA IDENTITY`.

use std::collections::BTreeSet;

use catalog::{
    Oid, Privileges, Publication, PublishedSchema, PublishedTable, Publishes, Relation,
    ReplicaIdentity, Source, Table,
};
use parser::ast::QualifiedName;
use parser::ast::definition::{Kind, Publish, PublishVerb, StorageOption, TableToPublish};
use types::{Expr, Operation, SqlError, SqlState, Type, Value, identifier, wire};

use super::editor::Editor;
use super::expression::columns_read;
use super::refuse;
use crate::Bound;
use crate::relation::target_column;

impl Editor<'_> {
    pub fn publish(&mut self, statement: &Publish) -> Bound<()> {
        let mut publication = self.publication_to_edit(statement)?;
        configure(&mut publication, &statement.options)?;
        let schemas = statement
            .schemas
            .iter()
            .map(|it| self.schema_to_publish(it.as_deref()));
        let schemas = schemas.collect::<Bound<BTreeSet<_>>>()?;
        match statement.verb {
            PublishVerb::Configure => {}
            PublishVerb::Add | PublishVerb::Drop | PublishVerb::Set
                if publication.has_all_tables =>
            {
                let message = format!(
                    "publication \"{}\" is defined as FOR ALL TABLES",
                    publication.name
                );
                return refuse(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message);
            }
            PublishVerb::Drop => {
                self.drop_members(&mut publication, &statement.tables, &schemas)?
            }
            PublishVerb::Create { .. } | PublishVerb::Add | PublishVerb::Set => {
                if statement.verb == PublishVerb::Set {
                    (publication.tables, publication.schemas) = Default::default();
                }
                self.add_tables(&mut publication, &statement.tables)?;
                self.add_schemas(&mut publication, &schemas)?;
            }
        }
        self.check_narrowing(&publication)?;
        self.put(publication);
        Ok(())
    }

    fn publication_to_edit(&mut self, Publish { name, verb, .. }: &Publish) -> Bound<Publication> {
        let name = name.clone();
        let PublishVerb::Create { has_all_tables } = *verb else {
            let oid = self.find(Kind::Publication, &QualifiedName { schema: None, name })?;
            self.require_ownership(oid)?;
            return Ok(Publication::clone(
                self.catalog().publication(oid).expect("it was found"),
            ));
        };
        self.require(Privileges::CREATE, self.catalog().database())?;
        if has_all_tables {
            self.require_superuser("to create FOR ALL TABLES publication")?;
        }
        self.check_publication_name(&name)?;
        Ok(Publication {
            oid: self.new_oid(),
            name,
            owner: self.user(),
            acl: None,
            comment: None,
            publishes: Publishes::ALL,
            is_via_root: false,
            has_all_tables,
            tables: Vec::new(),
            schemas: Vec::new(),
        })
    }

    pub fn check_publication_name(&self, name: &str) -> Bound<()> {
        match self.catalog().publication_named(name) {
            Some(_) => refuse(
                SqlState::DUPLICATE_OBJECT,
                format!("publication \"{name}\" already exists"),
            ),
            None => Ok(()),
        }
    }

    fn schema_to_publish(&self, name: Option<&str>) -> Bound<Oid> {
        match (name, self.names.schemas().next()) {
            (Some(name), _) => self.schema_named(name),
            (None, Some(first)) => Ok(first.oid),
            (None, None) => refuse(
                SqlState::INVALID_SCHEMA_NAME,
                "no schema has been selected for CURRENT_SCHEMA",
            ),
        }
    }

    fn add_schemas(&mut self, publication: &mut Publication, schemas: &BTreeSet<Oid>) -> Bound<()> {
        for &schema in schemas {
            self.require_superuser("to publish the tables in a schema")?;
            if publication.schemas.iter().any(|it| it.schema == schema) {
                return already_member("schema", self.object(schema).name(), publication);
            }
            let oid = self.new_oid();
            publication.schemas.push(PublishedSchema { oid, schema });
        }
        Ok(())
    }

    fn add_tables(
        &mut self,
        publication: &mut Publication,
        tables: &[TableToPublish],
    ) -> Bound<()> {
        let (first_new, is_whole) = (self.next_free, |it: &PublishedTable| {
            it.columns.is_none() && it.filter.is_none()
        });
        for written in tables {
            let entry = self.entry(written)?;
            match publication.entry_of(entry.table) {
                None => publication.tables.push(entry),
                Some(twin) if twin.oid >= first_new && is_whole(twin) && is_whole(&entry) => {}
                Some(_) => return already_member("relation", &written.name.name, publication),
            }
        }
        Ok(())
    }

    fn entry(&mut self, written: &TableToPublish) -> Bound<PublishedTable> {
        let relation = self.relation(&written.name)?;
        self.require_ownership(relation.oid())?;
        let table = match relation {
            Relation::Table(table) if table.is_publishable() => table.clone(),
            _ => {
                let message = format!("cannot add relation \"{}\" to publication", relation.name());
                return Err(SqlError::invalid_parameter(message)
                    .with_detail("Only logged tables can be published."));
            }
        };
        let filter = written.filter.as_ref().map(|condition| {
            let bind =
                |it: &mut crate::scope::Scope<'_>| it.condition("PUBLICATION WHERE", condition);
            self.plain_filter(
                &table,
                self.stored("publication WHERE expressions", Some(&table), bind)?,
            )
        });
        Ok(PublishedTable {
            filter: filter.transpose()?,
            oid: self.new_oid(),
            table: table.oid,
            columns: column_list(&table, &written.columns)?,
        })
    }

    /// A feed works a filter out long afterwards, with nothing but the row.
    fn plain_filter(&self, table: &Table, filter: Expr) -> Bound<Expr> {
        let catalog = self.catalog();
        let has_user_type = |at: usize| {
            catalog
                .type_owner(table.columns[at].ty, table.columns[at].modifier)
                .is_some()
        };
        if filter.contains(&|it| matches!(it, Operation::Service(_)))
            || !catalog.mentions(&filter).is_empty()
            || columns_read(&filter).into_iter().any(has_user_type)
        {
            let detail =
                "Only columns, constants, and built-in types and immutable functions are allowed.";
            return Err(SqlError::new(
                SqlState::FEATURE_NOT_SUPPORTED,
                "invalid publication WHERE expression",
            )
            .with_detail(detail));
        }
        Ok(filter)
    }

    fn drop_members(
        &self,
        publication: &mut Publication,
        tables: &[TableToPublish],
        schemas: &BTreeSet<Oid>,
    ) -> Bound<()> {
        for TableToPublish {
            name,
            columns,
            filter,
        } in tables
        {
            if filter.is_some() || !columns.is_empty() {
                let message = "cannot use a WHERE clause or a column list when removing a table from a publication";
                return refuse(SqlState::SYNTAX_ERROR, message);
            }
            let table = self.relation(name)?.oid();
            if publication
                .tables
                .extract_if(.., |it| it.table == table)
                .count()
                == 0
            {
                let message = format!("relation \"{}\" is not part of the publication", name.name);
                return refuse(SqlState::UNDEFINED_OBJECT, message);
            }
        }
        for &schema in schemas {
            if publication
                .schemas
                .extract_if(.., |it| it.schema == schema)
                .count()
                == 0
            {
                let message = format!(
                    "tables from schema \"{}\" are not part of the publication",
                    self.object(schema).name()
                );
                return refuse(SqlState::UNDEFINED_OBJECT, message);
            }
        }
        Ok(())
    }

    /// Refuses the lists and filters that would have no effect.
    fn check_narrowing(&self, publication: &Publication) -> Bound<()> {
        for entry in &publication.tables {
            let table = self.table(entry.table);
            let is_bypassed = table.partitioning.is_some() && !publication.is_via_root;
            let reason = match (&entry.columns, &entry.filter) {
                (Some(_), _) | (_, Some(_)) if is_bypassed => {
                    "it is partitioned, and publish_via_partition_root is false"
                }
                (Some(_), _) if !publication.schemas.is_empty() => {
                    "the publication has TABLES IN SCHEMA"
                }
                _ => continue,
            };
            let message = format!(
                "cannot narrow relation \"{}\" in publication \"{}\": {reason}",
                table.name, publication.name
            );
            return Err(SqlError::invalid_parameter(message));
        }
        Ok(())
    }

    /// One that takes in other owners' tables must belong to a superuser.
    pub fn check_publication_owner(&self, publication: &Publication, owner: Oid) -> Bound<()> {
        let rights = self.before().rights(owner);
        rights.require(
            Privileges::CREATE,
            &self.object(self.catalog().database()),
            catalog::Extent::Whole,
        )?;
        match rights.is_superuser()
            || (!publication.has_all_tables && publication.schemas.is_empty())
        {
            true => Ok(()),
            false => Err(catalog::denied(format!(
                "permission denied to change owner of publication \"{}\"",
                publication.name
            ))),
        }
    }

    /// `membership` is that of a table or a schema.
    pub fn leave_publication(&mut self, publication: Oid, membership: Oid) {
        let Some(mut publication) = self
            .catalog()
            .publication(publication)
            .map(|it| Publication::clone(it))
        else {
            return;
        };
        publication.tables.retain(|it| it.oid != membership);
        publication.schemas.retain(|it| it.oid != membership);
        self.put(publication);
    }

    pub fn check_column_unpublished(&self, table: Oid, column: usize) -> Bound<()> {
        let mut entries = self.catalog().published_tables();
        match entries.any(|(_, it)| it.table == table && it.columns_used().contains(&column)) {
            true => refuse(
                SqlState::FEATURE_NOT_SUPPORTED,
                "cannot alter type of a column used by a publication WHERE clause",
            ),
            false => Ok(()),
        }
    }

    pub fn check_may_be_unlogged(&self, table: &Table, to: catalog::Persistence) -> Bound<()> {
        if to == catalog::Persistence::Unlogged
            && self
                .catalog()
                .published_tables()
                .any(|(_, it)| it.table == table.oid)
        {
            let message = format!(
                "cannot change table \"{}\" to unlogged because it is part of a publication",
                table.name
            );
            return refuse(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message);
        }
        Ok(())
    }

    pub fn set_replica_identity(
        &mut self,
        table: &Table,
        identity: &ReplicaIdentity<String>,
    ) -> Bound<()> {
        let identity = match identity {
            ReplicaIdentity::Default => ReplicaIdentity::Default,
            ReplicaIdentity::Nothing => ReplicaIdentity::Nothing,
            ReplicaIdentity::Full => ReplicaIdentity::Full,
            ReplicaIdentity::Index(name) => {
                ReplicaIdentity::Index(self.identity_index(table, name)?)
            }
        };
        self.change_table(table.oid, |_, it| it.replica_identity = identity);
        Ok(())
    }

    fn identity_index(&self, table: &Table, name: &str) -> Bound<Oid> {
        let Some(found) = self.catalog().relation_in(table.schema, name) else {
            let message = format!(
                "index \"{name}\" for table \"{}\" does not exist",
                table.name
            );
            return refuse(SqlState::UNDEFINED_OBJECT, message);
        };
        let (wrong, unsupported) = (SqlState::WRONG_OBJECT_TYPE, SqlState::FEATURE_NOT_SUPPORTED);
        let Some(index) = table.index(found.oid()) else {
            return refuse(
                wrong,
                format!("\"{name}\" is not an index for table \"{}\"", table.name),
            );
        };
        let (state, fault) = match index.columns() {
            _ if !index.is_unique() => (wrong, "non-unique"),
            None => (unsupported, "expression"),
            _ if index.predicate.is_some() => (unsupported, "partial"),
            _ if !index.is_complete() => (unsupported, "invalid"),
            Some(columns) if columns.iter().any(|at| !table.columns[*at].is_not_null) => {
                (wrong, "nullable")
            }
            Some(_) => return Ok(index.oid),
        };
        refuse(
            state,
            format!("cannot use {fault} index \"{name}\" as replica identity"),
        )
    }
}

fn column_list(table: &Table, names: &[String]) -> Bound<Option<Vec<usize>>> {
    let mut positions = BTreeSet::new();
    for name in names {
        let at = target_column(table, name)?;
        let (state, fault) = match table.columns[at].source {
            Source::Generated(_) => (SqlState::INVALID_COLUMN_REFERENCE, "cannot use generated"),
            _ if !positions.insert(at) => (SqlState::DUPLICATE_OBJECT, "duplicate"),
            _ => continue,
        };
        return refuse(
            state,
            format!("{fault} column \"{name}\" in publication column list"),
        );
    }
    Ok((!names.is_empty()).then(|| positions.into_iter().collect()))
}

fn configure(publication: &mut Publication, options: &[StorageOption]) -> Bound<()> {
    let mut seen = BTreeSet::new();
    for StorageOption { name, value } in options {
        match &**name {
            _ if !seen.insert(name) => {
                return refuse(SqlState::SYNTAX_ERROR, "conflicting or redundant options");
            }
            "publish" => publication.publishes = publishes(value)?,
            "publish_via_partition_root" => match wire::parse(Type::Boolean, value) {
                Ok(Value::Boolean(is_on)) => publication.is_via_root = is_on,
                _ => {
                    return refuse(
                        SqlState::SYNTAX_ERROR,
                        format!("{name} requires a Boolean value"),
                    );
                }
            },
            _ => {
                return refuse(
                    SqlState::SYNTAX_ERROR,
                    format!("unrecognized publication parameter: \"{name}\""),
                );
            }
        }
    }
    Ok(())
}

fn publishes(list: &str) -> Bound<Publishes> {
    let mut publishes = Publishes::NOTHING;
    for word in identifier::split(list, ',').unwrap_or_else(|| vec![list.to_owned()]) {
        *match &*word {
            "insert" => &mut publishes.inserts,
            "update" => &mut publishes.updates,
            "delete" => &mut publishes.deletes,
            "truncate" => &mut publishes.truncates,
            _ => {
                let message =
                    format!("unrecognized value for publication option \"publish\": \"{word}\"");
                return refuse(SqlState::SYNTAX_ERROR, message);
            }
        } = true;
    }
    Ok(publishes)
}

fn already_member(kind: &str, name: &str, publication: &Publication) -> Bound<()> {
    let message = format!(
        "{kind} \"{name}\" is already member of publication \"{}\"",
        publication.name
    );
    refuse(SqlState::DUPLICATE_OBJECT, message)
}
