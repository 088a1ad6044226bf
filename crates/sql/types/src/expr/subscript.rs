//! Reading and storing by subscript. Outside an array's bounds there are nulls, or nothing.

use crate::{Array, Dimension, SqlError, SqlState, Type, Value, wire};

fn integer(subscript: &Value) -> Result<i64, SqlError> {
    subscript.as_integer().ok_or_else(SqlError::ill_typed)
}

/// Where the element is among all the array's, if it has one there.
fn place(dimensions: &[Dimension], subscripts: &[Value]) -> Option<usize> {
    if dimensions.len() != subscripts.len() {
        return None;
    }
    let mut pairs = dimensions.iter().zip(subscripts);
    pairs.try_fold(0, |place, (dimension, subscript)| {
        Some(place * dimension.length + dimension.offset(subscript.as_integer()?)?)
    })
}

pub(super) fn element(whole: &Value, subscripts: &[Value]) -> Result<Value, SqlError> {
    Ok(match (whole, subscripts) {
        (Value::Array(array), _) => {
            let place = place(array.dimensions(), subscripts);
            place
                .and_then(|place| array.elements().get(place))
                .cloned()
                .into()
        }
        // A name is an array of bytes, counted from 0 and filled out with zeros.
        (Value::Text(name), [subscript]) => {
            let room = 0..i64::from(Type::Name.size_bytes());
            let place = Some(integer(subscript)?).filter(|it| room.contains(it));
            let byte = |place| name.as_bytes().get(place as usize).copied().unwrap_or(0);
            place.map(byte).map(wire::char_of_byte).into()
        }
        _ => return Err(SqlError::ill_typed()),
    })
}

pub(super) fn slice(array: &Array, bounds: &[Value]) -> Result<Array, SqlError> {
    let ty = array
        .element_type()
        .array()
        .ok_or_else(SqlError::ill_typed)?;
    let (bounds, mut dimensions) = (bounds.as_chunks().0, Vec::new());
    if array.dimensions().is_empty() || bounds.len() > array.dimensions().len() {
        return Array::new(ty, &[], Vec::new());
    }
    let mut places = vec![0];
    for (index, dimension) in array.dimensions().iter().enumerate() {
        let (mut lower, mut upper) = (i64::from(dimension.lower), dimension.upper());
        if let Some([from, to]) = bounds.get(index) {
            (lower, upper) = (lower.max(integer(from)?), upper.min(integer(to)?));
        }
        let offsets: Vec<_> = (lower..=upper)
            .filter_map(|it| dimension.offset(it))
            .collect();
        let within = |place: &usize| {
            let start = place * dimension.length;
            offsets.iter().map(move |offset| start + offset)
        };
        places = places.iter().flat_map(within).collect();
        dimensions.push(Dimension::from_one(offsets.len()));
    }
    let elements = places
        .into_iter()
        .map(|place| array.elements()[place].clone());
    Array::new(ty, &dimensions, elements.collect())
}

/// An array of one dimension grows, with nulls, to reach the subscript.
pub(super) fn store(
    ty: Type,
    array: Option<&Array>,
    element: &Value,
    subscripts: &[Value],
) -> Result<Array, SqlError> {
    if subscripts.iter().any(Value::is_null) {
        let message = "array subscript in assignment must not be null";
        return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
    }
    let Some(array) = array.filter(|array| !array.elements().is_empty()) else {
        let only = |subscript| {
            Ok(Dimension {
                lower: integer(subscript)? as i32,
                length: 1,
            })
        };
        let dimensions = subscripts
            .iter()
            .map(only)
            .collect::<Result<Vec<_>, SqlError>>()?;
        return Array::new(ty, &dimensions, vec![element.clone()]);
    };
    if array.dimensions().len() != subscripts.len() {
        return Err(Array::bad_subscript("wrong number of array subscripts"));
    }
    let (mut dimensions, mut elements) = (array.dimensions().to_vec(), array.elements().to_vec());
    if let ([dimension], [subscript]) = (&mut dimensions[..], subscripts) {
        let subscript = integer(subscript)? as i32;
        let (lower, upper) = (
            dimension.lower.min(subscript),
            dimension.upper().max(subscript.into()),
        );
        let before = dimension.lower.abs_diff(lower) as usize;
        *dimension = Dimension {
            lower,
            length: upper.abs_diff(lower.into()) as usize + 1,
        };
        let count = Array::count(&dimensions)?;
        elements.splice(..0, vec![Value::Null; before]);
        elements.resize(count, Value::Null);
    }
    let place = place(&dimensions, subscripts);
    elements[place.ok_or_else(|| Array::bad_subscript("array subscript out of range"))?] =
        element.clone();
    Array::new(ty, &dimensions, elements)
}
