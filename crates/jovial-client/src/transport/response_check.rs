//! Checks that a response fits its request, so that callers can index one by the other.

use jovial_proto::control::{CatalogRequest, ControlRequest, ControlResponse};
use jovial_proto::data::{DataRequest, DataResponse, Mutation, Outcome};
use jovial_proto::{Request, Response};
use jovial_types::{Error, ErrorKind, Result};

/// Fails with `Indeterminate` if `response` has a number of entries that does not fit `request`, or names
/// a target that `request` lacks. Callers check the variant, with `extract_response`.
pub fn check_response(request: &Request, response: &Response) -> Result<()> {
    let is_consistent = match (request, response) {
        (Request::Data(request), Response::Data(response)) => is_data_consistent(request, response),
        (
            Request::Control(ControlRequest::Catalog(request)),
            Response::Control(ControlResponse::Collections { collections, .. }),
        ) => match request {
            CatalogRequest::ResolveNames(names) => collections.len() == names.len(),
            CatalogRequest::ResolveDroppedNames(names) => collections.len() == names.len(),
            CatalogRequest::ResolveIds(ids) => collections.len() == ids.len(),
            _ => true,
        },
        _ => true,
    };
    if is_consistent {
        return Ok(());
    }
    Err(Error::new(ErrorKind::Indeterminate, "the store's response does not fit the request"))
}

fn is_data_consistent(request: &DataRequest, response: &DataResponse) -> bool {
    match (request, response) {
        (DataRequest::Read(read), DataResponse::Page(page)) => {
            let indexes = page.chunks.iter().map(|chunk| chunk.target_index);
            let mut indexes = indexes.chain(page.next.iter().map(|cursor| cursor.target_index));
            indexes.all(|index| (index as usize) < read.query.targets.len())
        }
        (DataRequest::Describe { collections, .. }, DataResponse::Descriptions(descriptions)) => {
            // A response ends early if the metadata is large.
            descriptions.len() <= collections.len()
        }
        (DataRequest::ResolveNames(names), DataResponse::Entries { entries, .. }) => {
            entries.len() == names.len()
        }
        (
            DataRequest::Mutate { mutation: Mutation::OpenWriters(sources), .. },
            DataResponse::Outcome(Outcome::Writers(writers)),
        ) => writers.len() == sources.len(),
        (DataRequest::DowngradeEach { mutations, .. }, DataResponse::Outcomes(outcomes)) => {
            outcomes.len() == mutations.len()
        }
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use jovial_proto::read::{Query, ReadChunk, ReadPage, ReadRequest, ReadTarget, ReadTime};
    use jovial_types::{CollectionId, GroupId, KeyRange, Rows, Timestamp};

    use super::*;

    #[test]
    fn refuse_wrong_entry_count() {
        let request = Request::Data(DataRequest::ResolveNames(vec!["a/t".into()]));
        for entry_count in 0..3 {
            let entries = vec![None; entry_count];
            let response = Response::Data(DataResponse::Entries { catalog_version: 1, entries });
            assert_eq!(check_response(&request, &response).is_ok(), entry_count == 1);
        }
    }

    #[test]
    fn refuse_page_of_unknown_target() {
        let range = KeyRange::new("a", "b");
        let targets = vec![ReadTarget {
            collection: CollectionId(1),
            range,
            shard: None,
            history_version: None,
            name_version: 0,
            is_version_implicit: false,
        }];
        let request = Request::Data(DataRequest::Read(ReadRequest::new(
            GroupId(2),
            ReadTime::Latest,
            Query { targets, ..Query::default() },
        )));
        for target_index in 0..2 {
            let chunk = ReadChunk { target_index, timestamp: Timestamp(1), rows: Rows::default() };
            let page = ReadPage { chunks: vec![chunk], ..ReadPage::default() };
            let result = check_response(&request, &Response::Data(DataResponse::Page(page)));
            assert_eq!(result.is_ok(), target_index == 0);
        }
    }
}
