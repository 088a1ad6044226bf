//! The messages of PostgreSQL's logical replication protocol.

use bytes::BufMut;
use catalog::ReplicaIdentity;
use types::Value;
use types::time::Style;
use types::wire::{self, Format};

use crate::output::{Event, time_of};
use crate::relation::{Edit, Relation};
use crate::{Options, lsn};

const NO_FLAGS: u8 = 0;
const NEW_ROW: u8 = b'N';
const OLD_ROW: u8 = b'O';
const OLD_KEY: u8 = b'K';

pub fn write(event: Event<'_>, options: &Options, style: &Style, out: &mut Vec<u8>) {
    match event {
        Event::Begin(commit, xid) => {
            out.push(b'B');
            out.put_u64(lsn::of_commit(commit).0);
            out.put_i64(time_of(commit).0);
            out.put_u32(xid);
        }
        Event::Commit(commit, _) => {
            out.extend([b'C', NO_FLAGS]);
            out.put_u64(lsn::of_commit(commit).0);
            out.put_u64(lsn::after(commit).0);
            out.put_i64(time_of(commit).0);
        }
        Event::Type(oid, (schema, name)) => {
            out.push(b'Y');
            out.put_u32(oid.0);
            put_string(out, schema);
            put_string(out, name);
        }
        Event::Relation(relation) => put_relation(out, relation),
        Event::Edit(relation, edit) => put_edit(out, relation, edit, (options.format, style)),
        Event::Truncate(relations, it) => {
            out.push(b'T');
            out.put_u32(relations.len() as u32);
            out.push(u8::from(it.cascades) | u8::from(it.restarts_identity) << 1);
            relations.iter().for_each(|it| out.put_u32(it.oid.0));
        }
    }
}

fn put_relation(out: &mut Vec<u8>, relation: &Relation) {
    out.push(b'R');
    out.put_u32(relation.oid.0);
    put_string(out, &relation.schema);
    put_string(out, &relation.name);
    out.push(relation.identity.letter() as u8);
    out.put_u16(relation.columns.len() as u16);
    for column in &relation.columns {
        out.push(column.is_key.into());
        put_string(out, &column.name);
        out.put_u32(column.type_oid.0);
        out.put_i32(column.modifier);
    }
}

fn put_edit(out: &mut Vec<u8>, relation: &Relation, edit: &Edit, manner: (Format, &Style)) {
    let (tag, old, new) = match edit {
        Edit::Insert(new) => (b'I', None, Some(new)),
        Edit::Update(old, new) => (b'U', relation.old_identity(old.as_deref(), new), Some(new)),
        Edit::Delete(old) => (b'D', Some(&old[..]), None),
    };
    out.push(tag);
    out.put_u32(relation.oid.0);
    if let Some(old) = old {
        let kind = if relation.identity == ReplicaIdentity::Full {
            OLD_ROW
        } else {
            OLD_KEY
        };
        put_row(out, kind, relation, old, manner);
    }
    if let Some(new) = new {
        put_row(out, NEW_ROW, relation, new, manner);
    }
}

fn put_row(
    out: &mut Vec<u8>,
    kind: u8,
    relation: &Relation,
    row: &[Value],
    (format, style): (Format, &Style),
) {
    out.push(kind);
    out.put_u16(relation.columns.len() as u16);
    for column in &relation.columns {
        let value = &row[column.position];
        if value.is_null()
            || (kind == OLD_KEY && !column.is_key && !relation.gives_whole_old_rows())
        {
            out.push(b'n');
            continue;
        }
        out.push(if format == Format::Binary { b'b' } else { b't' });
        out.put_u32(0);
        let start = out.len();
        wire::write(value, column.ty, format, style, out);
        let length = (out.len() - start) as u32;
        out[start - size_of::<u32>()..start].copy_from_slice(&length.to_be_bytes());
    }
}

fn put_string(out: &mut Vec<u8>, text: &str) {
    out.put_slice(text.as_bytes());
    out.push(0);
}
