//! The built-in view operators, maintained incrementally within a memory budget.
//!
//! An operator's output at a timestamp is a function of its inputs' contents at that timestamp. It
//! does not depend on the order or the batching of updates, so any worker can resume any view.
//!
//! The public API has no generics, and the crate does not depend on the client library, so the
//! dataflow code is compiled once.
//!
//! ```
//! use jovial_dataflow::{Operator, OperatorDataflow};
//! use jovial_types::{Row, Rows, Timestamp};
//!
//! let mut dataflow = OperatorDataflow::new(Operator::Count, 1);
//! let input = Rows::from_iter([Row { key: b"k", value: b"v", diff: 2 }]);
//! dataflow.insert_rows(0, Timestamp(5), &input);
//! let expected = Rows::from_iter([Row { key: b"k", value: b"2", diff: 1 }]);
//! assert_eq!(dataflow.advance_to(Timestamp(6)).unwrap(), [(Timestamp(5), expected)]);
//! ```

mod aggregate;
mod dataflow;
mod decimal;
mod integer;
mod join;
mod memory;
mod operator;
mod output;
mod output_counts;
mod row_counts;

pub use dataflow::OperatorDataflow;
pub use memory::MemoryBudget;
pub use operator::Operator;
