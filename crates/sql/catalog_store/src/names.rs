//! Names what stored rows know only by number, for a reader of them that has no session.

use base::{HashMap, Key, TableId};
use bytes::Bytes;
use catalog::{Catalog, Object, Oid, Schema};
use coordinator::Reader;
use failure::Failure;
use types::{Locale, key};

use crate::stored::{self, CLUSTER, DEFINITION_COLUMN};

/// The names of the labels and relations in every database of a cluster.
#[derive(Default)]
pub struct Names {
    /// Each label of an enum by its rank, which no other label in the cluster has.
    labels: HashMap<i64, String>,
    /// Databases, schemas and relations, by their database and their OID.
    objects: HashMap<(Oid, Oid), String>,
    /// The schema of each table and sequence, by its database and its OID.
    schemas: HashMap<(Oid, Oid), Oid>,
    owners: HashMap<TableId, Owner>,
}

/// The relation whose rows or entries are stored under one id.
#[derive(Clone, Copy)]
struct Owner {
    database: Oid,
    table: Oid,
    index: Option<Oid>,
}

/// What a relation is called. A part is `None` if no definition of it was found.
pub struct RelationName<'a> {
    pub database: Option<&'a str>,
    pub schema: Option<&'a str>,
    /// A table or a sequence. For an index, this is its table.
    pub table: Option<&'a str>,
    pub index: Option<&'a str>,
}

impl Names {
    /// Reads the catalog. `discarded` has rows of the catalog that a recovery has taken back, newest first.
    /// They say whose storage the catalog has forgotten, and name only the objects that it lacks.
    pub async fn read(reader: &Reader, discarded: &[(Key, Bytes)]) -> Result<Self, Failure> {
        let (mut names, mut databases) = (Self::default(), Vec::new());
        let founded = Catalog::founded(CLUSTER, Locale::default());
        let built_in = founded.cluster().databases().cloned().map(Object::Database);
        let stored = definitions(CLUSTER, reader).await?;
        for object in stored.into_iter().chain(built_in) {
            if let Object::Database(database) = &object
                && !databases.contains(&database.oid)
            {
                databases.push(database.oid);
                names.add(CLUSTER, &object);
            }
        }
        for database in databases {
            for object in definitions(database, reader).await? {
                names.add(database, &object);
            }
            names.add(database, &Object::Schema(Schema::public().into()));
        }
        for (key, row) in discarded {
            if let (Some(database), Some(object)) =
                (key::decode(key)?.first(), stored::decode(row)?)
            {
                names.add(stored::oid(database)?, &object);
            }
        }
        Ok(names)
    }

    pub fn label(&self, rank: i64) -> Option<&str> {
        self.labels.get(&rank).map(String::as_str)
    }

    /// The relation that has or had the storage `id`.
    pub fn relation(&self, id: TableId) -> Option<RelationName<'_>> {
        let owner = *self.owners.get(&id)?;
        let name = |database, oid| self.objects.get(&(database, oid)).map(String::as_str);
        let schema = *self.schemas.get(&(owner.database, owner.table))?;
        Some(RelationName {
            database: name(CLUSTER, owner.database),
            schema: name(owner.database, schema)
                .or((schema == Oid::PUBLIC_SCHEMA).then_some("public")),
            table: name(owner.database, owner.table),
            index: owner.index.and_then(|index| name(owner.database, index)),
        })
    }

    /// Of two definitions of one object, the first gives its name.
    fn add(&mut self, database: Oid, object: &Object) {
        let mut name = |oid, name: &String| {
            (self.objects.entry((database, oid))).or_insert_with(|| name.clone());
        };
        let table = object.oid();
        let mut own = |id, index| {
            let owner = Owner {
                database,
                table,
                index,
            };
            self.owners.entry(id).or_insert(owner);
        };
        match object {
            Object::Database(it) => name(it.oid, &it.name),
            Object::Schema(it) => name(it.oid, &it.name),
            Object::Sequence(sequence) => {
                name(sequence.oid, &sequence.name);
                own(sequence.id, None);
            }
            Object::Table(definition) => {
                name(definition.oid, &definition.name);
                own(definition.id, None);
                for index in &definition.indexes {
                    name(index.oid, &index.name);
                    own(index.id, Some(index.oid));
                }
            }
            Object::UserType(user_type) => {
                for label in &user_type.labels {
                    (self.labels.entry(label.rank)).or_insert_with(|| label.name.clone());
                }
            }
            _ => {}
        }
        if let Some(schema) = object.schema() {
            self.schemas.entry((database, table)).or_insert(schema);
        }
    }
}

async fn definitions(database: Oid, reader: &Reader) -> Result<Vec<Object>, Failure> {
    let (first, width) = (stored::integer(database), DEFINITION_COLUMN + 1);
    let rows = stored::scan(reader, TableId::DEFINITIONS, first, width).await?;
    let objects = rows
        .iter()
        .filter_map(|it| stored::parse(&it[DEFINITION_COLUMN]).transpose());
    Ok(objects.collect::<Result<_, _>>()?)
}
