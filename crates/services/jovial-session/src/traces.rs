//! Exports a span for each sampled call by OTLP. Without an exporter, a call costs one atomic load.

use std::sync::OnceLock;
use std::time::Duration;

use axum::extract::Request;
use axum::http::HeaderMap;
use jovial_client::{Error, Result};
use opentelemetry::KeyValue;
use opentelemetry::propagation::{Extractor, TextMapPropagator};
use opentelemetry::trace::{Span as _, SpanBuilder, SpanKind, Status, TracerProvider};
use opentelemetry_otlp::{SpanExporter, WithExportConfig, WithHttpConfig};
use opentelemetry_sdk::Resource;
use opentelemetry_sdk::propagation::TraceContextPropagator;
use opentelemetry_sdk::trace::{Sampler, SdkTracer, SdkTracerProvider, Span};

use crate::access::Caller;
use crate::metrics::OK_OUTCOME;

const SERVICE_NAME: &str = "jovial-session";
/// Bounds one export, and so the delay that a hanging collector adds to the exit of the process.
const EXPORT_TIMEOUT: Duration = Duration::from_secs(2);

static TRACER: OnceLock<SdkTracer> = OnceLock::new();

/// Sends the spans of this process's sessions from a thread of its own, and drops them if the
/// collector does not keep up. Dropping it sends the remaining ones.
pub struct TraceExporter(SdkTracerProvider);

impl TraceExporter {
    /// `endpoint` is a collector's OTLP/HTTP address. A call with a `traceparent` header follows its
    /// sampling flag, and `sample_ratio` of the others are traced. A process can start one exporter.
    pub fn start(endpoint: &str, sample_ratio: f64, session_name: &str) -> Result<Self> {
        if !["http://", "https://"].iter().any(|scheme| endpoint.starts_with(scheme)) {
            let message = format!(
                "the OTLP endpoint must start with http:// or https://: endpoint={endpoint:?}"
            );
            return Err(Error::invalid(message));
        }
        if !(0.0..=1.0).contains(&sample_ratio) {
            return Err(Error::invalid(format!(
                "the share of traced calls must be from 0 to 1: sample_ratio={sample_ratio}"
            )));
        }
        // The HTTP client needs a provider even without TLS. This fails only if the process has one.
        #[allow(deprecated, reason = "the store's own TLS uses this provider")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let url = format!("{}/v1/traces", endpoint.trim_end_matches('/'));
        let describe_failure = |error: &dyn std::error::Error| {
            Error::invalid(format!("cannot export spans: endpoint={endpoint:?}: {error}"))
        };
        let mut client = reqwest::blocking::Client::builder().timeout(EXPORT_TIMEOUT);
        if endpoint.starts_with("http://") {
            // Loading the system's certificates fails if it has none.
            client = client.tls_certs_only([]);
        }
        // A blocking client cannot be built on a thread of a runtime.
        let client = std::thread::spawn(|| client.build()).join().expect("building does not panic");
        let exporter = SpanExporter::builder().with_http().with_endpoint(url);
        let exporter = exporter.with_http_client(client.map_err(|error| describe_failure(&error))?);
        let exporter = exporter
            .with_timeout(EXPORT_TIMEOUT)
            .build()
            .map_err(|error| describe_failure(&error))?;
        let instance = KeyValue::new("service.instance.id", session_name.to_owned());
        let provider = SdkTracerProvider::builder()
            .with_batch_exporter(exporter)
            .with_sampler(Sampler::ParentBased(Box::new(Sampler::TraceIdRatioBased(sample_ratio))))
            .with_resource(
                Resource::builder()
                    .with_service_name(SERVICE_NAME)
                    .with_attribute(instance)
                    .build(),
            )
            .build();
        TRACER
            .set(provider.tracer(SERVICE_NAME))
            .map_err(|_| Error::invalid("the process already exports spans"))?;
        Ok(Self(provider))
    }
}

impl Drop for TraceExporter {
    fn drop(&mut self) {
        if let Err(error) = self.0.shutdown_with_timeout(EXPORT_TIMEOUT) {
            tracing::warn!(%error, "cannot send the remaining spans");
        }
    }
}

struct HeaderExtractor<'a>(&'a HeaderMap);

impl Extractor for HeaderExtractor<'_> {
    fn get(&self, key: &str) -> Option<&str> {
        self.0.get(key)?.to_str().ok()
    }

    fn keys(&self) -> Vec<&str> {
        self.0.keys().map(|name| name.as_str()).collect()
    }
}

pub struct CallSpan(Box<Span>);

impl CallSpan {
    /// Returns `None` unless the call is sampled. A malformed `traceparent` counts as absent.
    pub fn start(call: &'static str, request: &Request) -> Option<Self> {
        let tracer = TRACER.get()?;
        let parent = TraceContextPropagator::new().extract(&HeaderExtractor(request.headers()));
        let builder = SpanBuilder::from_name(call).with_kind(SpanKind::Server);
        let mut span =
            Some(builder.start_with_context(tracer, &parent)).filter(Span::is_recording)?;
        if let Some(Caller(principal)) = request.extensions().get() {
            span.set_attribute(KeyValue::new("jovial.caller", principal.name.clone()));
            span.set_attribute(KeyValue::new("jovial.role", principal.role.to_string()));
        }
        Some(Self(Box::new(span)))
    }

    pub fn end(mut self, outcome: &'static str) {
        self.0.set_attribute(KeyValue::new("jovial.outcome", outcome));
        if outcome != OK_OUTCOME {
            self.0.set_status(Status::error(outcome));
        }
        self.0.end();
    }
}
