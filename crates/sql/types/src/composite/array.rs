//! Arrays: rectangular, of any number of dimensions, each with a lower bound of its own.

use smallvec::SmallVec;

use super::{Extent, check_count, check_size};
use crate::value::ordered_by;
use crate::{SqlError, SqlState, Type, Value};

#[derive(Clone, Debug)]
pub struct Array {
    ty: Type,
    /// None at all if it is empty.
    dimensions: SmallVec<[Dimension; 1]>,
    /// The last subscript varies fastest.
    elements: Vec<Value>,
    pub(super) extent: Extent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dimension {
    pub lower: i32,
    pub length: usize,
}

impl Dimension {
    pub fn from_one(length: usize) -> Self {
        Self { lower: 1, length }
    }

    pub fn upper(self) -> i64 {
        i64::from(self.lower) + self.length as i64 - 1
    }

    /// How far `subscript` is from the start, if it is within the bounds.
    pub(crate) fn offset(self, subscript: i64) -> Option<usize> {
        let offset = subscript.checked_sub(self.lower.into())?;
        usize::try_from(offset).ok().filter(|it| *it < self.length)
    }
}

ordered_by!(Array, |left, right| {
    if left.ty == Type::OidVector && left.elements.len() != right.elements.len() {
        return left.elements.len().cmp(&right.elements.len());
    }
    let pairs = left.elements.iter().zip(&right.elements);
    let mut orders = pairs.map(|(left, right)| left.compare_nulls_last(right));
    let shape = |it: &Array| (it.elements.len(), it.shape());
    let decisive = orders.find(|order| order.is_ne());
    decisive.unwrap_or_else(|| shape(left).cmp(&shape(right)))
});

impl Array {
    pub const MAX_DIMENSIONS: usize = 6;

    /// `ty` is the type of the array itself.
    pub fn new(ty: Type, dimensions: &[Dimension], elements: Vec<Value>) -> Result<Self, SqlError> {
        if Self::count(dimensions)? != elements.len() || ty.element().is_none() {
            return Err(SqlError::ill_typed());
        }
        let is_vector = !matches!(ty, Type::Array(_));
        if is_vector && (dimensions.len() > 1 || elements.iter().any(Value::is_null)) {
            let message = format!("array is not a valid {ty}");
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        Ok(Self {
            ty,
            dimensions: if elements.is_empty() { &[] } else { dimensions }.into(),
            extent: Extent::of(&elements)?,
            elements,
        })
    }

    /// An array of one dimension, counted from 1, or a vector, counted from 0. `ty` is the type of
    /// the whole or, if that is no array, of the elements.
    pub fn list(ty: Type, elements: Vec<Value>) -> Result<Self, SqlError> {
        let length = elements.len();
        let (ty, lower) = match ty {
            Type::Int2Vector | Type::OidVector => (ty, 0),
            _ => (ty.array().ok_or_else(SqlError::ill_typed)?, 1),
        };
        Self::new(ty, &[Dimension { lower, length }], elements)
    }

    /// Makes arrays of one shape the rows of an array with one dimension more.
    pub(crate) fn stack(ty: Type, rows: &[Value]) -> Result<Self, SqlError> {
        let parts = |row| {
            Value::as_array(row).map_or((&[][..], &[][..]), |it| (it.dimensions(), it.elements()))
        };
        let inner = rows.first().map_or(&[][..], |row| parts(row).0);
        if rows.iter().any(|row| parts(row).0 != inner) {
            return Err(Self::bad_subscript(
                "multidimensional arrays must have array expressions with matching dimensions",
            ));
        }
        if inner.is_empty() {
            return Self::new(ty, &[], Vec::new());
        }
        let dimensions = [&[Dimension::from_one(rows.len())], inner].concat();
        Self::count(&dimensions)?;
        let elements = rows.iter().flat_map(|row| parts(row).1);
        Self::new(ty, &dimensions, elements.cloned().collect())
    }

    /// How many elements an array of these dimensions has, if there can be one.
    pub(crate) fn count(dimensions: &[Dimension]) -> Result<usize, SqlError> {
        Self::check_dimensions(dimensions.len())?;
        let lengths = dimensions.iter().map(|dimension| dimension.length);
        let count = lengths.reduce(usize::saturating_mul).unwrap_or(0);
        check_count(count)?;
        let overflows = |it: &&Dimension| count > 0 && it.upper() >= i32::MAX.into();
        match dimensions.iter().find(overflows) {
            None => Ok(count),
            Some(Dimension { lower, .. }) => {
                let message = format!("array lower bound is too large: {lower}");
                Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
            }
        }
    }

    pub fn check_dimensions(count: usize) -> Result<(), SqlError> {
        let most = Self::MAX_DIMENSIONS;
        if count <= most {
            return Ok(());
        }
        let message =
            format!("number of array dimensions ({count}) exceeds the maximum allowed ({most})");
        Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
    }

    pub(crate) fn bad_subscript(message: &str) -> SqlError {
        SqlError::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message)
    }

    pub fn ty(&self) -> Type {
        self.ty
    }

    pub fn element_type(&self) -> Type {
        self.ty.element().expect("checked when it was made")
    }

    pub fn dimensions(&self) -> &[Dimension] {
        &self.dimensions
    }

    pub fn elements(&self) -> &[Value] {
        &self.elements
    }

    /// Replaces an element of a list, or adds one just past its end, at a cost that does not grow
    /// with its length. With no subscript, it adds one. False, with nothing changed, in any other case.
    pub fn store_in_place(&mut self, subscript: Option<i64>, element: &Value) -> bool {
        let [dimension] = &mut self.dimensions[..] else {
            return false;
        };
        let next = dimension.upper() + 1;
        let subscript = subscript.unwrap_or(next);
        let place = dimension.offset(subscript);
        let freed_bytes = place.map_or(0, |it| self.elements[it].size_bytes());
        let size_bytes = self.extent.size_bytes - freed_bytes + element.size_bytes();
        let is_flat =
            self.extent.depth == 1 && !matches!(element, Value::Array(_) | Value::Record(_));
        if !is_flat || !matches!(self.ty, Type::Array(_)) || check_size(size_bytes).is_err() {
            return false;
        }
        match place {
            Some(place) => self.elements[place] = element.clone(),
            None if subscript == next && next < i32::MAX.into() => {
                self.elements.push(element.clone());
                dimension.length += 1;
            }
            None => return false,
        }
        self.extent.size_bytes = size_bytes;
        true
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        size_of::<Self>() + self.extent.size_bytes
    }

    /// What orders arrays of equal elements: how many dimensions, their lengths, their bounds.
    pub(crate) fn shape(&self) -> SmallVec<[i64; 5]> {
        let lengths = self.dimensions.iter().map(|it| it.length as i64);
        let bounds = self.dimensions.iter().map(|it| it.lower.into());
        let count = self.dimensions.len() as i64;
        [count].into_iter().chain(lengths).chain(bounds).collect()
    }

    /// An array of type `ty` and of the same shape.
    pub fn map(
        &self,
        ty: Type,
        mut convert: impl FnMut(&Value) -> Result<Value, SqlError>,
    ) -> Result<Self, SqlError> {
        let mut size_bytes = 0;
        let elements = self.elements.iter().map(|element| {
            let converted = convert(element)?;
            size_bytes += converted.size_bytes();
            check_size(size_bytes).map(|()| converted)
        });
        Self::new(ty, &self.dimensions, elements.collect::<Result<_, _>>()?)
    }
}
