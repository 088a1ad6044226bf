//! The types that a row names for its fields in the binary format.
//!
//! A value knows only its base type, but drivers compare each field's with that in `pg_attribute`.

use types::Type;

use crate::{Catalog, Oid};

const WORD_BYTES: usize = size_of::<u32>();

impl Catalog {
    /// Has each field of a domain name that domain, at any depth in `written`, a value of type `ty`.
    pub fn name_domains(&self, ty: Type, written: &mut [u8]) {
        match ty {
            _ if ty.is_row() => self.name_in_row(ty, written),
            _ if ty.scalar().is_row() => self.name_in_elements(ty.scalar(), written),
            _ => None,
        };
    }

    fn name_in_row(&self, ty: Type, mut rest: &mut [u8]) -> Option<()> {
        let count = u32::from_be_bytes(*word(&mut rest)?) as usize;
        let columns = self.row_columns(ty).unwrap_or_default();
        for place in 0..count {
            let oid = word(&mut rest)?;
            let (base, value) = (u32::from_be_bytes(*oid), part(&mut rest)?);
            if let Some((base, _)) = self.type_with_oid(Oid(base)) {
                self.name_domains(base, value);
            }
            let Some(column) = columns.get(place).filter(|it| it.ty.oid() == base) else {
                continue;
            };
            *oid = self.type_oid(column.ty, column.modifier).0.to_be_bytes();
            if let Some((named, domain)) = self.domain_of(column.ty, column.modifier)
                && domain.ty != column.ty
                && let [_dimensions, _has_nulls, element, ..] = value.as_chunks_mut().0
            {
                *element = named.oid.0.to_be_bytes();
            }
        }
        Some(())
    }

    fn name_in_elements(&self, ty: Type, mut rest: &mut [u8]) -> Option<()> {
        let dimensions = u32::from_be_bytes(*word(&mut rest)?) as usize;
        // Whether there are nulls, the elements' type, and two bounds for each dimension.
        rest.split_off_mut(..WORD_BYTES * (2 + 2 * dimensions))?;
        while let Some(element) = part(&mut rest) {
            self.name_in_row(ty, element);
        }
        Some(())
    }
}

fn word<'b>(rest: &mut &'b mut [u8]) -> Option<&'b mut [u8; WORD_BYTES]> {
    rest.split_off_mut(..WORD_BYTES)?.try_into().ok()
}

/// The bytes of a value that follows its length. A null has none.
fn part<'b>(rest: &mut &'b mut [u8]) -> Option<&'b mut [u8]> {
    base::effort::progress(WORD_BYTES);
    let length = i32::from_be_bytes(*word(rest)?).max(0) as usize;
    rest.split_off_mut(..length)
}
