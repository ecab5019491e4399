//! A batch has one result or one exception for each item. A malformed item is not sent.

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::PyList;

use crate::error::{InvalidInputError, convert_error, reject_input};

/// For each item of a batch, why it is malformed, if it is.
pub(crate) struct Rejections(Vec<Option<String>>);

/// Becomes a list of results and exceptions.
pub(crate) struct Outcomes<T> {
    pub(crate) rejections: Rejections,
    /// One for each item that is not malformed.
    pub(crate) results: Vec<keymend_client::Result<T>>,
}

impl<T> Outcomes<T> {
    pub(crate) fn from_results(results: Vec<keymend_client::Result<T>>) -> Self {
        Self { rejections: Rejections(vec![None; results.len()]), results }
    }
}

/// Returns the valid ones among the iterable `items`, and the problems of the others.
pub(crate) fn parse_batch<T>(
    items: &Bound<PyAny>,
    parse_item: impl Fn(&Bound<PyAny>) -> PyResult<T>,
) -> PyResult<(Vec<T>, Rejections)> {
    let (py, mut valid_items, mut problems) = (items.py(), Vec::new(), Vec::new());
    for item in items.try_iter()? {
        problems.push(match parse_item(&item?).map(|item| valid_items.push(item)) {
            Ok(()) => None,
            Err(error) if error.is_instance_of::<InvalidInputError>(py) => {
                Some(error.value(py).to_string())
            }
            Err(error) => return Err(error),
        });
    }
    Ok((valid_items, Rejections(problems)))
}

impl<'py, T: IntoPyObject<'py>> IntoPyObject<'py> for Outcomes<T> {
    type Target = PyList;
    type Output = Bound<'py, PyList>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        let (outcomes, mut results) = (PyList::empty(py), self.results.into_iter());
        for problem in self.rejections.0 {
            let result = match problem {
                Some(problem) => Err(reject_input(problem)),
                None => {
                    results.next().expect("every valid item has a result").map_err(convert_error)
                }
            };
            match result {
                Ok(value) => outcomes.append(value.into_py_any(py)?)?,
                Err(error) => outcomes.append(error.into_value(py))?,
            }
        }
        Ok(outcomes)
    }
}
