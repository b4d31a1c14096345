//! The timed calls, each through the library, gRPC and HTTP.

use anyhow::{Result, ensure};
use axum::body::Body;
use axum::http::Request;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use jovial_api as api;
use jovial_client::{Collection, CollectionSpec, ListenStart, ReadTarget, ReadTime, Timestamp};
use tokio_util::codec::{FramedRead, LinesCodec};
use tokio_util::io::StreamReader;

use super::{Caller, Interface, create_small_commit, generate_parts};

impl Caller<'_> {
    async fn post(&self, call: &str, body: impl Into<Body>) -> Result<Body> {
        let request = Request::post(format!("http://{}/v1/{call}", self.address));
        let (head, body) = self.http.request(request.body(body.into())?).await?.into_parts();
        ensure!(head.status.is_success(), "{call} failed: {:?}", read_body(Body::new(body)).await?);
        Ok(Body::new(body))
    }

    pub(super) async fn commit_small(&self, table: &Collection, index: usize) -> Result<()> {
        let request = create_small_commit(table.name(), index);
        match self.options.interface {
            Interface::Grpc => drop(self.grpc.clone().commit(request).await?),
            Interface::Http => {
                read_body(self.post("commit", serde_json::to_vec(&request)?).await?).await?;
            }
            _ => {
                let mut transaction = self.lease.begin_transaction();
                let write = &request.writes[0];
                transaction.write(table, &write.key, &write.value, 1);
                transaction.commit().await?;
            }
        }
        Ok(())
    }

    pub(super) async fn write_large(&self) -> Result<Timestamp> {
        let parts = generate_parts(self.options);
        let get_writes =
            |request: api::CommitStreamRequest| request.part.unwrap_or_default().writes;
        match self.options.interface {
            Interface::Grpc => {
                let response =
                    self.grpc.clone().commit_stream(futures::stream::iter(parts)).await?;
                Ok(Timestamp(response.get_ref().timestamp))
            }
            Interface::Http => {
                let lines = parts.map(|part| serde_json::to_string(&part).map(|line| line + "\n"));
                let body = Body::from_stream(futures::stream::iter(lines));
                let response = read_body(self.post("commit-stream", body).await?).await?;
                Ok(Timestamp(serde_json::from_slice::<api::CommitResponse>(&response)?.timestamp))
            }
            Interface::Append => {
                let writer = self.lease.open_writer(&self.large_collection).await?;
                let timestamp = self.lease.client().get_timestamp().await?;
                let mut batch = writer.begin_append();
                for write in parts.flat_map(get_writes) {
                    batch.write(timestamp, &write.key, &write.value, 1);
                    batch.stage().await?;
                }
                let append = batch.compare_and_append(writer.upper(), timestamp.next());
                append.await.map_err(jovial_client::Error::from)?;
                Ok(timestamp)
            }
            _ => {
                let mut transaction = self.lease.begin_transaction();
                for write in parts.flat_map(get_writes) {
                    transaction.write(&self.large_collection, &write.key, &write.value, 1);
                    transaction.stage().await?;
                }
                Ok(transaction.commit().await?)
            }
        }
    }

    pub(super) async fn count_rows(
        &self,
        collection: &Collection,
        key: Option<String>,
        timestamp: Option<Timestamp>,
    ) -> Result<usize> {
        let target = api::Target {
            collection: collection.name().into(),
            key: key.clone().map(Into::into),
            ..Default::default()
        };
        let mut request = api::ReadRequest { targets: vec![target], ..Default::default() };
        request.timestamp = timestamp.map(|timestamp| timestamp.0);
        let mut counts = match self.options.interface {
            Interface::Grpc => {
                let pages = self.grpc.clone().read(request).await?.into_inner();
                pages.map_ok(|page| page.rows.len()).err_into::<anyhow::Error>().boxed()
            }
            Interface::Http => {
                // No value has a brace, so each one after the start of the array opens a row.
                let body = self.post("read", serde_json::to_vec(&request)?).await?;
                let mut is_in_array = false;
                let counts = body.into_data_stream().map_ok(move |bytes| {
                    let opens_row = |byte: &&u8| {
                        is_in_array |= **byte == b'[';
                        is_in_array && **byte == b'{'
                    };
                    bytes.iter().filter(opens_row).count()
                });
                counts.err_into().boxed()
            }
            _ => {
                let target = key.map_or(ReadTarget::all(collection), |key| {
                    ReadTarget::key(collection, key.as_bytes())
                });
                let time = timestamp.map_or(ReadTime::Latest, ReadTime::At);
                let scan = self.lease.client().scan(&[target], time).await?;
                let counts = futures::stream::try_unfold(scan, async |mut scan| {
                    Ok(scan.next_chunk().await?.map(|chunk| (chunk.rows.iter().count(), scan)))
                });
                counts.boxed()
            }
        };
        let mut row_count = 0;
        while let Some(count) = counts.try_next().await? {
            row_count += count;
        }
        Ok(row_count)
    }

    /// Returns the number of rows in each message of a listen that starts with the contents.
    pub(super) async fn listen(
        &self,
        collection: &Collection,
    ) -> Result<BoxStream<'static, Result<usize>>> {
        let target = api::Target { collection: collection.name().into(), ..Default::default() };
        let request = api::ListenRequest { targets: vec![target], ..Default::default() };
        Ok(match self.options.interface {
            Interface::Grpc => {
                let messages = self.grpc.clone().listen(request).await?.into_inner();
                messages.map_ok(|message| message.updates.len()).err_into().boxed()
            }
            Interface::Http => {
                let body = self.post("listen", serde_json::to_vec(&request)?).await?;
                let lines = FramedRead::new(
                    StreamReader::new(body.into_data_stream().map_err(std::io::Error::other)),
                    LinesCodec::new(),
                );
                lines.map_ok(|line| line.matches(r#""diff":"#).count()).err_into().boxed()
            }
            _ => {
                let start = ListenStart::Snapshot(ReadTime::Freshest);
                let listen = self.lease.listen(&[ReadTarget::all(collection)], start).await?;
                let counts = futures::stream::try_unfold(listen, async |mut listen| {
                    let chunks = listen.next_batch().await?.updates;
                    Ok(Some((chunks.iter().map(|chunk| chunk.rows.iter().count()).sum(), listen)))
                });
                counts.boxed()
            }
        })
    }

    pub(super) async fn create_tables(&self, names: Vec<String>) -> Result<()> {
        let request = api::CreateCollectionsRequest { names, ..Default::default() };
        match self.options.interface {
            Interface::Grpc => drop(self.grpc.clone().create_collections(request).await?),
            Interface::Http => {
                drop(self.post("create-collections", serde_json::to_vec(&request)?).await?);
            }
            _ => {
                let specs: Vec<_> = request.names.into_iter().map(CollectionSpec::table).collect();
                self.lease.client().create_collections(&specs).await?;
            }
        }
        Ok(())
    }
}

async fn read_body(body: Body) -> Result<Bytes> {
    Ok(axum::body::to_bytes(body, usize::MAX).await?)
}
