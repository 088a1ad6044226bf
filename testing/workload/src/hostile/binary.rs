//! Parameters in binary, which can say what no text can: a date beyond the calendar, a numeric
//! with impossible digits, an array that lies about its size.

use bytes::BufMut;

use super::boundaries;
use super::catalog::{Catalog, Type};
use crate::random::Random;

pub fn value(catalog: &Catalog, ty: &Type, random: &mut Random) -> Vec<u8> {
    let mut bytes = Vec::new();
    match (ty.element, ty.name.as_str()) {
        (Some(element), _) => array(catalog, &catalog.types[&element], random, &mut bytes),
        (_, "numeric") => numeric(random, &mut bytes),
        (_, "interval") => [8, 4, 4].map(|it| integer(it, random, &mut bytes))[0],
        (_, "inet") => {
            let (family, length) = *random.choose(&[(2, 4), (3, 16), (2, 16)]);
            bytes.extend([family, *random.choose(&[0, 32, 128, 255]), 0, length]);
            bytes.resize(4 + usize::from(length), 0xff);
        }
        (_, "record") => {
            let field = catalog.any_type(random);
            bytes.put_i32(*random.choose(&[1, 1, 1, 0, -1, i32::MAX]));
            bytes.put_u32(field.oid);
            with_length(&value(catalog, field, random), &mut bytes);
        }
        (_, "uuid") => bytes.resize(16, 0xff),
        _ if (1..=8).contains(&ty.length) => integer(ty.length as usize, random, &mut bytes),
        (_, name) => {
            bytes.extend((name == "jsonb").then_some(1));
            let pool = boundaries::pool(name).unwrap_or_else(|| boundaries::any_pool(random));
            bytes.extend(pool.small(random).into_bytes());
        }
    }
    if random.one_in(20) {
        damage(&mut bytes, random);
    }
    bytes
}

/// Cuts `bytes` short, or overwrites one of them.
pub fn damage(bytes: &mut Vec<u8>, random: &mut Random) {
    let place = random.below(bytes.len() + 1);
    match bytes.get_mut(place) {
        Some(byte) if !random.one_in(3) => *byte = *random.choose(&[0, 1, 0x7f, 0x80, 0xff]),
        _ => bytes.truncate(place),
    }
}

/// An integer at or beside zero, an end of its range, or a power of two.
fn integer(width: usize, random: &mut Random, bytes: &mut Vec<u8>) {
    let bits = 8 * width;
    let power = 1_i64 << random.below(bits);
    let near = *random.choose(&[0, 1 << (bits - 1), power, power.wrapping_neg()]);
    bytes.put_int(near.wrapping_add(random.up_to(3) - 2), width);
}

fn numeric(random: &mut Random, bytes: &mut Vec<u8>) {
    let digits = *random.choose(&[0, 1, 1, 2, 5, 300]);
    bytes.put_i16(digits);
    integer(2, random, bytes);
    bytes.put_u16(*random.choose(&[0, 0, 0, 0x4000, 0x4000, 0xc000, 0xd000]));
    bytes.put_u16(*random.choose(&[0, 0, 2, 1000, 0x3fff, 0xffff]));
    let digit = *random.choose(&[0, 1, 5000, 9999, 9999, 10_000]);
    (0..digits).for_each(|_| bytes.put_i16(digit));
}

fn array(catalog: &Catalog, element: &Type, random: &mut Random, bytes: &mut Vec<u8>) {
    let dimensions = *random.choose(&[0, 1, 1, 1, 2, 6, 7]);
    bytes.put_i32(dimensions);
    bytes.put_i32(0);
    bytes.put_u32(element.oid);
    let mut elements = i32::from(dimensions > 0);
    for _ in 0..dimensions {
        let length = *random.choose(&[1, 1, 1, 2, 2, 2, 0, -1, 65_536, i32::MAX]);
        elements *= length.clamp(0, 2);
        bytes.put_i32(length);
        integer(4, random, bytes);
    }
    (0..elements).for_each(|_| with_length(&value(catalog, element, random), bytes));
}

fn with_length(value: &[u8], bytes: &mut Vec<u8>) {
    bytes.put_i32(value.len() as i32);
    bytes.extend(value);
}
