//! What the shop shows at `/metrics`. They tell how much it sells, so they are never public.

use prometheus_client::{
    encoding::text::encode,
    metrics::{
        counter::Counter,
        family::Family,
        gauge::Gauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::{Metric, Registry},
};

pub struct Metrics {
    pub deliveries: Family<[(&'static str, String); 1], Counter>,
    pub payment_seconds: Histogram,
    pub pending_orders: Gauge,
    pub pending_transfers: Gauge,
    pub pending_webhooks: Gauge,
    pub webhook_failures: Counter,
    pub webhooks_given_up: Counter,
    pub mint_up: Gauge,
    registry: Registry,
}

impl Metrics {
    pub fn new() -> Self {
        let mut registry = Registry::with_prefix("harbormint_shop");
        let (to, seconds) = (&mut registry, Histogram::new(exponential_buckets(0.125, 2.0, 10)));
        Self {
            deliveries: add(to, "deliveries", "Answers to payers, by status", Family::default()),
            payment_seconds: add(to, "payment_seconds", "How long orders were pending", seconds),
            pending_orders: add(to, "pending_orders", "They wait for the mint", Gauge::default()),
            pending_transfers: add(
                to,
                "pending_transfers",
                "Refunds and payouts",
                Gauge::default(),
            ),
            pending_webhooks: add(to, "pending_webhooks", "Events not yet taken", Gauge::default()),
            webhook_failures: add(to, "webhook_failures", "Tries that failed", Counter::default()),
            webhooks_given_up: add(
                to,
                "webhooks_given_up",
                "Events never taken",
                Counter::default(),
            ),
            mint_up: add(to, "mint_up", "Whether the last upkeep succeeded", Gauge::default()),
            registry,
        }
    }

    pub fn encode(&self) -> String {
        let mut text = String::new();
        encode(&mut text, &self.registry).expect("a string takes all");
        text
    }
}

fn add<M: Metric + Clone>(registry: &mut Registry, name: &str, help: &str, metric: M) -> M {
    registry.register(name, help, metric.clone());
    metric
}
