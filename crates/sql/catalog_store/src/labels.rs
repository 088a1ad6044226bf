//! Lists the labels of every enum in the cluster, for a reader of stored rows that has no session.

use base::{HashMap, TableId};
use catalog::{Catalog, Object, Oid};
use coordinator::Reader;
use failure::Failure;
use types::Locale;

use crate::stored::{self, CLUSTER, DEFINITION_COLUMN};

/// The name of each label by its rank, which no other label in the cluster has.
pub async fn label_names(reader: &Reader) -> Result<HashMap<i64, String>, Failure> {
    let founded = Catalog::founded(CLUSTER, Locale::default());
    let mut databases = Vec::from_iter(founded.cluster().databases().map(|it| it.oid));
    for object in definitions(CLUSTER, reader).await? {
        if let Object::Database(database) = object
            && !databases.contains(&database.oid)
        {
            databases.push(database.oid);
        }
    }
    let mut names = HashMap::default();
    for database in databases {
        for object in definitions(database, reader).await? {
            if let Object::UserType(user_type) = object {
                names.extend(user_type.labels.iter().map(|it| (it.rank, it.name.clone())));
            }
        }
    }
    Ok(names)
}

async fn definitions(database: Oid, reader: &Reader) -> Result<Vec<Object>, Failure> {
    let (first, width) = (stored::integer(database), DEFINITION_COLUMN + 1);
    let rows = stored::scan(reader, TableId::DEFINITIONS, first, width).await?;
    let objects = rows
        .iter()
        .filter_map(|it| stored::parse(&it[DEFINITION_COLUMN]).transpose());
    Ok(objects.collect::<Result<_, _>>()?)
}
