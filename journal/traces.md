# Traces

**Problem.** A caller's trace ended at the session. The conditions for a remedy were a maintained library, little more to build, and no cost for the main job.

| Option | Verdict |
|---|---|
| Spans in the store, as in the [prototype](../experiments/unreleased-features/README.md) | Every request frame would get a field, and every client a lookup of its context, on the main job's path. The library would be a dependency of `jovial-proto`, and so of every embedder. Not built |
| `tracing-opentelemetry`, on the spans of `tracing` | The code has events and no spans, so it would only add a layer |
| **`opentelemetry-otlp` in the session alone** | Chosen. It adds five crates to the build, and uses the `reqwest` and `prost` that were already built. The main job runs no session process, and an untraced call costs one atomic load |

The cost is that a slow span does not say which step in the store was slow.
